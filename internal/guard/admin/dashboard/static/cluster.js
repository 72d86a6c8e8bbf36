// The panels about the whole cluster: summary tiles, traffic, latency, the learner, capacity and nodes.

import { renderChart } from "./chart.js";
import { createBadge, createHtml, createTable, formatCount, formatNumber, getInput, updateElement } from "./dom.js";
import { getLastValue, listPoints, sumValues } from "./history.js";

/** @import {NodeHealth, Status} from "./api.js" */
/** @import {History, Sample} from "./history.js" */

const OVERRIDE_COLORS = ["red", "violet", "amber", "teal", "pink", "olive", "green", "gray", "blue", "ink"];
/** @type {Record<string, string>} */
const STATE_COLORS = {
  voter: "green",
  live: "green",
  non_voter: "gray",
  drained: "gray",
  stopping: "gray",
  offline: "gray",
  recovering: "amber",
  avoided: "amber",
  unconfirmed: "amber",
};

/** @param {string} state */
function getStateColor(state) {
  return STATE_COLORS[state] ?? "red";
}

/** @param {Sample[]} samples @param {[label: string, color: string, name: string][]} lines */
function listSeries(samples, lines) {
  return lines.map(([label, color, name]) => ({ label, color, points: listPoints(samples, name) }));
}

/** @param {Status} status @param {string} label @param {"floor_missed" | "deadline_missed"} field @param {string} alarmColor */
function describeMisses(status, label, field, alarmColor) {
  const count = status.page.last_minute?.[field] ?? Number.NaN;
  const isIncomplete = status.page.incomplete;
  const notes = ["requests in the last 60 s", ...(isIncomplete ? ["some counts are missing"] : [])];
  return [label, formatCount(count, isIncomplete), count ? alarmColor : isIncomplete ? "" : "green", notes.join("; ")];
}

/** @param {Status} status @param {number} proposalRate */
function describeLearner({ stale, learner, learners }, proposalRate) {
  if (stale) return ["Learner", "?", "", "unknown without a majority"];
  if (learner.mode !== "active") return ["Learner", "Fallback", "amber", learner.reason];
  const downCount = learners.filter(({ state }) => state === "down").length;
  return downCount
    ? ["Learner", "Active", "amber", `${downCount} of ${learners.length} down`]
    : ["Learner", "Active", "green", `${formatNumber(proposalRate)} proposals/s`];
}

/** @param {Status} status @param {History} history */
export function renderTiles(status, history) {
  const getLatest = (/** @type {string} */ name) => getLastValue(listPoints(history.traffic, name));
  const shortfall = sumValues(status.models.map((model) => model.shortfall_rps));
  const headroom = sumValues(status.models.map((model) => model.headroom_rps));
  const isThin = status.models.some((model) => model.headroom_rps < 0.25 * model.floor_sum_rps);
  const tiles = [
    [
      "Admitted",
      `${formatNumber(getLatest("totals/assured") + getLatest("totals/best_effort"))}/s`,
      "",
      `${formatNumber(status.page.tenant_count)} tenants`,
    ],
    describeMisses(status, "Floor missed", "floor_missed", "red"),
    describeMisses(status, "Late", "deadline_missed", "amber"),
    shortfall
      ? ["Shortfall", `${formatCount(shortfall, status.stale)}/s`, "red", "floors beyond live capacity"]
      : [
          "Headroom",
          `${formatCount(headroom, status.stale)}/s`,
          isThin ? "amber" : "",
          status.stale ? "last known" : isThin ? "under 25% of a model's floors" : "no shortfall",
        ],
    ["Latency p99", `${formatNumber(history.minuteP99)} ms`, "", "completed in the last 60 s"],
    describeLearner(status, getLatest("totals/proposed")),
  ];
  updateElement(
    "tiles",
    ...tiles.map(([label = "", value = "", color, note = ""]) =>
      createHtml(
        "div",
        { class: `card ${color}` },
        createHtml("div", {}, label),
        createHtml("div", { class: "value" }, value),
        createHtml("div", { class: "muted" }, note),
      ),
    ),
  );
}

