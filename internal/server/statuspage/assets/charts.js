// Plots the traffic since the page was opened.

/** @import {Status} from "./api.js" */
import { createElement, formatNumber, getElement } from "./dom.js";
import { Interval } from "./rates.js";

/** @typedef {{label: string, className: string, read: (interval: Interval) => number}} Series */

const [MIN_WINDOW_SECONDS, MAX_WINDOW_SECONDS] = [30, 300];
const PLOT = { left: 38, right: 398, top: 8, bottom: 104 };

/** @type {Record<string, Series[]>} */
const CHARTS = {
  "Queries per second": [
    { label: "answered", className: "accent", read: (interval) => interval.computeRate("queries") },
    { label: "degraded", className: "stale", read: (interval) => interval.computeRate("degraded_queries") },
    { label: "refused", className: "missing", read: (interval) => interval.computeRate("refused_requests") },
  ],
  "Write ops per second": [
    { label: "acknowledged", className: "accent", read: (interval) => interval.computeRate("acknowledged_ops") },
    { label: "failed", className: "missing", read: (interval) => interval.computeRate("failed_ops") },
  ],
  "Query latency, ms": [
    { label: "p50", className: "accent", read: (interval) => interval.computeLatency(0.5) },
    { label: "p99", className: "stale", read: (interval) => interval.computeLatency(0.99) },
  ],
};

/** @type {{seconds: number, interval: Interval}[]} */
let history = [];
/** @type {{seconds: number, status: Status} | undefined} */
let previous;

/** @param {Status} status @param {number} seconds When status was requested, on a monotonic clock. */
export function renderCharts(status, seconds) {
  if (previous) history.push({ seconds, interval: new Interval(previous.status, status, seconds - previous.seconds) });
  previous = { seconds, status };
  history = history.filter((sample) => seconds - sample.seconds <= MAX_WINDOW_SECONDS);
  getElement("#charts", HTMLElement).replaceChildren(...Object.entries(CHARTS).map(([title, series]) =>
    createElement("section", { class: "card" }, createElement("h3", {}, title), createLegend(series), createPlot(series, seconds))));
}

/** @param {Series[]} series */
function createLegend(series) {
  const latest = history.at(-1);
  return createElement("p", { class: "legend" }, ...series.map(({ label, className, read }) => {
    const value = latest ? read(latest.interval) : NaN;
    return createElement("span", { class: className }, `● ${label} ${Number.isNaN(value) ? "–" : formatNumber(value)}`);
  }));
}

/** @param {Series[]} series @param {number} nowSeconds */
function createPlot(series, nowSeconds) {
  const values = series.map(({ read }) => history.map((sample) => read(sample.interval)));
  const highest = Math.max(1, ...values.flat().filter(Number.isFinite));
  const step = 10 ** Math.floor(Math.log10(highest));
  const maximum = Math.ceil(highest / step) * step;
  const windowSeconds = Math.max(MIN_WINDOW_SECONDS, nowSeconds - (history[0]?.seconds ?? nowSeconds));
  const toX = (/** @type {number} */ index) => PLOT.right - ((PLOT.right - PLOT.left) * (nowSeconds - history[index].seconds)) / windowSeconds;
  const toY = (/** @type {number} */ value) => PLOT.bottom - ((PLOT.bottom - PLOT.top) * value) / maximum;
  const axis = [0, maximum / 2, maximum].flatMap((value) => [
    createElement("line", { x1: `${PLOT.left}`, x2: `${PLOT.right}`, y1: `${toY(value)}`, y2: `${toY(value)}` }),
    createLabel(PLOT.left - 6, toY(value) + 3, "end", formatNumber(value)),
  ]);
  const paths = values.map((points, seriesIndex) => {
    // "h0" draws a dot for a point between two gaps.
    const commands = points.map((value, index) => (Number.isNaN(value) ? "" : `${Number.isFinite(points[index - 1]) ? "L" : "M"}${toX(index)} ${toY(value)}h0`));
    return createElement("path", { class: series[seriesIndex].className, d: commands.join("") });
  });
  return createElement("svg", { viewBox: "0 0 400 123", "aria-hidden": "true" }, ...axis, ...paths,
    createLabel(PLOT.left, 118, "start", `${Math.round(windowSeconds)} s ago`), createLabel(PLOT.right, 118, "end", "now"));
}

/** @param {number} x @param {number} y @param {string} anchor @param {string} text */
function createLabel(x, y, anchor, text) {
  return createElement("text", { x: `${x}`, y: `${y}`, "text-anchor": anchor }, text);
}
