// Keeps the query form's fields and its JSON request in step. Each field changes only its own key.

import { runQuery } from "./answer.js";
import { callRouter, hasToken } from "./api.js";
import { getElement, setText } from "./dom.js";
import { parseJSON } from "./json.js";

const collection = getElement("#collection", HTMLSelectElement);
const profile = getElement("#profile", HTMLSelectElement);
const text = getElement("#text", HTMLInputElement);
const matching = getElement("#matching", HTMLSelectElement);
const minWords = getElement("#min-words", HTMLInputElement);
const textWeight = getElement("#text-weight", HTMLInputElement);
const request = getElement("#request", HTMLTextAreaElement);

/** @type {Record<string, unknown>} Changes of fields that wait until the request is valid JSON. */
let pendingChanges = {};
let needsProfile = false; // Set from the choice of a collection until its schema arrives.
let isLoadingProfiles = false;

export function bindQueryForm() {
  setText("#router-url", new URL(".", location.href).href.replace(/\/$/, ""));
  collection.addEventListener("change", selectCollection);
  profile.addEventListener("change", () => updateRequest({ rank_profile: profile.value || undefined }));
  text.addEventListener("input", () => updateRequest({ text: text.value.trim() || undefined }));
  for (const field of [matching, minWords, textWeight]) field.addEventListener("input", () => updateRequest({ text_match: readTextMatch() }));
  request.addEventListener("change", () => updateRequest({}));
  getElement("#query-form", HTMLFormElement).addEventListener("submit", (event) => {
    event.preventDefault();
    runQuery(request.value);
  });
}

/** @param {string[]} names */
export function renderCollections(names) {
  getElement("#first-steps", HTMLElement).hidden = names.length > 0;
  getElement("#credentials-hint", HTMLElement).hidden = !hasToken();
  getElement("#query", HTMLElement).hidden = names.length === 0;
  const selected = collection.value;
  const needsSelection = collection.length === 0 || (selected !== "" && !names.includes(selected));
  setOptions(collection, names);
  if (needsSelection && names.length > 0) {
    collection.value = names[0];
    selectCollection();
  } else if (collection.value !== "" && !isLoadingProfiles) {
    loadProfiles();
  }
}

function selectCollection() {
  needsProfile = true;
  updateRequest({ collection: collection.value, rank_profile: undefined });
  loadProfiles();
}

async function loadProfiles() {
  const name = collection.value;
  isLoadingProfiles = true;
  const schema = await callRouter(`v1/collections/${encodeURIComponent(name)}`).catch(() => undefined); // The next poll tries again.
  isLoadingProfiles = false;
  if (!schema || name !== collection.value) return;
  const names = Object.keys(schema.rank_profiles ?? {});
  if (setOptions(profile, ["", ...names])) profile.value = parseRequest()?.rank_profile ?? "";
  if (needsProfile && !schema.default_rank_profile && names.length > 0 && profile.value === "") updateRequest({ rank_profile: names[0] });
  needsProfile = false;
}

/**
 * Keeps the selection, and returns whether the options changed. Replacing unchanged ones would close an open list.
 * @param {HTMLSelectElement} select
 * @param {string[]} values
 */
function setOptions(select, values) {
  if (JSON.stringify(Array.from(select.options, (option) => option.value)) === JSON.stringify(values)) return false;
  const selected = select.value;
  select.replaceChildren(...values.map((value) => new Option(value || "(default)", value)));
  select.value = selected;
  return true;
}

// Returns undefined unless the request is a JSON object.
function parseRequest() {
  try {
    return request.value.trimStart().startsWith("{") ? parseJSON(request.value) : undefined;
  } catch {
    return undefined;
  }
}

/** @param {Record<string, unknown>} changes undefined removes a key. */
function updateRequest(changes) {
  Object.assign(pendingChanges, changes);
  const edited = request.value.trim() === "" ? {} : parseRequest();
  setText("#request-error", edited ? "" : "The edited request is not a valid JSON object. The fields above apply once it is.");
  if (!edited) return;
  if (edited.collection === undefined) pendingChanges.collection = collection.value || collection.options[0]?.value;
  const updated = { ...edited, ...pendingChanges };
  if (JSON.stringify(updated) !== JSON.stringify(edited)) request.value = JSON.stringify(updated, null, 2);
  pendingChanges = {};
  [collection.value, profile.value] = [updated.collection, updated.rank_profile ?? ""];
  if (text.value.trim() !== (updated.text ?? "")) text.value = updated.text ?? "";
  if (JSON.stringify(updated.text_match) !== JSON.stringify(readTextMatch())) showTextMatch(updated.text_match ?? {});
}

// Returns undefined if every field has its default.
function readTextMatch() {
  const match = {
    prefix: matching.value.includes("prefix") || undefined,
    typos: matching.value.includes("typos") || undefined,
    min_words: minWords.value === "" ? undefined : minWords.valueAsNumber,
    weight: textWeight.value === "" ? undefined : textWeight.valueAsNumber,
  };
  return Object.values(match).some((value) => value !== undefined) ? match : undefined;
}

/** @param {Record<string, unknown>} match */
function showTextMatch(match) {
  matching.value = ["prefix", "typos"].filter((key) => match[key] === true).join(" ");
  [minWords.value, textWeight.value] = [String(match.min_words ?? ""), String(match.weight ?? "")];
}
