// The dashboard in Chromium, against the cluster of TestDashboardInChromium. The tests build on each other.

import assert from "node:assert/strict";
import { test } from "node:test";
import { chromium } from "playwright-core";
import { getVariable } from "./environment.js";

const link = new URL(getVariable("LINK"));
const markupName = getVariable("MARKUP_NAME");
const browser = await chromium.launch({ executablePath: getVariable("CHROMIUM"), args: ["--disable-quic"] });
const page = await browser.newPage({ viewport: { width: 1440, height: 1000 } });
page.setDefaultTimeout(60_000);

/** @type {string[]} */
const violations = [];
page.on("pageerror", (error) => violations.push(error.message));
page.on("request", (request) => request.url().startsWith(link.origin) || violations.push(request.url()));
page.on("console", (message) => /Content Security Policy/.test(message.text()) && violations.push(message.text()));

/** @param {string} selector @param {string | RegExp} hasText */
function waitForText(selector, hasText) {
  return page.locator(selector, { hasText }).first().waitFor();
}

/** A poll can reorder or shift the rows during a click, so it has three attempts. @param {string} name */
async function selectContract(name) {
  for (let attempt = 1; ; attempt++) {
    await page.getByRole("button", { name, exact: true }).click();
    try {
      return await page.locator("#contract-title", { hasText: `${name} / sim` }).waitFor({ timeout: 20_000 });
    } catch (error) {
      if (attempt === 3) throw error;
    }
  }
}

await test("a wrong token shows no data, and a read-only one signs in", async () => {
  await page.goto(link.origin);
  await page.getByLabel("Admin token").fill("fga_wrong");
  await page.keyboard.press("Enter");
  await waitForText("#problems", "unknown or revoked");
  assert.ok(await page.locator("#content").isHidden());
  await page.getByLabel("Admin token").fill(getVariable("READ_ONLY_TOKEN"));
  await page.keyboard.press("Enter");
  await waitForText("#health", "Healthy");
});

await test("a link whose token is no valid header value shows the sign-in form", async () => {
  await page.goto(`${link.origin}/#token=fga_%E2%80%A6`);
  await waitForText("#health", "Signed out");
  assert.ok(await page.getByLabel("Admin token").isVisible());
});

await test("the link from dev signs in, and its token leaves the address bar", async () => {
  await page.evaluate(() => sessionStorage.clear());
  await page.goto("about:blank");
  await page.goto(link.href);
  await waitForText("#tiles", "4,001 tenants");
  assert.equal(page.url(), `${link.origin}/`);
});

await test("the charts show the load of both shards", async () => {
  await waitForText("#traffic-chart", /Assured 1\d\d /);
  await waitForText("#latency-chart", /p99 [1-9]/);
  await waitForText("#override-chart", /wrong_class [1-9]/);
  await waitForText("#capacity-chart", /Live 6,000 Floors 4,498 Headroom 1,502 Shortfall 0/);
  for (const [name, floor] of /** @type {const} */ ([
    [markupName, 300],
    ["tenant-1", 200],
  ])) {
    await selectContract(name);
    await waitForText("#contract-traffic-chart", new RegExp(`Offered [1-9]\\d+ Admitted [1-9]\\d+ .* Floor ${floor}`));
    await waitForText("#contract-latency-chart", /Mean [1-9]/);
  }
});

await test("a tenant's name stays text", async () => {
  await page.getByLabel("Filter contracts").fill("<img");
  await waitForText("#page", "1–1 of 1");
  assert.deepEqual(await page.locator("#contract-table button").allTextContents(), [markupName]);
  assert.equal(await page.locator("#content img").count(), 0);
});

await test("4,000 contracts are paged, ordered and filtered", async () => {
  await page.getByLabel("Filter contracts").fill("");
  await page.getByLabel("Order of contracts").selectOption("name");
  await waitForText("#page", "1–10 of 4,000");
  await page.getByLabel("Next page").click();
  await waitForText("#page", "11–20 of 4,000");
  assert.equal(await page.locator("#contract-table button").first().textContent(), "tenant-10");
  assert.ok((await page.locator("*").count()) < 1000);
  await page.getByLabel("Filter contracts").fill("TENANT-3999");
  await waitForText("#page", "1–1 of 1");
});

