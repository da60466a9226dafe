// Runs the query form.

/** @import {Answer} from "./api.js" */
import { callRouter, describeError } from "./api.js";
import { fillTable, formatNumber, getElement, setText } from "./dom.js";

const collection = getElement("#collection", HTMLSelectElement);
const profile = getElement("#profile", HTMLSelectElement);
const text = getElement("#text", HTMLInputElement);
const request = getElement("#request", HTMLTextAreaElement);

export function bindQueryForm() {
  collection.addEventListener("change", loadProfiles);
  profile.addEventListener("change", updateRequest);
  text.addEventListener("input", updateRequest);
  getElement("#query-form", HTMLFormElement).addEventListener("submit", (event) => {
    event.preventDefault();
    callRouter("v1/query", request.value).then(renderAnswer, renderError);
  });
  updateRequest();
}

/** @param {string[]} names Collections are only ever appended. */
export function renderCollections(names) {
  const knownCount = collection.length;
  collection.append(...names.slice(knownCount).map((name) => new Option(name)));
  if (knownCount === 0 && names.length > 0) loadProfiles();
}

function loadProfiles() {
  callRouter(`v1/collections/${encodeURIComponent(collection.value)}`).then((schema) => {
    profile.replaceChildren(...Object.keys(schema.rank_profiles ?? {}).map((name) => new Option(name, name, false, name === schema.default_rank_profile)));
    updateRequest();
  }, renderError);
}

// Copies the form's fields into the request, and keeps its other keys if it is valid JSON.
function updateRequest() {
  let edited;
  try {
    edited = JSON.parse(request.value);
  } catch {
    edited = { limit: 10 };
  }
  request.value = JSON.stringify({ ...edited, collection: collection.value, rank_profile: profile.value || undefined, text: text.value.trim() || undefined }, null, 2);
}

/** @param {unknown} error */
function renderError(error) {
  setText("#coverage", describeError(error), "notice missing");
  fillTable("#hits", [], []);
}

/** @param {Answer} answer */
function renderAnswer(answer) {
  const summary = `${answer.hits.length} ${answer.hits.length === 1 ? "hit" : "hits"} in ${formatNumber(answer.took_ms)} ms.`;
  if (answer.degraded) {
    const shards = `Missing shards: ${formatShards(answer.missing_shards)}. Stale shards: ${formatShards(answer.stale_shards)}.`;
    setText("#coverage", `Degraded (${answer.reasons.join(", ")}): ${summary} ${shards}`, `notice ${answer.missing_shards.length > 0 ? "missing" : "stale"}`);
  } else {
    setText("#coverage", `Complete: ${summary}`, "notice current");
  }
  const fieldNames = [...new Set(answer.hits.flatMap((hit) => Object.keys(hit.fields)))];
  fillTable("#hits", ["id", "score", "shard", ...fieldNames], answer.hits.map((hit) => {
    const fields = new Map(Object.entries(hit.fields));
    return [hit.id, hit.score.toFixed(2), `${hit.shard}`, ...fieldNames.map((name) => formatField(fields.get(name) ?? ""))];
  }));
}

/** @param {unknown} value */
function formatField(value) {
  if (Array.isArray(value) && value.every((element) => typeof element === "string")) return value.join(", ");
  return typeof value === "string" ? value : JSON.stringify(value);
}

/** @param {number[]} shards Sorted. Consecutive ones are written as a range. */
function formatShards(shards) {
  const starts = shards.filter((shard, index) => shards[index - 1] !== shard - 1);
  const ends = shards.filter((shard, index) => shards[index + 1] !== shard + 1);
  return starts.map((start, index) => (start === ends[index] ? start : `${start}–${ends[index]}`)).join(", ") || "none";
}
