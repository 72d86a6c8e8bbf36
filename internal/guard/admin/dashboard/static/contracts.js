// The table of contracts, and the charts of the selected one. Only one page of rows is in the document.

import { createSparkline, renderChart } from "./chart.js";
import { createBadge, createHtml, createTable, formatCount, formatNumber, getElement, getInput } from "./dom.js";
import { getContractKey, getFloor } from "./history.js";

/** @import {Contract, Counts} from "./api.js" */
/** @import {History, Point} from "./history.js" */

const PAGE_SIZE = 10;
const SPARKLINE_SECONDS = 60;
const nameCollator = new Intl.Collator("en", { numeric: true });
const HEADINGS = [
  "Tenant",
  "Model",
  "State",
  "Last minute",
  "Offered",
  "Admitted",
  "Floor",
  "Mean ms",
  "Floor missed",
  "Late",
];

/** @typedef {ReturnType<History["getContractSeries"]>} GetPoints */

/** @param {keyof Counts} field @returns {(a: Contract, b: Contract) => number} */
function orderByCount(field) {
  return (a, b) => (b.last_minute?.[field] ?? 0) - (a.last_minute?.[field] ?? 0);
}

/** @type {Record<string, (a: Contract, b: Contract) => number>} */
const ORDERS = {
  problems: (a, b) =>
    orderByCount("floor_missed")(a, b) ||
    orderByCount("deadline_missed")(a, b) ||
    Number(b.state === "shortfall") - Number(a.state === "shortfall") ||
    Number(Boolean(b.warning)) - Number(Boolean(a.warning)) ||
    getFloor(b) - getFloor(a),
  offered: orderByCount("offered"),
  name: (a, b) => nameCollator.compare(a.tenant, b.tenant),
};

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
  const getPoints = history.getContractSeries(contract);
  const series = contract.floor_tokens_per_second
    ? listWeightedSeries(getPoints, SPARKLINE_SECONDS)
    : [...listTrafficSeries(getPoints, SPARKLINE_SECONDS), ...listLimitSeries(getPoints, SPARKLINE_SECONDS)];
  const createMissCount = (count = Number.NaN) =>
    createHtml("span", { class: count ? "alarm" : "muted" }, formatCount(count, minute?.incomplete ?? false));
  return [
    createHtml(
      "button",
      { type: "button", class: "tenant", title: contract.tenant, value: getContractKey(contract) },
      contract.tenant,
    ),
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
  getElement("contract-title").textContent = contract ? `${contract.tenant} / ${contract.model}` : "No contract";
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

/** The table's filter, order, page and selection. */
export class ContractView {
  /** @type {Contract[]} */
  contracts = [];
  #history;
  #pageIndex = 0;
  #selectedKey = "";

  /** @param {History} history */
  constructor(history) {
    this.#history = history;
    const showPage = (/** @type {number} */ index) => {
      this.#pageIndex = index;
      this.render();
    };
    for (const id of ["search", "order"]) getElement(id).addEventListener("input", () => showPage(0));
    getElement("previous").addEventListener("click", () => showPage(this.#pageIndex - 1));
    getElement("next").addEventListener("click", () => showPage(this.#pageIndex + 1));
    // A poll may replace the row while it is pressed, which prevents a click. Scrolling ends without a pointerup.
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
    this.render();
  }

  #computePage() {
    const query = getInput("search").value.trim().toLowerCase();
    const matches = this.contracts.filter(({ tenant, model }) => `${tenant} ${model}`.toLowerCase().includes(query));
    matches.sort(ORDERS[getInput("order").value]);
    const lastPageIndex = Math.max(Math.ceil(matches.length / PAGE_SIZE) - 1, 0);
    this.#pageIndex = Math.min(this.#pageIndex, lastPageIndex);
    const first = this.#pageIndex * PAGE_SIZE;
    const page = matches.slice(first, first + PAGE_SIZE);
    const selected = this.contracts.find((contract) => getContractKey(contract) === this.#selectedKey) ?? page[0];
    return { page, selected, first, lastPageIndex, matchCount: matches.length };
  }

  /** Returns the tenants whose series render needs. */
  listVisibleTenants() {
    const { page, selected } = this.#computePage();
    return [...page, ...(selected ? [selected] : [])].map((contract) => contract.tenant);
  }

  render() {
    const { page, selected, first, lastPageIndex, matchCount } = this.#computePage();
    getElement("page").textContent = page.length
      ? `${first + 1}–${first + page.length} of ${formatNumber(matchCount)}`
      : "No match";
    getInput("previous").disabled = this.#pageIndex === 0;
    getInput("next").disabled = this.#pageIndex === lastPageIndex;

    const focusedKey = document.querySelector("#contract-table button:focus")?.getAttribute("value");
    const table = createTable(
      HEADINGS,
      page.map((contract) => listCells(contract, this.#history)),
    );
    getElement("contract-table").replaceChildren(table);
    for (const [index, button] of table.querySelectorAll("button").entries()) {
      button.closest("tr")?.classList.toggle("selected", page[index] === selected);
      if (button.value === focusedKey) button.focus({ preventScroll: true });
    }
    renderDetails(selected, this.#history);
  }
}
