// Runs a query and shows its answer.

/** @import {Answer} from "./api.js" */
import { callRouter } from "./api.js";
import { fillTable, formatAge, formatCount, formatLag, formatNumber, setText } from "./dom.js";
import { clearError, showError } from "./errors.js";

const USUAL_HIT_KEYS = ["id", "score", "shard", "fields"];

let runCount = 0;
/** @type {number | undefined} */
let answeredAtMS;

/** @param {string} body */
export function runQuery(body) {
  runCount++;
  const runNumber = runCount; // Only the latest run shows its result.
  answeredAtMS = undefined;
  renderAnswerAge();
  clearError("#query-error");
  setText("#coverage", "Running…", "notice muted");
  fillTable("#hits", [], []);
  fillTable("#omitted", [], []);
  fillTable("#explain", [], []);
  callRouter("v1/query", body).then((answer) => {
    if (runNumber === runCount) renderAnswer(answer);
  }, (error) => {
    if (runNumber !== runCount) return;
    setText("#coverage", "");
    showError("#query-error", error);
  });
}

export function renderAnswerAge() {
  setText("#answer-age", answeredAtMS === undefined ? "" : `Answered ${formatAge(answeredAtMS)}.`);
}

/** @param {Answer} answer */
function renderAnswer(answer) {
  answeredAtMS = performance.now();
  renderAnswerAge();
  const summary = `${formatCount(answer.hits.length, "hit")} in ${formatNumber(answer.took_ms)} ms.${describeCount(answer)}${describeViewer(answer)}`;
  if (answer.degraded) {
    const lag = answer.stale_shards.length > 0 ? ` Maximum lag: ${formatLag(answer.max_lag_ms)}.` : "";
    const shards = `Missing shards: ${formatShards(answer.missing_shards)}. Stale shards: ${formatShards(answer.stale_shards)}.`;
    setText("#coverage", `Degraded (${answer.reasons.join(", ")}): ${summary} ${shards}${lag}`, `notice ${answer.missing_shards.length > 0 ? "missing" : "stale"}`);
  } else {
    setText("#coverage", `Complete: ${summary}`, "notice current");
  }
  const hitKeys = listKeys(answer.hits).filter((key) => !USUAL_HIT_KEYS.includes(key));
  const fieldNames = listKeys(answer.hits.map((hit) => hit.fields));
  fillTable("#hits", ["id", "score", "shard", ...hitKeys, ...fieldNames], answer.hits.map((hit) =>
    [hit.id, formatScore(hit.score), `${hit.shard}`, ...formatValues(hit, hitKeys), ...formatValues(hit.fields, fieldNames)]));
  const omitted = answer.omitted ?? [];
  fillTable("#omitted", omitted.length > 0 ? ["omitted id", "reason"] : [], omitted.map(({ id, reason }) => [id, reason]));
  const callKeys = listKeys(answer.explain ?? []);
  fillTable("#explain", callKeys, (answer.explain ?? []).map((call) => formatValues(call, callKeys)));
}

/** @param {Answer} answer */
function describeCount({ count }) {
  if (count === undefined) return "";
  const estimatePrefix = count.exact ? "" : "about ";
  return ` Matches: ${count.at_least ? "at least " : estimatePrefix}${count.value.toLocaleString("en")}.`;
}

/** @param {Answer} answer */
function describeViewer(answer) {
  if (answer.viewer_missing) return " The viewer's shard is missing, so its lists were empty.";
  return answer.viewer_found === false ? " The viewer was not found, so its lists were empty." : "";
}

/** @param {object[]} records */
function listKeys(records) {
  return [...new Set(records.flatMap(Object.keys))];
}

/** @param {object} record @param {string[]} keys */
function formatValues(record, keys) {
  const values = new Map(Object.entries(record));
  return keys.map((key) => formatField(values.get(key) ?? ""));
}

/** @param {unknown} score parseJSON makes an object of a very large one. */
function formatScore(score) {
  return typeof score === "number" ? score.toFixed(2) : JSON.stringify(score);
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
