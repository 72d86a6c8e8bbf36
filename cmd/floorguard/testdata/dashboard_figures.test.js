// The dashboard's figures against the clients and `report`, in the cluster of TestDashboardFiguresEqualTheReport.
// The tests build on each other, and end within the minute that the dashboard shows.

import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { promisify } from "node:util";
import { chromium } from "playwright-core";
import { getVariable } from "./environment.js";

// The latest windows of `report` are always incomplete, and the dashboard omits them.
const COUNTING_SECONDS = 4;

const browser = await chromium.launch({ executablePath: getVariable("CHROMIUM"), args: ["--disable-quic"] });
const page = await browser.newPage({ viewport: { width: 500, height: 700 }, hasTouch: true });
page.setDefaultTimeout(20_000);
await page.goto(getVariable("LINK"));

/** @param {string} selector @param {string | RegExp} hasText */
function waitForText(selector, hasText) {
  return page.locator(selector, { hasText }).first().waitFor();
}

/** @param {string[]} commandArguments */
async function runCommand(...commandArguments) {
  const allArguments = [...commandArguments, "--cluster", getVariable("CLUSTER_FILE")];
  return (await promisify(execFile)(getVariable("FLOORGUARD"), allArguments)).stdout;
}

/** Sends count requests that take the backend the duration in prompt, and returns their statuses. @param {number} count @param {string} prompt */
function sendRequests(count, prompt) {
  const sendRequest = async () => {
    const response = await fetch(`${getVariable("GATEWAY_URL")}/v1/completions`, {
      method: "POST",
      headers: { Authorization: `Bearer ${getVariable("API_KEY")}` },
      body: JSON.stringify({ model: "sim", prompt }),
    });
    await response.text();
    return response.status;
  };
  return Promise.all(Array.from({ length: count }, sendRequest));
}

/** Reports whether `report` marks a window that its gateway has had time to count. @param {{window: number, incomplete: boolean}[]} rows */
function hasIncompleteWindow(rows) {
  return rows.some((row) => row.incomplete && row.window < Date.now() / 1000 - COUNTING_SECONDS);
}

/** Waits until the tiles and the contract's row show the totals of `report`, and returns those. @param {number} minAttemptCount */
async function waitForReportedTotals(minAttemptCount = 0) {
  let failure;
  for (const end = Date.now() + 15_000; Date.now() < end; await sleep(250)) {
    const [totals] = JSON.parse(await runCommand("report", "--tenant", "acme", "--json")).contracts;
    const expected = [totals.floor_missed, totals.conforming_missed].map(
      (count) => `${count}${hasIncompleteWindow(totals.windows) ? "?" : ""}`,
    );
    const tiles = await page.locator("#tiles .value").allTextContents();
    const cells = await page.locator("#contract-table tr", { hasText: "acme" }).locator("td").allTextContents();
    try {
      assert.ok(totals.offered + totals.unconfirmed >= minAttemptCount);
      assert.deepEqual([tiles.slice(1, 3), cells.slice(-2)], [expected, expected]);
      return totals;
    } catch (error) {
      failure = error;
    }
  }
  throw failure;
}

await waitForText("#health", "Healthy");
// A slow start marks the dashboard's minute, also if it preceded the contract and so has no row in `report`.
await page.locator("#tiles", { hasText: /Floor missed\s*0(?!\?)/ }).waitFor({ timeout: 90_000 });
const longRequests = sendRequests(4, "30s");

await test("late, failed and still open requests are counted", async () => {
  const statuses = await Promise.all([sendRequests(3, "3s"), sendRequests(2, "8s"), sendRequests(1, "fail")]);
  assert.deepEqual(statuses, [[200, 200, 200], [200, 200], [502]]);
  const totals = await waitForReportedTotals();
  assert.deepEqual(
    [totals.on_time, totals.late, totals.failed, totals.open, totals.conforming_missed],
    [3, 2, 1, 4, 7],
  );
  await waitForText("#health", "Degraded");
  await waitForText("#problems", "4 more are open past their deadline");
  await waitForText("#contract-latency-chart", /Maximum [89],\d{3}/);
  await assert.rejects(runCommand("status", "--check"), /acme\/sim/);
  await runCommand("status", "--check", "--ignore-contracts");
});

