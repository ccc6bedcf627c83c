// Rates and lag over time, from the statuses that this tab has received.

import { createElement, createLegendEntry, setContent } from "./dom.js";
import { formatBytes, formatCount, formatDuration } from "./format.js";

const WINDOW_MS = 60e3;
/** Two samples that are further apart are not joined by a line. */
const MAX_GAP_MS = 5e3;

/** A series' `getValue` takes two consecutive samples. It returns NaN where a counter was reset by a restart. */
function defineRate(label, color, ...counterNames) {
  const sumCounters = (sample) => counterNames.reduce((sum, name) => sum + sample.counters[name], 0);
  const getValue = (sample, previous) => {
    const increase = sumCounters(sample) - sumCounters(previous);
    return increase < 0 ? NaN : (1000 * increase) / (sample.timeMs - previous.timeMs);
  };
  return { label, color, getValue };
}

const CHARTS = [
  {
    title: "Updates per second",
    formatValue: formatCount,
    series: [
      defineRate("Applied", "blue", "applied_updates"),
      defineRate("Acked", "green", "acknowledged_updates"),
      defineRate("Failed", "red", "refused_updates", "unknown_updates"),
    ],
  },
  { title: "Queries per second", formatValue: formatCount, series: [defineRate("Answered", "blue", "queries")] },
  {
    title: "Peer traffic per second",
    formatValue: formatBytes,
    series: [defineRate("Received", "blue", "peer_bytes_received"), defineRate("Sent", "green", "peer_bytes_sent")],
  },
  {
    title: "Highest lag",
    formatValue: formatDuration,
    series: [
      { label: "Replicas", color: "blue", getValue: (sample) => sample.memberLagMs },
      { label: "Seals", color: "amber", getValue: (sample) => sample.sealLagMs },
    ],
  },
];

/** Oldest first. */
const samples = [];

export function renderCharts(status) {
  const getHighestLag = (entries) => Math.max(0, ...entries.map((entry) => entry.lag_ms));
  const timeMs = performance.now();
  samples.push({
    timeMs,
    counters: status.counters,
    memberLagMs: getHighestLag(status.members),
    sealLagMs: getHighestLag(status.seal_blockers),
  });
  while (samples.length > 2 && samples[2].timeMs < timeMs - WINDOW_MS) samples.shift();
  setContent(
    "charts",
    CHARTS.map((chart) => createChart(chart, timeMs)),
  );
}

/** Returns the runs of consecutive points of `series`. `x` is a percentage of the window. */
function listRuns(series, nowMs) {
  const runs = [[]];
  samples.slice(1).forEach((sample, previousIndex) => {
    const previous = samples[previousIndex];
    const value = sample.timeMs - previous.timeMs > MAX_GAP_MS ? NaN : series.getValue(sample, previous);
    if (Number.isNaN(value)) runs.push([]);
    else runs.at(-1).push({ x: 100 * (1 - (nowMs - sample.timeMs) / WINDOW_MS), value });
  });
  return runs;
}

/** Returns a round upper bound of `value`, at least 10, whose half is round too. */
function chooseAxisLimit(value) {
  const magnitude = 10 ** Math.floor(Math.log10(Math.max(value, 10)));
  return magnitude * [1, 2, 3, 4, 6, 8, 10].find((factor) => factor * magnitude >= value);
}

function createPaths(run, color, limit) {
  const line = run.map(({ x, value }) => `${x.toFixed(2)},${(100 * (1 - value / limit)).toFixed(2)}`).join(" ");
  return [
    createElement("path", { class: `area ${color}`, d: `M${line} V100 H${run[0].x.toFixed(2)} Z` }),
    createElement("path", { class: `line ${color}`, d: `M${line}` }),
  ];
}

function createChart({ title, formatValue, series }, nowMs) {
  const plots = series.map((entry) => ({ ...entry, runs: listRuns(entry, nowMs) }));
  const limit = chooseAxisLimit(Math.max(0, ...plots.flatMap((plot) => plot.runs.flat().map((point) => point.value))));
  const gridLines = [0, 50, 100].map((y) => createElement("line", { x1: 0, x2: 100, y1: y, y2: y }));
  const paths = plots.flatMap(({ runs, color }) =>
    runs.filter((run) => run.length > 0).flatMap((run) => createPaths(run, color, limit)),
  );
  const legend = plots.map(({ label, color, runs }) => {
    const point = runs.at(-1).at(-1);
    return createLegendEntry(color, label, point ? formatValue(point.value) : "–");
  });
  const createAxis = (className, labels) =>
    createElement(
      "div",
      className,
      labels.map((label) => createElement("span", {}, label)),
    );
  return createElement(
    "section",
    "card",
    createElement("h2", {}, title),
    createElement("div", "legend", legend),
    createElement(
      "div",
      "plot",
      createAxis("value-axis", [formatValue(limit), formatValue(limit / 2), "0"]),
      createElement(
        "svg",
        { viewBox: "0 0 100 100", preserveAspectRatio: "none", "aria-hidden": true },
        gridLines,
        paths,
      ),
      createAxis("time-axis", [`${formatDuration(WINDOW_MS)} ago`, "now"]),
    ),
  );
}
