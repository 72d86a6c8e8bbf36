// The panels about the last hour or day: the events, the cluster's charts and the selected tenant's.

import { renderChart } from "./chart.js";
import { createBadge, createHtml, createTable, formatNumber, formatTime, getElement, updateElement } from "./dom.js";
import { computeQuantile, sumValues } from "./history.js";

/** @import {ClusterEvent, Interval, Past, TenantCounts} from "./api.js" */
/** @import {Point} from "./history.js" */
/** @typedef {{start: number, end: number, text: string, problem: boolean}} Row */

/** The part of assured requests that P7 allows to be late. */
const MAX_LATE_RATIO = 0.001;
const MAX_EVENT_ROWS = 100;

/** @param {Past} past @returns {[start: number, intervals: Interval[]][]} the shards' intervals, the oldest first. */
function groupIntervals(past) {
  /** @type {Map<number, Interval[]>} */
  const byStart = new Map();
  for (const interval of past.shards.flatMap((shard) => shard.intervals)) {
    byStart.set(interval.start, [...(byStart.get(interval.start) ?? []), interval]);
  }
  return [...byStart].sort(([a], [b]) => a - b);
}

/** @param {Past} past @returns {Row[]} one row for each run of intervals with missed floors or too many late requests. */
function listMisses(past) {
  /** @type {{start: number, end: number, missed: number, late: number, tenants: Set<string>, isIncomplete: boolean}[]} */
  const runs = [];
  for (const [start, intervals] of groupIntervals(past)) {
    const sum = (/** @type {keyof TenantCounts} */ field) => sumValues(intervals.map(({ total }) => total[field]));
    if (sum("floor_missed") === 0 && sum("deadline_missed") <= MAX_LATE_RATIO * sum("assured")) continue;
    let run = runs.at(-1);
    if (run?.end !== start) {
      run = { start, end: start, missed: 0, late: 0, tenants: new Set(), isIncomplete: false };
      runs.push(run);
    }
    run.end = start + past.step_seconds;
    run.missed += sum("floor_missed");
    run.late += sum("deadline_missed");
    run.isIncomplete ||= intervals.some((interval) => interval.incomplete);
    for (const name of intervals.flatMap((interval) => interval.missed_tenants ?? [])) run.tenants.add(name);
  }
  return runs.map(({ start, end, missed, late, tenants, isIncomplete }) => ({
    start,
    end,
    problem: true,
    text: `${isIncomplete ? "At least " : ""}${formatNumber(missed)} in-floor requests were not admitted, and ${formatNumber(late)} were late or failed; most affected: ${[...tenants].slice(0, 5).join(", ")}`,
  }));
}

/** @param {ClusterEvent} event @returns {Row} */
function convertEvent({ start, end, text, problem }) {
  return { start: Date.parse(start) / 1000, end: Date.parse(end) / 1000, text, problem };
}

/** @param {number} seconds */
function formatDuration(seconds) {
  if (seconds >= 7200) return `${formatNumber(seconds / 3600)} h`;
  return seconds < 120 ? `${formatNumber(Math.max(seconds, 1))} s` : `${formatNumber(seconds / 60)} min`;
}

/** @param {Past | undefined} past @param {number} now */
function renderEvents(past, now) {
  const rows = past ? [...listMisses(past), ...past.events.map(convertEvent)] : [];
  rows.sort((a, b) => b.start - a.start);
  const since = past ? `in the last ${formatDuration(now - Date.parse(past.events_since) / 1000)}` : "";
  const problemCount = rows.filter(({ problem }) => problem).length;
  const summary = `${formatNumber(problemCount)} ${problemCount === 1 ? "problem" : "problems"} ${since}`;
  updateElement("recent", problemCount ? createBadge(summary, "amber") : "");
  const cells = rows
    .slice(0, MAX_EVENT_ROWS)
    .map(({ start, end, text, problem }) => [
      formatTime(start),
      formatDuration(Math.min(end, now) - start),
      createHtml("span", { class: problem ? "alarm" : "" }, text),
    ]);
  const note = !past
    ? "Unknown: no guard gave its history."
    : rows.length > MAX_EVENT_ROWS
      ? `The newest ${MAX_EVENT_ROWS} of ${formatNumber(rows.length)} events ${since}`
      : `${rows.length ? "All" : "No"} events ${since}`;
  updateElement(
    "events",
    rows.length ? createTable(["Start, UTC", "Duration", "Event"], cells) : "",
    createHtml("p", { class: "muted" }, note),
  );
}

/** @param {Past | undefined} past @param {number} now @param {number} shardCount @param {number[]} latencyBounds */
export function renderPast(past, now, shardCount, latencyBounds) {
  renderEvents(past, now);
  const groups = past ? groupIntervals(past) : [];
  const step = past?.step_seconds ?? 1;
  /** A sum without every shard would look like less load. @param {(intervals: Interval[]) => number} getValue @returns {Point[]} */
  const listPoints = (getValue) =>
    groups.map(([start, intervals]) => [
      Math.min(start + step, now),
      intervals.length < shardCount ? Number.NaN : getValue(intervals),
    ]);
  for (const [id, scope] of /** @type {const} */ ([
    ["past-traffic-chart", "total"],
    ["past-tenant-chart", "tenant"],
  ])) {
    /** @param {string} label @param {string} color @param {keyof TenantCounts} field */
    const getSeries = (label, color, field) => {
      const needsGateways = field === "refused" || field === "floor_missed";
      const getRate = (/** @type {Interval} */ interval) =>
        needsGateways && interval.incomplete ? Number.NaN : (interval[scope]?.[field] ?? Number.NaN) / interval.seconds;
      return { label, color, points: listPoints((intervals) => sumValues(intervals.map(getRate))) };
    };
    const series = [
      getSeries("Assured", "blue", "assured"),
      getSeries("Best-effort", "green", "best_effort"),
      getSeries("Refused", "amber", "refused"),
      getSeries("Failed", "pink", "failed"),
      getSeries("Floor missed", "red", "floor_missed"),
      getSeries("Late", "violet", "deadline_missed"),
    ];
    renderChart(id, series, now, step);
  }
  /** @param {string} label @param {string} color @param {number} quantile @param {string[]} classes */
  const getLatencySeries = (label, color, quantile, classes) => ({
    label,
    color,
    points: listPoints((intervals) => {
      const histograms = intervals.flatMap(({ latency }) => classes.map((name) => latency[name] ?? []));
      const counts = latencyBounds.map((_, index) => sumValues(histograms.map((buckets) => buckets[index] ?? 0)));
      return computeQuantile(counts, latencyBounds, quantile);
    }),
  });
  const latency = [
    getLatencySeries("p50", "teal", 0.5, ["assured", "best_effort"]),
    getLatencySeries("p99", "violet", 0.99, ["assured", "best_effort"]),
    getLatencySeries("Assured p99", "blue", 0.99, ["assured"]),
  ];
  renderChart("past-latency-chart", latency, now, step);
  for (const label of document.querySelectorAll(".range-label")) {
    updateElement(label, getElement("range").querySelector(":checked")?.textContent?.toLowerCase() ?? "");
  }
}