/** @param {Status} status @param {History} history */
export function renderClusterCharts(status, history) {
  const { traffic } = history;
  const end = Math.max(...traffic.map((sample) => sample.time));
  const requests = [
    ...listSeries(traffic, [
      ["Assured", "blue", "totals/assured"],
      ["Best-effort", "green", "totals/best_effort"],
    ]),
    { label: "Refused", color: "amber", points: history.listRefusals(status.shards.length) },
    ...listSeries(traffic, [["Failed", "red", "totals/failed"]]),
  ];
  renderChart("traffic-chart", requests, end);
  const latency = listSeries(traffic, [
    ["p50", "teal", "p50"],
    ["p99", "violet", "p99"],
    ["p99.9", "pink", "p99.9"],
    ["Assured p99", "blue", "assured p99"],
  ]);
  renderChart("latency-chart", latency, end);

  const names = new Set(
    traffic.flatMap((sample) => [...sample.values.keys()].filter((name) => name.startsWith("overrides/"))),
  );
  const overrides = listSeries(
    traffic,
    [...names].map((name, index) => [name.replace("overrides/", ""), OVERRIDE_COLORS[index] ?? "gray", name]),
  );
  renderChart(
    "override-chart",
    overrides.filter(({ points }) => points.some(([, value]) => value > 0)),
    end,
  );

  const selector = getInput("model");
  const modelNames = status.models.map((model) => model.name);
  if (selector.dataset.names !== JSON.stringify(modelNames)) {
    selector.dataset.names = JSON.stringify(modelNames);
    selector.replaceChildren(...modelNames.map((name) => new Option(name, name, false, name === selector.value)));
  }
  const capacity = listSeries(history.capacity, [
    ["Live", "green", `${selector.value}/live_capacity_rps`],
    ["Floors", "ink", `${selector.value}/floor_sum_rps`],
    ["Headroom", "teal", `${selector.value}/headroom_rps`],
    ["Shortfall", "red", `${selector.value}/shortfall_rps`],
  ]);
  renderChart("capacity-chart", capacity, end);
  updateElement("lending", status.models.find(({ name }) => name === selector.value)?.lending ?? "");
}

/** @param {Status} status */
export function renderGuards(status) {
  const groups = [
    { name: "control", ...status.control },
    ...status.shards.map((shard) => ({ name: `shard-${shard.id}${shard.removed ? " (removed)" : ""}`, ...shard })),
  ];
  const rows = status.members.map(({ name }) => {
    const badges = groups.flatMap((group) =>
      group.replicas
        .filter((replica) => replica.name === name)
        .flatMap(({ state, lag }) => {
          const role = group.leader === name ? "leader" : state;
          return [
            createBadge(
              `${group.name} ${role}`,
              role === "leader" ? "blue" : getStateColor(state),
              `${lag} entries behind`,
            ),
            " ",
          ];
        }),
    );
    return [name, createHtml("div", { class: "replicas" }, ...badges)];
  });
  updateElement("guards", createTable(["Guard", "Replicas"], rows));
}

/** @param {NodeHealth[]} nodes */
export function countStates(nodes) {
  /** @type {Record<string, number>} */
  const stateCounts = {};
  for (const { state } of nodes) stateCounts[state] = (stateCounts[state] ?? 0) + 1;
  return stateCounts;
}

/**
 * @param {string} id @param {string} heading @param {NodeHealth[]} nodes are some workers, gateways or learners.
 * @param {Record<string, number>} stateCounts counts all of them.
 */
export function renderNodes(id, heading, nodes, stateCounts) {
  const legend = Object.entries(stateCounts).map(([state, count]) =>
    createHtml("span", { class: getStateColor(state) }, `${state} `, createHtml("b", {}, formatNumber(count))),
  );
  const cells = (nodes.length < sumValues(Object.values(stateCounts)) ? [] : nodes).map((node) =>
    createHtml("span", {
      class: getStateColor(node.state),
      title: `${node.name}: ${node.state}${node.slots ? `, ${node.assigned}${node.assigned_incomplete ? "?" : ""} of ${node.slots} slots` : ""}`,
    }),
  );
  const rows = nodes
    .filter(({ state }) => state !== "live")
    .map((node) => [node.name, createBadge(node.state, getStateColor(node.state)), node.reason ?? ""]);
  updateElement(
    id,
    createHtml("div", { class: "legend" }, ...(legend.length ? legend : ["None reported"])),
    createHtml("div", { class: "cells" }, ...cells),
    rows.length ? createTable([heading, "State", "Reason"], rows) : "",
  );
}
