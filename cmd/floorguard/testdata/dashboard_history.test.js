// The dashboard's history against the clients and `report`, in the cluster of TestDashboardHistoryEqualsTheReport.
// The tests build on each other.

import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { promisify } from "node:util";
import { chromium } from "playwright-core";
import { getVariable } from "./environment.js";

/** @typedef {{window: number, assured: number, refused: number, shed: number, floor_missed: number, floor_unknown: number}} ReportRow */

const STEP_SECONDS = 30;
const BATCH_SIZE = 5;
const BATCH_INTERVAL_MS = 250;
const link = new URL(getVariable("LINK"));
const browser = await chromium.launch({ executablePath: getVariable("CHROMIUM"), args: ["--disable-quic"] });
const [page, viewerPage] = [await browser.newPage({ viewport: { width: 1280, height: 900 } }), await browser.newPage()];
for (const each of [page, viewerPage]) each.setDefaultTimeout(40_000);
await page.goto(link.href);
await viewerPage.goto(`${link.origin}/#token=${getVariable("READ_ONLY_TOKEN")}`);

/** @param {string} selector @param {string | RegExp} hasText */
function waitForText(selector, hasText) {
  return page.locator(selector, { hasText }).first().waitFor();
}

/** Repeats check until it throws nothing. @param {() => Promise<void>} check */
async function waitUntilPassing(check) {
  for (const end = Date.now() + 40_000; ; await sleep(500)) {
    try {
      return await check();
    } catch (error) {
      if (Date.now() > end) throw error;
    }
  }
}

/** @param {string} tenant @returns {Promise<ReportRow[]>} */
async function readReport(tenant) {
  const commandArguments = ["report", "--tenant", tenant, "--json", "--cluster", getVariable("CLUSTER_FILE")];
  const { stdout } = await promisify(execFile)(getVariable("FLOORGUARD"), commandArguments);
  return JSON.parse(stdout).contracts[0].windows;
}

/** @param {ReportRow[]} rows @param {keyof ReportRow} field */
function sumRows(rows, field) {
  return rows.reduce((sum, row) => sum + row[field], 0);
}

/** @param {RegExp} pattern @returns {Promise<string[][]>} the cells of the matching events, the oldest first. */
async function listEvents(pattern) {
  const rows = await page
    .locator("#events tbody tr")
    .evaluateAll((elements) => elements.map((row) => [...row.children].map((cell) => cell.textContent ?? "")));
  return rows.filter(([, , text = ""]) => pattern.test(text)).reverse();
}

/** @param {string} variable lists process IDs. @param {() => Promise<unknown>} run is called while they are stopped. */
async function pauseProcesses(variable, run) {
  const pids = getVariable(variable).split(",").map(Number);
  try {
    for (const pid of pids) process.kill(pid, "SIGSTOP");
    await run();
  } finally {
    for (const pid of pids) process.kill(pid, "SIGCONT");
  }
}

let refusalCount = 0;
/** @param {string} keyVariable */
async function sendRequest(keyVariable) {
  const response = await fetch(`${getVariable("GATEWAY_URL")}/v1/completions`, {
    method: "POST",
    headers: { Authorization: `Bearer ${getVariable(keyVariable)}` },
    body: JSON.stringify({ model: "sim", prompt: "a", max_tokens: 1 }),
  });
  await response.text();
  if (keyVariable === "API_KEY" && response.status === 503) refusalCount++;
}

await waitForText("#health", "Healthy");
/** @type {Promise<void>[]} */
const requests = [];
const load = setInterval(() => {
  requests.push(
    sendRequest("TOKEN_FLOOR_API_KEY"),
    ...Array.from({ length: BATCH_SIZE }, () => sendRequest("API_KEY")),
  );
}, BATCH_INTERVAL_MS);

await test("a loss of all workers is a change, and a shortfall that lasts", async () => {
  await pauseProcesses("WORKER_PIDS", async () => {
    await waitForText("#tiles", "Shortfall");
    await sleep(3000);
  });
  await waitForText("#events tr", "gained live workers");
  assert.equal((await listEvents(/lost live workers/))[0]?.[1], "");
});

