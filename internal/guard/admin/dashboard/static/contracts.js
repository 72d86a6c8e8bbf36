// The table of contracts, and the charts of the selected one. Only one page of rows is in the document.

import { createSparkline, renderChart } from "./chart.js";
import { createBadge, createHtml, createTable, formatNumber, getElement, getInput } from "./dom.js";
import { getContractKey, getLastValue } from "./history.js";

/** @import {Contract, Status} from "./api.js" */
/** @import {History, Point} from "./history.js" */

const PAGE_SIZE = 10;
/** The time over which the table counts misses and ranks load. */
export const RECENT_SECONDS = 60;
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

/** Returns each contract's totals over RECENT_SECONDS. @param {Status} status @param {History} history */
export function summarizeContracts(status, history) {
  return status.contracts.map((contract) => {
    const getTotal = history.getContractTotals(contract, RECENT_SECONDS);
    return {
      contract,
      getPoints: history.getContractSeries(contract),
      offered: getTotal("offered"),
      floorMissed: getTotal("floorMissed"),
      deadlineMissed: getTotal("deadlineMissed"),
    };
  });
}

/** @typedef {ReturnType<typeof summarizeContracts>[number]} Summary */

/** @type {Record<string, (a: Summary, b: Summary) => number>} */
const ORDERS = {
  problems: (a, b) =>
    b.floorMissed - a.floorMissed ||
    b.deadlineMissed - a.deadlineMissed ||
    Number(b.contract.state === "shortfall") - Number(a.contract.state === "shortfall") ||
    b.contract.floor_rps - a.contract.floor_rps,
  offered: (a, b) => b.offered - a.offered,
  name: (a, b) => nameCollator.compare(a.contract.tenant, b.contract.tenant),
};

/** @param {Summary} summary @param {number} [seconds] */
function listTrafficSeries({ getPoints }, seconds) {
  const bestEffort = getPoints("bestEffort", seconds);
  const assured = getPoints("assured", seconds);
  /** @type {Point[]} */
  const admitted = assured.map(([time, value], index) => [time, value + (bestEffort[index]?.[1] ?? 0)]);
  return [
    { label: "Offered", color: "amber", points: getPoints("offered", seconds) },
    { label: "Admitted", color: "green", points: admitted },
    { label: "Assured", color: "blue", points: assured },
    { label: "Floor", color: "ink", points: getPoints("floor", seconds), isLimit: true },
  ];
}

/** @param {Summary} summary @param {number} lastWindow */
function listCells(summary, lastWindow) {
  const { contract } = summary;
  const series = listTrafficSeries(summary, RECENT_SECONDS);
  const createMissCount = (/** @type {number} */ count) =>
    createHtml("span", { class: count ? "alarm" : "muted" }, formatNumber(count));
  return [
    createHtml(
      "button",
      { type: "button", class: "tenant", title: contract.tenant, value: getContractKey(contract) },
      contract.tenant,
    ),
    createHtml("span", { class: "name", title: contract.model }, contract.model),
    createBadge(contract.state, { reserved: "green", shortfall: "red" }[contract.state] ?? "gray", contract.reason),
    createSparkline(
      series.filter(({ label }) => label !== "Assured"),
      lastWindow - RECENT_SECONDS + 1,
      lastWindow,
    ),
    ...series.slice(0, 2).map(({ points }) => formatNumber(getLastValue(points))),
    formatNumber(contract.floor_rps),
    formatNumber(getLastValue(summary.getPoints("meanLatency", 1))),
    createMissCount(summary.floorMissed),
    createMissCount(summary.deadlineMissed),
  ];
}

/** @param {Summary | undefined} summary @param {number} lastWindow */
function renderDetails(summary, lastWindow) {
  getElement("contract-title").textContent = summary
    ? `${summary.contract.tenant} / ${summary.contract.model}`
    : "No contract";
  const traffic = summary ? listTrafficSeries(summary) : [];
  if (summary?.getPoints("reserved").some(([, value], index) => value < (traffic[3]?.points[index]?.[1] ?? 0))) {
    traffic.push({ label: "Reserved", color: "red", points: summary.getPoints("reserved"), isLimit: true });
  }
  renderChart("contract-traffic-chart", traffic, lastWindow);
  /** @type {Point[] | undefined} */
  const deadline = summary
    ?.getPoints("floor")
    .map(([time, floor]) => [time, Number.isNaN(floor) ? floor : summary.contract.deadline_ms]);
  const latency = [
    { label: "Mean", color: "blue", points: summary?.getPoints("meanLatency") ?? [] },
    { label: "Maximum", color: "violet", points: summary?.getPoints("maxLatency") ?? [] },
    { label: "Deadline", color: "ink", points: deadline ?? [], isLimit: true },
  ];
  renderChart("contract-latency-chart", latency, lastWindow);
}

/** The table's filter, order, page and selection. */
export class ContractView {
  #pageIndex = 0;
  #selectedKey = "";
  /** @type {Summary[]} */
  #summaries = [];
  #lastWindow = 0;

  constructor() {
    const showPage = (/** @type {number} */ index) => {
      this.#pageIndex = index;
      this.render(this.#summaries, this.#lastWindow);
    };
    for (const id of ["search", "order"]) getElement(id).addEventListener("input", () => showPage(0));
    getElement("previous").addEventListener("click", () => showPage(this.#pageIndex - 1));
    getElement("next").addEventListener("click", () => showPage(this.#pageIndex + 1));
    // A poll may replace the row between pointerdown and click. The keyboard causes only a click.
    for (const type of ["pointerdown", "click"]) {
      getElement("contract-table").addEventListener(type, ({ target }) => {
        const key = target instanceof Element && target.closest("tr")?.querySelector("button")?.value;
        if (!key || key === this.#selectedKey) return;
        this.#selectedKey = key;
        showPage(this.#pageIndex);
      });
    }
  }

  /** @param {Summary[]} summaries @param {number} lastWindow */
  render(summaries, lastWindow) {
    this.#summaries = summaries;
    this.#lastWindow = lastWindow;
    const query = getInput("search").value.trim().toLowerCase();
    const matches = summaries.filter(({ contract }) =>
      `${contract.tenant} ${contract.model}`.toLowerCase().includes(query),
    );
    matches.sort(ORDERS[getInput("order").value]);
    const lastPageIndex = Math.max(Math.ceil(matches.length / PAGE_SIZE) - 1, 0);
    this.#pageIndex = Math.min(this.#pageIndex, lastPageIndex);
    const first = this.#pageIndex * PAGE_SIZE;
    const page = matches.slice(first, first + PAGE_SIZE);
    getElement("page").textContent = page.length
      ? `${first + 1}–${first + page.length} of ${formatNumber(matches.length)}`
      : "No match";
    getInput("previous").disabled = this.#pageIndex === 0;
    getInput("next").disabled = this.#pageIndex === lastPageIndex;

    const selected = summaries.find(({ contract }) => getContractKey(contract) === this.#selectedKey) ?? page[0];
    const focusedKey = document.querySelector("#contract-table button:focus")?.getAttribute("value");
    const table = createTable(
      HEADINGS,
      page.map((summary) => listCells(summary, lastWindow)),
    );
    getElement("contract-table").replaceChildren(table);
    for (const [index, button] of table.querySelectorAll("button").entries()) {
      button.closest("tr")?.classList.toggle("selected", page[index] === selected);
      if (button.value === focusedKey) button.focus({ preventScroll: true });
    }
    renderDetails(selected, lastWindow);
  }
}