await test("floors that an outage missed are counted after it, and after a reload", async () => {
  const guards = getVariable("GUARD_PIDS").split(",").map(Number);
  const refusals = [];
  try {
    for (const pid of guards) process.kill(pid, "SIGSTOP");
    for (let second = 0; second < 8; second++) {
      refusals.push(sendRequests(5, "0s"));
      await sleep(1000);
    }
    assert.deepEqual(new Set((await Promise.all(refusals)).flat()), new Set([503]));
  } finally {
    for (const pid of guards) process.kill(pid, "SIGCONT");
  }
  await waitForReportedTotals(50);
  await page.reload();
  // The gateway may have sent attempts until its catalog was 1 s old, and cannot know whether the guards decided them.
  const totals = await waitForReportedTotals();
  assert.deepEqual(
    [totals.floor_missed + totals.floor_unknown, totals.offered + totals.unconfirmed, totals.floor_unknown],
    [40, 50, totals.unconfirmed],
  );
  assert.ok(totals.floor_missed >= 30);
  assert.ok(hasIncompleteWindow(totals.windows), "no gateway was ready during the outage");
});

await test("scrolling by touch selects no contract, and a tap does", async () => {
  const row = page.getByRole("button", { name: "other", exact: true });
  const locateRow = () =>
    page.evaluate(() => {
      const button = document.querySelector("button[title=other]");
      button?.scrollIntoView({ block: "center" });
      const { x = 0, y = 0 } = button?.getBoundingClientRect() ?? {};
      return { x: x + 5, y: y + 5, scrollY };
    });
  const { x, y, scrollY: startY } = await locateRow();
  const session = await page.context().newCDPSession(page);
  await session.send("Input.dispatchTouchEvent", { type: "touchStart", touchPoints: [{ x, y }] });
  for (let distance = 20; distance <= 200; distance += 20) {
    await session.send("Input.dispatchTouchEvent", { type: "touchMove", touchPoints: [{ x, y: y - distance }] });
  }
  await session.send("Input.dispatchTouchEvent", { type: "touchEnd", touchPoints: [] });
  await page.waitForFunction((previous) => scrollY > previous, startY);
  assert.equal(await page.locator("#contract-title").textContent(), "acme / sim");
  await row.tap();
  await waitForText("#contract-title", "other / sim");
});

await test("a new leader has the same figures", async () => {
  assert.deepEqual(await longRequests, [200, 200, 200, 200]);
  const before = await waitForReportedTotals();
  const leader = JSON.parse(await runCommand("status", "--json")).shards[0].leader;
  process.kill(Number(getVariable("GUARD_PIDS").split(",")[Number(leader.at(-1)) - 1]), "SIGTERM");
  await waitForText("#guards tr", new RegExp(`${leader}.*shard-0 down`));
  const after = await waitForReportedTotals();
  assert.deepEqual([after.late, after.open, after.floor_missed], [6, 0, before.floor_missed]);
  await waitForText("#events tr", /[1-9]\d in-floor requests were not admitted; most affected: acme/);
  await waitForText("#tiles", /Latency p99\s*(2[89]|3\d),\d{3} ms/);
});

await test("the chart keeps each window's deadline, and an idle contract has no current latency", async () => {
  await page.getByRole("button", { name: "acme", exact: true }).tap();
  await waitForText("#contract-latency-chart", "Mean – Maximum – Deadline 6,000");
  await runCommand("apply", "-f", getVariable("LONG_DEADLINE_FILE"));
  await waitForText("#contract-latency-chart", "Deadline 60,000");
  const path = await page.locator("#contract-latency-chart path.limit").getAttribute("d");
  assert.equal(new Set(path?.match(/ [\d.]+/g)).size, 2, `the y values of ${path}`);
});

await test("without a gateway the cluster is degraded, and its counts are not exact", async () => {
  process.kill(Number(getVariable("GATEWAY_PID")), "SIGKILL");
  await waitForText("#problems", "no gateway is live");
  const [totals] = JSON.parse(await runCommand("report", "--tenant", "acme", "--json")).contracts;
  await waitForText("#tiles", new RegExp(`Floor missed\\s*${totals.floor_missed}\\?`));
});

await browser.close();