await test("a best-effort tenant is found, with its requests of the last hour and day", async () => {
  await page.getByLabel("Filter contracts").fill("hobby");
  await page.getByRole("button", { name: "hobby", exact: true }).click();
  await waitForText("#contract-title", "hobby / best-effort");
  for (const range of ["Last 24 hours", "Last hour"]) {
    await page.getByLabel("Time range").selectOption(range);
    await waitForText(".range-label", range.toLowerCase());
    await waitForText("#past-tenant-chart", /Assured 0 Best-effort [1-9]/);
    await waitForText("#past-traffic-chart", /Assured [1-9]/);
    await waitForText("#past-latency-chart", /p99 [1-9]/);
  }
});

await test("a poll keeps the focus and the selected text, and is small", async () => {
  await page.getByLabel("Filter contracts").fill("");
  await waitForText("#page", "1–10 of 4,000");
  const button = page.getByRole("button", { name: "tenant-1", exact: true });
  await button.focus();
  await page
    .locator("#guards td")
    .first()
    .evaluate((cell) => getSelection()?.selectAllChildren(cell));
  for (const path of ["status", "activity", "history", "status", "activity"]) {
    const response = await page.waitForResponse(new RegExp(`/v1/${path}`));
    assert.ok((await response.body()).length < 50_000, path);
  }
  assert.deepEqual(await page.evaluate(() => [document.activeElement?.textContent, String(getSelection())]), [
    "tenant-1",
    "guard-1",
  ]);
});

await test("the alarm columns stay in view beside a long name", async () => {
  await page.setViewportSize({ width: 700, height: 1000 });
  await waitForText("#contract-table button", markupName);
  const box = await page.locator("#contract-table th", { hasText: "Late" }).boundingBox();
  assert.ok(box && box.x + box.width <= 700);
  await page.setViewportSize({ width: 1440, height: 1000 });
});

await test("a dead worker shows as a shortfall", async () => {
  process.kill(Number(getVariable("WORKER_PID")), "SIGKILL");
  await waitForText("#tiles", /Shortfall\s*1,498\/s/);
  await waitForText("#workers tr", /worker-1.*no heartbeats/);
});

await test("a dead learner and a silent gateway show as warnings", async () => {
  assert.ok(await page.locator("#warnings").isHidden());
  process.kill(Number(getVariable("LEARNER_PID")), "SIGKILL");
  await waitForText("#warnings", /learner .* is down/);
  await waitForText("#tiles", /Learner\s*Fallback\s*no learner is connected/);
  await waitForText("#events tr", /learner ".*" is down/);
  const gatewayPid = Number(getVariable("GATEWAY_PID"));
  process.kill(gatewayPid, "SIGSTOP");
  try {
    await waitForText("#warnings", /gateway-1; .*floorguard gateway retire/);
    await waitForText("#tiles", /Floor missed\s*[\d,]+\?/);
    await waitForText("#events tr", 'gateway "gateway-1" sends no counts');
  } finally {
    process.kill(gatewayPid, "SIGCONT");
  }
  await page.locator("#warnings li", { hasText: "gateway-1" }).waitFor({ state: "detached" });
});

await test("the page outlives a guard, and shows a lost majority as unknown load", async () => {
  process.kill(Number(getVariable("GUARD_1_PID")), "SIGKILL");
  await waitForText("#guards tr", /guard-1.*control down/);
  await page.reload();
  for (const text of [
    'guard "guard-1" is down',
    'gateway "gateway-1" sends no counts',
    'model "sim" has a shortfall',
  ]) {
    await waitForText("#events tr", text);
  }
  await waitForText("#recent", /\d problems in the last \d+ (s|min)/);
  process.kill(Number(getVariable("GUARD_2_PID")), "SIGKILL");
  await waitForText("#health", "Stale");
  await waitForText("#traffic-chart", "Assured –");
});

await test("the page had no error and made no request to another origin", () => assert.deepEqual(violations, []));
await browser.close();
