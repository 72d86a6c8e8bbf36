// The table of contracts, and the charts of the selected one. Only one page of rows is in the document.

import { createSparkline, renderChart } from "./chart.js";
import {
  createBadge,
  createHtml,
  createTable,
  formatCount,
  formatNumber,
  getElement,
  getInput,
  updateElement,
} from "./dom.js";
import { getContractKey, getFloor } from "./history.js";

/** @import {Contract, Status} from "./api.js" */
/** @import {History, Point} from "./history.js" */

const SPARKLINE_SECONDS = 60;
/** Each column's name and time span. */
const HEADINGS = [
  ["Tenant", ""],
  ["Model", ""],
  ["State", "now"],
  ["Load", "last 60 s"],
  ["Offered", "in 1 s"],
  ["Admitted", "in 1 s"],
  ["Floor", "per s"],
  ["Mean ms", "last 60 s"],
  ["Floor missed", "last 60 s"],
  ["Late", "last 60 s"],
];

/** @typedef {ReturnType<History["getContractSeries"]>} GetPoints */

/** @param {GetPoints} getPoints @param {number} [seconds] */
function listTrafficSeries(getPoints, seconds) {
  const bestEffort = getPoints("bestEffort", seconds);
  const assured = getPoints("assured", seconds);
  /** @type {Point[]} */
  const admitted = assured.map(([time, value], index) => [time, value + (bestEffort[index]?.[1] ?? 0)]);
  return [
    { label: "Offered", color: "amber", points: getPoints("offered", seconds) },
    { label: "Admitted", color: "green", points: admitted },
    { label: "Assured", color: "blue", points: assured },
  ];
}

/** @param {GetPoints} getPoints @param {number} [seconds] */
function listLimitSeries(getPoints, seconds) {
  const [floors, reserved] = [getPoints("floor", seconds), getPoints("reserved", seconds)];
  const limits = [{ label: "Floor", color: "ink", points: floors, isLimit: true }];
  const isShort = reserved.some(([, value], index) => value < (floors[index]?.[1] ?? 0));
  return isShort ? [...limits, { label: "Reserved", color: "red", points: reserved, isLimit: true }] : limits;
}

/** @param {GetPoints} getPoints @param {number} [seconds] */
function listWeightedSeries(getPoints, seconds) {
  const weighted = { label: "Weighted", color: "green", points: getPoints("weightedTokens", seconds) };
  return [weighted, ...listLimitSeries(getPoints, seconds)];
}

/** @param {Contract} contract */
function createStateBadge({ state, reason, problem, warning }) {
  if (problem) return createBadge(state === "shortfall" ? state : "degraded", "red", problem);
  if (warning && state === "reserved") return createBadge("idle after a miss", "amber", warning);
  return createBadge(state, { reserved: "green", shortfall: "red" }[state] ?? "gray", reason);
}

/** @param {Contract} contract @param {History} history */
function listCells(contract, history) {
  const { last_window: window, last_minute: minute } = contract;
  const attributes = { type: "button", class: "tenant", title: contract.tenant, value: getContractKey(contract) };
  const button = createHtml("button", attributes, contract.tenant);
  if (!contract.model) return [button, "", createStateBadge(contract), ...HEADINGS.slice(3).map(() => "")];
  const getPoints = history.getContractSeries(contract);
  const series = contract.floor_tokens_per_second
    ? listWeightedSeries(getPoints, SPARKLINE_SECONDS)
    : [...listTrafficSeries(getPoints, SPARKLINE_SECONDS), ...listLimitSeries(getPoints, SPARKLINE_SECONDS)];
  const createMissCount = (count = Number.NaN) =>
    createHtml("span", { class: count ? "alarm" : "muted" }, formatCount(count, minute?.incomplete ?? false));
  return [
    button,
    createHtml("span", { class: "name", title: contract.model }, contract.model),
    createStateBadge(contract),
    createSparkline(
      series.filter(({ label }) => label !== "Assured" && label !== "Reserved"),
      history.lastWindow - SPARKLINE_SECONDS + 1,
      history.lastWindow,
    ),
    formatCount(window ? window.offered : Number.NaN, minute?.incomplete ?? false),
    formatNumber(window ? window.assured + window.best_effort : Number.NaN),
    formatNumber(getFloor(contract)) + (contract.floor_tokens_per_second ? " tok" : ""),
    formatNumber(minute?.mean_latency_ms ?? Number.NaN),
    createMissCount(minute?.floor_missed),
    createMissCount(minute?.deadline_missed),
  ];
}