await test("an outage of the majority, across the end of an interval, shows while it lasts", async () => {
  await sleep((STEP_SECONDS * 1000 - ((Date.now() + 4000) % (STEP_SECONDS * 1000))) % (STEP_SECONDS * 1000));
  await pauseProcesses("MAJORITY_PIDS", async () => {
    const minimumOutage = sleep(8000);
    await waitForText("#events tr", /:\d\d([3-9]|\d\d) sguard-\d has no contact with a majority/);
    const message = viewerPage.locator("#problems", { hasText: "cannot check the admin token" });
    assert.match((await message.textContent()) ?? "", /^this guard cannot check .* needs --data-dir$/);
    await minimumOutage;
  });
  await sleep(2000);
});
clearInterval(load);
await Promise.all(requests);

await test("the events have the first and last window and the count of each run of misses in the report", async () => {
  await waitUntilPassing(async () => {
    const rows = [...(await readReport("acme")), ...(await readReport("tokens"))];
    rows.sort((a, b) => a.window - b.window);
    for (const [field, pattern] of /** @type {const} */ ([
      ["floor_missed", /not admitted/],
      ["floor_unknown", /may have been in-floor/],
    ])) {
      /** @type {{first: number, last: number, count: number}[]} */
      const runs = [];
      for (const { window, [field]: count } of rows.filter((row) => row[field] > 0)) {
        const run = runs.at(-1);
        if (run && window - run.last <= 3) Object.assign(run, { last: window, count: run.count + count });
        else runs.push({ first: window, last: window, count });
      }
      assert.ok(runs.length > 0);
      assert.deepEqual(
        (await listEvents(pattern)).map(([start, duration, text]) => [
          start?.slice(-8),
          duration,
          text?.match(/\d+/)?.[0],
        ]),
        runs.map(({ first, last, count }) => [
          new Date(first * 1000).toISOString().slice(11, 19),
          `${last - first + 1} s`,
          String(count),
        ]),
      );
    }
  });
  assert.match((await listEvents(/not admitted/)).at(-1)?.[2] ?? "", /^at least .*: acme/);
  assert.match((await listEvents(/may have been in-floor/)).at(-1)?.[2] ?? "", /tokens/);
});

await test("each interval of a tenant has the counts of the report's windows", async () => {
  const headers = { Authorization: `Bearer ${getVariable("READ_ONLY_TOKEN")}` };
  await waitUntilPassing(async () => {
    const rows = await readReport("acme");
    assert.ok(refusalCount >= 100 && sumRows(rows, "refused") + sumRows(rows, "shed") >= 100);
    const response = await fetch(`${link.origin}/v1/history?range=1h&tenant=acme`, { headers });
    const { intervals } = (await response.json()).shards[0];
    assert.ok(
      intervals.at(-1).start + intervals.at(-1).seconds >
        Math.max(...rows.map((row) => (row.assured ? row.window : 0))),
    );
    for (const { start, tenant } of intervals) {
      const selected = rows.filter(({ window }) => start <= window && window < start + STEP_SECONDS);
      for (const field of /** @type {const} */ (["assured", "floor_missed", "floor_unknown"])) {
        assert.equal(tenant[field], sumRows(selected, field), `${field} of the interval at ${start}`);
      }
    }
  });
});

await test("the live chart has no more refusals in a second than the clients can have got", async () => {
  const path = await page.locator("#traffic-chart path.amber").getAttribute("d");
  const top = Math.min(...[...(path ?? "").matchAll(/ ([\d.]+)/g)].map(([, y]) => Number(y)));
  const gridLines = await page
    .locator("#traffic-chart line")
    .evaluateAll((lines) =>
      lines.map((line) => ({ y: Number(line.getAttribute("y1")), rate: Number(line.nextSibling?.textContent) })),
    );
  const [zero, next] = gridLines;
  assert.ok(zero && next);
  const maxRate = (next.rate * (zero.y - top)) / (zero.y - next.y);
  assert.ok(maxRate >= 10 && maxRate <= 100, `${maxRate} refusals/s under a load of 24`);
});

await test("a search replaces the selected tenant", async () => {
  await page.getByRole("button", { name: "acme", exact: true }).click();
  await waitForText("#contract-title", "acme / sim");
  await page.getByLabel("Filter contracts").fill("tokens");
  await waitForText("#contract-title", "tokens / sim");
});

await browser.close();
