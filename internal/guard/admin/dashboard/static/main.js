// Signs in, polls the admin API once a second, and renders the page.

import { AuthenticationError, fetchActivity, fetchStatus } from "./api.js";
import { renderClusterCharts, renderGuards, renderNodes, renderTiles } from "./cluster.js";
import { ContractView } from "./contracts.js";
import { createBadge, createHtml, formatTime, getElement, getInput } from "./dom.js";
import { HISTORY_SECONDS, History } from "./history.js";

/** @import {Status} from "./api.js" */

const POLL_INTERVAL_MS = 1000;
const TOKEN_KEY = "floorguard-token";

const series = new History();
const contractView = new ContractView(series);
/** @type {Status | undefined} */
let status;

/** @param {string} health @param {string} color @param {string[]} problems @param {string[]} warnings */
function renderHealth(health, color, problems, warnings = []) {
  getElement("health").replaceChildren(createBadge(health, color));
  for (const [id, messages] of Object.entries({ problems, warnings })) {
    getElement(id).replaceChildren(...messages.map((message) => createHtml("li", {}, message)));
  }
}

function renderPanels() {
  if (!status) return;
  getElement("source").textContent = `${formatTime(Date.parse(status.time) / 1000)} UTC, from ${status.reported_by}`;
  renderTiles(status, series);
  renderClusterCharts(status, series);
  contractView.render();
  renderGuards(status);
  renderNodes("gateways", "Gateway", status.gateways);
  renderNodes("learners", "Learner", status.learners);
  renderNodes("workers", "Worker", status.workers);
}

/** @param {string} token */
async function refreshPage(token) {
  const newStatus = await fetchStatus(token);
  contractView.contracts = newStatus.contracts;
  const tenants = contractView.listVisibleTenants();
  // Without a majority there is a stale status but no activity.
  const activity = await fetchActivity(token, HISTORY_SECONDS, tenants).catch(() => undefined);
  status = newStatus;
  series.addPoll(status, activity, tenants);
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

async function pollCluster() {
  const token = sessionStorage.getItem(TOKEN_KEY);
  getElement("sign-in").hidden = token !== null;
  if (token === null) return;
  try {
    await refreshPage(token);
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
window.addEventListener("resize", renderPanels);
window.addEventListener("hashchange", storeLinkToken);
storeLinkToken();
for (;;) {
  await Promise.all([pollCluster(), new Promise((resolve) => setTimeout(resolve, POLL_INTERVAL_MS))]);
}