/** @param {Contract | undefined} contract @param {History} history */
function renderDetails(contract, history) {
  const title = contract ? `${contract.tenant} / ${contract.model || "best-effort"}` : "No contract";
  updateElement("contract-title", title);
  getElement("contract-charts").hidden = contract?.model === "";
  /** @type {GetPoints} */
  const getPoints = contract ? history.getContractSeries(contract) : () => [];
  const isTokenFloor = Boolean(contract?.floor_tokens_per_second);
  const traffic = [...listTrafficSeries(getPoints), ...(isTokenFloor ? [] : listLimitSeries(getPoints))];
  renderChart("contract-traffic-chart", traffic, history.lastWindow);
  const tokens = [
    { label: "Prompt", color: "amber", points: getPoints("promptTokens") },
    { label: "Cached", color: "violet", points: getPoints("cachedTokens") },
    { label: "Output", color: "blue", points: getPoints("completionTokens") },
    ...(isTokenFloor ? listWeightedSeries(getPoints) : []),
  ];
  renderChart("contract-token-chart", tokens, history.lastWindow);
  /** @returns {Point[]} only the windows in which a request ended, in ms. */
  const listLatencies = (/** @type {"meanLatency" | "maxLatency" | "deadline"} */ field) =>
    getPoints(field).flatMap(([time, microseconds]) => (microseconds > 0 ? [[time, microseconds / 1000]] : []));
  // A past window has the deadline of the requests that ended in it.
  const deadline = listLatencies("deadline");
  if (contract && deadline.at(-1)?.[0] !== history.lastWindow)
    deadline.push([history.lastWindow, contract.deadline_ms]);
  const latency = [
    { label: "Mean", color: "blue", points: listLatencies("meanLatency") },
    { label: "Maximum", color: "violet", points: listLatencies("maxLatency") },
    { label: "Deadline", color: "ink", points: deadline, isLimit: true },
  ];
  renderChart("contract-latency-chart", latency, history.lastWindow);
}

/** @param {Event} event @returns {string | undefined} the key of the contract in the event's row. */
function findRowKey({ target }) {
  return target instanceof Element ? target.closest("tr")?.querySelector("button")?.value : undefined;
}

/** The table's filter, order, page and selection. The guard applies them. */
export class ContractView {
  #history;
  #pageIndex = 0;
  #selectedKey = "";
  #onChange;

  /** @param {History} history @param {() => void} onChange is called when getQuery has a new result. */
  constructor(history, onChange) {
    this.#history = history;
    this.#onChange = onChange;
    const showPage = (/** @type {number} */ index) => {
      this.#pageIndex = Math.max(index, 0);
      onChange();
    };
    getElement("search").addEventListener("input", () => {
      this.#selectedKey = "";
      showPage(0);
    });
    getElement("order").addEventListener("input", () => showPage(0));
    getElement("previous").addEventListener("click", () => showPage(this.#pageIndex - 1));
    getElement("next").addEventListener("click", () => showPage(this.#pageIndex + 1));
    // A poll may put another contract in the row while it is pressed. Scrolling ends without a pointerup.
    const table = getElement("contract-table");
    /** @type {string | undefined} */
    let pressedKey;
    table.addEventListener("pointerdown", (event) => {
      pressedKey = findRowKey(event);
    });
    table.addEventListener("pointerup", () => {
      this.#selectContract(pressedKey);
      pressedKey = undefined;
    });
    table.addEventListener("click", (event) => {
      const isKeyboard = event.detail === 0;
      if (isKeyboard) this.#selectContract(findRowKey(event));
    });
  }

  /** @param {string | undefined} key */
  #selectContract(key) {
    if (!key || key === this.#selectedKey) return;
    this.#selectedKey = key;
    this.#onChange();
  }

  getQuery() {
    const [tenant = "", model = ""] = /** @type {string[]} */ (JSON.parse(this.#selectedKey || "[]"));
    const [search, order] = [getInput("search").value, getInput("order").value];
    return { page: String(this.#pageIndex), search, order, tenant, model };
  }

  /** @param {Status} status answers the current query. */
  render(status) {
    const { contracts, page } = status;
    const selected = getSelectedRow(status);
    const first = page.index * page.size;
    this.#pageIndex = page.index;
    updateElement(
      "page",
      contracts.length ? `${first + 1}–${first + contracts.length} of ${formatNumber(page.match_count)}` : "No match",
    );
    getInput("previous").disabled = page.index === 0;
    getInput("next").disabled = first + contracts.length >= page.match_count;

    const focusedKey = document.querySelector("#contract-table button:focus")?.getAttribute("value");
    const table = createTable(
      HEADINGS.map(([name = "", span = ""]) => createHtml("div", {}, name, createHtml("small", {}, span))),
      contracts.map((contract) => listCells(contract, this.#history)),
    );
    for (const button of table.querySelectorAll("button")) {
      button.closest("tr")?.classList.toggle("selected", selected && button.value === getContractKey(selected));
    }
    updateElement("contract-table", table);
    for (const button of getElement("contract-table").querySelectorAll("button")) {
      if (button.value === focusedKey) button.focus({ preventScroll: true });
    }
    renderDetails(selected, this.#history);
  }
}

/** @param {Status} status */
export function getSelectedRow(status) {
  return status.page.selected ?? status.contracts[0];
}
