// Stops real validators, and reads the dashboard. SALVORA_CLUSTER_FLAGS selects another cluster for a measurement.
import assert from "node:assert/strict";
import { test } from "node:test";
import { launchBrowser, startNetwork } from "./testnetwork.js";

const flags = process.env.SALVORA_CLUSTER_FLAGS ?? "--validators 12 --committees 3 --root-size 12";
const network = await startNetwork("--epoch", "30m", ...flags.split(" "));
const validators = network.listValidators();
const page = await (await launchBrowser()).newPage({ viewport: { width: 390, height: 700 } });
await page.goto(network.gatewayURL);
const healthyCount = page.locator("#summary div", { hasText: "Healthy committees" }).locator("dd");

/**
 * Sends signal to each of stopped, and waits for a notice that is visible at the end of the page.
 * @param {import("node:test").TestContext} context
 * @param {typeof validators} stopped
 * @param {"SIGSTOP" | "SIGKILL"} signal
 * @param {string} expectedText
 */
async function awaitStallNotice(context, stopped, signal, expectedText) {
  await healthyCount.getByText(/^(\d+) of \1$/).waitFor({ timeout: 120_000 });
  await page.locator("footer").scrollIntoViewIfNeeded();
  const startTime = performance.now();
  for (const { pid } of stopped) process.kill(pid, signal);
  if (signal === "SIGSTOP") context.after(() => stopped.forEach(({ pid }) => process.kill(pid, "SIGCONT")));
  await page.waitForFunction((text) => document.getElementById("notices")?.textContent.includes(text), expectedText);
  context.diagnostic(`${signal}: "${expectedText}" after ${Math.round(performance.now() - startTime)} ms`);
  assert(Number((await page.locator("#notices").boundingBox())?.y) >= 0, "the notice is scrolled out of view");
}

test("names a committee whose members are paused", async (context) => {
  await awaitStallNotice(context, validators.filter(({ committee }) => committee === 1).slice(1), "SIGSTOP", "committee 1 is stalled");
  await page.locator("#committees tbody tr:first-child", { hasText: /^1\s*stalled/ }).waitFor();
  await page.locator("#summary div", { hasText: "Transfers/s" }).getByText("0 without 1 committee").waitFor();
});

for (const signal of /** @type {const} */ (["SIGSTOP", "SIGKILL"])) {
  test(`calls nothing healthy after ${signal} has halted the root`, async (context) => {
    const members = validators.filter(({ root_member }) => root_member);
    await awaitStallNotice(context, members.slice(members.length / 2), signal, "the root chain is stalled");
    await healthyCount.getByText("unknown").waitFor();
    assert.match(await page.locator("#summary").innerText(), /^Transfers\/s\s+unknown/);
    assert.equal(await page.locator(".healthy").count(), 0);
  });
}
