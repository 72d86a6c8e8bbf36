// The panels about the last hour or day: the events, the cluster's charts and the selected tenant's.

import { renderChart } from "./chart.js";
import { createBadge, createHtml, createTable, formatNumber, formatTime, getElement, updateElement } from "./dom.js";
import { computeQuantile, sumValues } from "./history.js";

/** @import {ClusterEvent, Interval, Past, TenantCounts} from "./api.js" */
/** @import {Point} from "./history.js" */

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

/** @param {number} seconds */
function formatDuration(seconds) {
  if (seconds >= 7200) return `${formatNumber(seconds / 3600)} h`;
  return seconds < 120 ? `${formatNumber(Math.max(seconds, 1))} s` : `${formatNumber(seconds / 60)} min`;
}

/** @param {ClusterEvent} event @param {string} now is an RFC 3339 time in UTC. */
function listEventCells({ start, end, text, problem, change }, now) {
  const date = start.slice(0, 10) === now.slice(0, 10) ? "" : `${start.slice(5, 10)} `;
  return [
    date + formatTime(Date.parse(start) / 1000),
    change ? "" : formatDuration((Date.parse(end) - Date.parse(start)) / 1000),
    createHtml("span", { class: problem ? "alarm" : "" }, text),
  ];
}

/** @param {Past | undefined} past @param {number} now */
function renderEvents(past, now) {
  const rows = past?.events ?? [];
  const since = past ? `in the last ${formatDuration(now - Date.parse(past.events_since) / 1000)}` : "";
  const problems = rows.filter(({ problem }) => problem);
  const problemCount = problems.length;
  // The list may have some events from before the time from which it is complete.
  const start = Math.min(Date.parse(past?.events_since ?? ""), ...problems.map(({ end }) => Date.parse(end))) / 1000;
  const summary = `${formatNumber(problemCount)} ${problemCount === 1 ? "problem" : "problems"} in the last ${formatDuration(now - start)}`;
  updateElement("recent", problemCount ? createBadge(summary, "amber") : "");
  const cells = rows.slice(0, MAX_EVENT_ROWS).map((row) => listEventCells(row, new Date(now * 1000).toISOString()));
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

/** @param {Past | undefined} past @param {number} statusTime @param {number} shardCount @param {number[]} latencyBounds */
export function renderPast(past, statusTime, shardCount, latencyBounds) {
  // The time of a status stops without a majority.
  const now = Math.max(statusTime, Date.parse(past?.time ?? "") / 1000 || 0);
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
    const unknown = getSeries("Floor unknown", "gray", "floor_unknown");
    if (unknown.points.some(([, rate]) => rate > 0)) series.push(unknown);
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
