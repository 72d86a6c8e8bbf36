// Signs in, polls the admin API once a second, and renders the page.

import { AuthenticationError, fetchActivity, fetchPast, fetchStatus } from "./api.js";
import { countStates, renderClusterCharts, renderGuards, renderNodes, renderTiles } from "./cluster.js";
import { ContractView, getSelectedRow } from "./contracts.js";
import { createBadge, createHtml, formatTime, getElement, getInput, updateElement } from "./dom.js";
import { HISTORY_SECONDS, History } from "./history.js";
import { renderPast } from "./past.js";

/** @import {Past, Status} from "./api.js" */

const POLL_INTERVAL_MS = 1000;
/** The guards sample their counts every 5 s. */
const PAST_INTERVAL_MS = 5000;
const TOKEN_KEY = "floorguard-token";

const series = new History();
const contractView = new ContractView(series, requestPoll);
/** @type {Status | undefined} */
let status;
/** @type {{value: Past | undefined, query: string, fetchedAt: number}} */
let past = { value: undefined, query: "", fetchedAt: 0 };
/** Ends the wait for the next poll. */
let endWait = () => {};

/** Makes the next poll start at once, because its query has changed. */
function requestPoll() {
  endWait();
}

/** @param {string} health @param {string} color @param {string[]} problems @param {string[]} warnings */
function renderHealth(health, color, problems, warnings = []) {
  updateElement("health", createBadge(health, color));
  for (const [id, messages] of Object.entries({ problems, warnings })) {
    updateElement(id, ...messages.map((message) => createHtml("li", {}, message)));
  }
}

function renderPanels() {
  if (!status) return;
  const now = Date.parse(status.time) / 1000;
  updateElement("source", `${formatTime(now)} UTC, from ${status.reported_by}`);
  renderTiles(status, series);
  renderClusterCharts(status, series);
  renderPast(past.value, now, status.shards.length, series.latencyBounds);
  contractView.render(status);
  renderGuards(status);
  renderNodes("gateways", "Gateway", status.gateways, status.page.gateway_states);
  renderNodes("learners", "Learner", status.learners, countStates(status.learners));
  renderNodes("workers", "Worker", status.workers, status.page.worker_states);
}

/** @param {string} token @param {string} tenant */
async function refreshPast(token, tenant) {
  const query = { range: getInput("range").value, tenant };
  if (JSON.stringify(query) === past.query && performance.now() - past.fetchedAt < PAST_INTERVAL_MS) return;
  const value = await fetchPast(token, query).catch(() => undefined);
  past = { value, query: JSON.stringify(query), fetchedAt: performance.now() };
}

/** @param {string} token @param {boolean} isScheduled is false for a poll whose rates would cover too short a time. */
async function refreshPage(token, isScheduled) {
  const query = contractView.getQuery();
  const newStatus = await fetchStatus(token, query);
  const selected = getSelectedRow(newStatus);
  const tenants = [...newStatus.contracts, ...(selected ? [selected] : [])].map((contract) => contract.tenant);
  const [activity] = await Promise.all([
    // Without a majority there is a stale status but no activity.
    fetchActivity(token, HISTORY_SECONDS, tenants).catch(() => undefined),
    refreshPast(token, selected?.tenant ?? ""),
  ]);
  if (JSON.stringify(query) !== JSON.stringify(contractView.getQuery())) return;
  status = newStatus;
  if (isScheduled) series.addPoll(status, activity, tenants);
  else series.setContractWindows(status, activity, tenants);
  const problems = [...status.problems];
  if (activity?.shards.length !== status.shards.length) {
    problems.push("The counts of at least one shard are missing, so the charts have a gap.");
  }
  getElement("content").hidden = false;
  getElement("content").classList.toggle("outdated", status.stale);
  renderHealth(
    status.stale ? "Stale" : problems.length ? "Degraded" : "Healthy",
    problems.length ? "red" : status.warnings.length ? "amber" : "green",
    problems,
    status.warnings,
  );
  renderPanels();
}

/** @param {boolean} isScheduled */
async function pollCluster(isScheduled) {
  const token = sessionStorage.getItem(TOKEN_KEY);
  getElement("sign-in").hidden = token !== null;
  if (token === null) return;
  try {
    await refreshPage(token, isScheduled);
  } catch (error) {
    const isSignedOut = error instanceof AuthenticationError;
    renderHealth(isSignedOut ? "Signed out" : "Unreachable", "red", [
      error instanceof Error ? error.message : String(error),
    ]);
    getElement("content").classList.add("outdated");
    if (isSignedOut) {
      sessionStorage.removeItem(TOKEN_KEY);
      getElement("content").hidden = true;
      getElement("sign-in").hidden = false;
    }
  }
}

/** Moves the token of a link out of the address bar. */
function storeLinkToken() {
  const token = new URLSearchParams(location.hash.slice(1)).get("token");
  if (token === null) return;
  sessionStorage.setItem(TOKEN_KEY, token);
  history.replaceState(null, "", location.pathname);
}

getElement("sign-in").addEventListener("submit", (event) => {
  event.preventDefault();
  sessionStorage.setItem(TOKEN_KEY, getInput("token").value.trim());
  getInput("token").value = "";
});
getElement("model").addEventListener("input", renderPanels);
getElement("range").addEventListener("input", requestPoll);
window.addEventListener("resize", renderPanels);
window.addEventListener("hashchange", storeLinkToken);
storeLinkToken();
for (let nextPollAt = 0; ;) {
  const isScheduled = performance.now() >= nextPollAt;
  if (isScheduled) nextPollAt = performance.now() + POLL_INTERVAL_MS;
  const wait = new Promise((resolve) => {
    endWait = () => resolve(undefined);
    setTimeout(resolve, Math.ceil(nextPollAt - performance.now()) + 1);
  });
  await Promise.all([pollCluster(isScheduled), wait]);
}
