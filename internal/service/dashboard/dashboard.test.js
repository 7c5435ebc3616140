// Drives the dashboard in Chromium, against a real cluster and gateway.
import assert from "node:assert/strict";
import { afterEach, beforeEach, test } from "node:test";
import { launchBrowser, startNetwork } from "./testnetwork.js";

const MARKUP_REFERENCE = "<img src=x onerror=alert(1)>\u202e";
const UNSAFE_AMOUNT = String(2n ** 53n + 1n);

const network = await startNetwork("--fee", "80");
const payer = network.runCommand("key", "development", "--index", "0", "--out", "payer.json");
const payee = network.runCommand("key", "generate", "--out", "payee.json");
const payArguments = ["pay", "--dir", "net", "--key", "payer.json", "--to", payee, "--amount"];
network.runCommand(...payArguments, "1250", "--reference", MARKUP_REFERENCE);
assert.throws(() => network.runCommand(...payArguments, UNSAFE_AMOUNT), /insufficient funds/);

const browser = await launchBrowser();
const page = await browser.newPage();
/** @type {Error[]} */
const pageErrors = [];
page.on("pageerror", (error) => pageErrors.push(error));
const result = page.getByRole("region", { name: "Look-up result" });
const committeeRows = page.locator("#committees tbody tr");

beforeEach(() => page.goto(network.gatewayURL));
afterEach(async () => {
  await page.unrouteAll({ behavior: "wait" });
  assert.deepEqual(pageErrors, []);
});

/**
 * @param {string} query
 * @returns {Promise<void>}
 */
async function submitQuery(query) {
  await page.getByRole("searchbox").fill(query);
  await page.getByRole("button", { name: "Look up" }).click();
}

/**
 * Replaces some fields in each of the gateway's answers to method.
 * @param {string} method
 * @param {object} fields
 * @returns {Promise<void>}
 */
async function overrideResponse(method, fields) {
  await page.route(`**/${method}`, async (route) => {
    const response = await route.fetch();
    await route.fulfill({ body: JSON.stringify({ ...(await response.json()), ...("samples" in fields && { partial_samples: [] }), ...fields }) });
  });
}

test("shows committees, handover progress and reshuffles", async () => {
  await committeeRows.getByText(/\d of \d ready|no movers/).first().waitFor();
  assert.equal(await committeeRows.count(), 2);
  await committeeRows.first().getByText(/\d%/).nth(1).waitFor();
  for (const chart of ["#throughput", "#latency"]) await page.locator(`${chart} .reshuffle`).first().waitFor({ state: "attached" });
});

test("lists the worst committee first", async () => {
  const load = { transfers_per_second: 0, commit_p99_ms: 4200, queued_payments: 0, credit_backlog: "0", quorum_capacity: 1500 };
  const shard = { leader: 0, members: [0], incoming_count: 25, incoming_ready_count: 7 };
  await overrideResponse("GetNetworkStatus", {
    stale: false,
    problems: ["committee 1 is <b>stalled</b>"],
    shards: [shard, shard],
    health: [
      { ...load, committee: 1, condition: "stalled" },
      { ...load, committee: 0, condition: "healthy" },
    ],
  });
  await page.getByText("committee 1 is <b>stalled</b>").waitFor();
  assert.match(await committeeRows.first().innerText(), /^1\s+stalled\s+0\s+unknown.*1\.5 MB\/s\s+7 of 25 ready/s);
  assert.match(await committeeRows.last().innerText(), /^0\s+healthy\s+0\s+4\.2 s/);
});

test("shows a reference as text in an account and in a transfer", async () => {
  await submitQuery(` ${payee.toUpperCase()} `);
  await result.getByRole("cell", { name: "+1,250" }).waitFor();
  assert.equal(await result.locator(".reference").innerText(), "<img src=x onerror=alert(1)>\\u{202e}");
  await result.getByRole("link").last().click();
  await result.getByRole("heading", { name: "Transfer" }).waitFor();
  assert.equal(await result.locator(".reference").innerText(), "<img src=x onerror=alert(1)>\\u{202e}");
  assert.equal(await result.locator("img").count(), 0);
});

test("rounded amount: shows 2^53 + 1 exactly", async () => {
  await submitQuery(payer);
  await result.getByRole("row", { name: "rejected" }).getByRole("link").last().click();
  await result.getByRole("heading", { name: "Transfer" }).waitFor();
  assert.equal(await result.getByRole("cell").last().innerText(), "9,007,199,254,740,993");
});

test("looks up a validator, and explains each query without a result", async () => {
  const expectedTexts = {
    3: /Validator 3/,
    99: /validator 99 is not registered/,
    sal1qqq: /invalid address/,
    ["ab".repeat(16)]: /No final transfer was found/,
    "<script>": /expected a validator number/,
  };
  for (const [query, expected] of Object.entries(expectedTexts)) {
    await submitQuery(query);
    await result.getByText("Searching").waitFor({ state: "hidden" });
    assert.match(await result.innerText(), expected);
  }
});

test("shows amounts on a phone, fees, and the reason for a rejection", async (context) => {
  await page.setViewportSize({ width: 360, height: 700 });
  context.after(() => page.setViewportSize({ width: 1280, height: 720 }));
  await submitQuery(payer);
  await result.getByRole("row", { name: /-1,250.* 80 / }).waitFor();
  await result.getByRole("row", { name: /rejected insufficient funds/ }).waitFor();
  const rightEdges = await result.locator("td").evaluateAll((cells) => cells.map((cell) => cell.getBoundingClientRect().right));
  assert(Math.max(...rightEdges) <= 360, `cells end at ${rightEdges.join()}`);
});

test("explains a validator's score, and shows its rewards under its address", async () => {
  await submitQuery("3");
  await result.getByText("only a proof of misbehavior can lower it").waitFor();
  await result.getByText(/\d+ votes on \d+ sample blocks, \d+ terms completed, \d+ failed/).waitFor();
  await result.getByRole("link", { name: "sal1" }).click();
  await result.getByRole("row", { name: "reward" }).first().waitFor();
  assert.match(await result.innerText(), /Validator 3/);
});

test("keeps a look-up current", async () => {
  const address = network.runCommand("key", "generate", "--out", "later.json");
  await submitQuery(address);
  await result.getByText("nothing received yet").waitFor();
  network.runCommand("pay", "--dir", "net", "--key", "payer.json", "--to", address, "--amount", "77");
  await result.getByRole("cell", { name: "+77" }).waitFor();
  await result.getByText("nothing received yet").waitFor({ state: "hidden" });
});

test("marks a balance that is older than one that it has shown, or that a lagging gateway returns", async () => {
  await submitQuery(payee);
  await result.getByRole("definition").getByText("1,250").waitFor();
  await overrideResponse("GetGatewayStatus", { lag_ms: "60000" });
  await result.getByRole("definition").getByText("may be outdated").waitFor();
  await overrideResponse("GetBalance", { balance: "999", root_height: "1" });
  await result.getByText("the answer is of root height 1,").waitFor();
  assert.match(await result.innerText(), /Balance\s+unknown/);
});

test("a slow look-up does not overwrite a later balance", async () => {
  const address = network.runCommand("key", "generate", "--out", "slow.json");
  const payAddress = () => network.runCommand("pay", "--dir", "net", "--key", "payer.json", "--to", address, "--amount", "100");
  const balance = result.locator("dl div", { hasText: "Balance" }).locator("dd");
  payAddress();
  /** @type {Promise<import("playwright-core").Route>} */
  const heldRoute = new Promise((resolve) => void page.route("**/GetHistory", resolve, { times: 1 }));
  await Promise.all([page.waitForResponse("**/GetBalance"), submitQuery(address)]);
  payAddress();
  await page.waitForTimeout(5000); // A periodic refresh is due after 3 s.
  await page.evaluate(() => {
    const lookup = /** @type {HTMLElement} */ (document.getElementById("lookup"));
    const recordBalance = () => (document.body.dataset.balances = `${document.body.dataset.balances ?? ""} ${/Balance\s+(\d+)/.exec(lookup.innerText)?.[1] ?? ""}`);
    recordBalance();
    new MutationObserver(recordBalance).observe(lookup, { childList: true, subtree: true, characterData: true });
  });
  await (await heldRoute).continue();
  await page.waitForResponse("**/GetBalance");
  await balance.getByText("200").waitFor();
  assert.doesNotMatch(String(await page.locator("body").getAttribute("data-balances")), /200.*100/);
});

test("keeps the focus and a click in progress while a table changes", async () => {
  const shards = [3, 4].map((leader) => ({ leader, members: [leader], incoming_count: 0, incoming_ready_count: 0 }));
  const showCommittees = async (/** @type {number[]} */ order, /** @type {number} */ rate) => {
    const health = order.map((committee) => ({ committee, condition: "healthy", transfers_per_second: rate, commit_p99_ms: 1, queued_payments: 0, credit_backlog: "0", quorum_capacity: 1 }));
    await overrideResponse("GetNetworkStatus", { stale: false, problems: [], repairs: [], shards, health });
    await committeeRows.first().getByText(String(rate)).waitFor();
  };
  const link = committeeRows.getByRole("link", { name: "4" });
  await showCommittees([0, 1], 701);
  await link.focus();
  await showCommittees([1, 0], 702);
  assert(await link.evaluate((element) => element === document.activeElement));
  await link.hover();
  await page.mouse.down();
  await showCommittees([1, 0], 703);
  await page.mouse.up();
  await result.getByRole("heading", { name: "Validator 4" }).waitFor();
});

test("keeps its charts when the gateway restarts", async () => {
  const createSamples = (/** @type {number[]} */ offsets) => offsets.map((offset) => ({ start_ms: String(1e12 + offset), transfers_per_second: 7, commit_p99_ms: 300, epoch: "0" }));
  const points = page.locator("#throughput .sample");
  await overrideResponse("GetGatewayStatus", { samples: createSamples([0, 3000, 6000]), time_ms: String(1e12 + 9000), disk_bytes: "1" });
  await page.locator("#summary").getByText(/^1 B/).waitFor();
  await overrideResponse("GetGatewayStatus", { samples: [], time_ms: String(1e12 + 20_000), disk_bytes: "2" });
  await page.locator("#summary").getByText(/^2 B/).waitFor();
  assert.equal(await points.count(), 3);
  await overrideResponse("GetGatewayStatus", { samples: createSamples([30_000]), time_ms: String(1e12 + 33_000) });
  await points.nth(3).waitFor({ state: "attached" });
});

test("shows an account's holds", async () => {
  const address = network.runCommand("key", "development", "--index", "1", "--out", "holder.json");
  const hold = network.runCommand("hold", "open", "--dir", "net", "--key", "holder.json", "--to", payer, "--amount", "5000", "--duration", "1h");
  network.runCommand("hold", "capture", hold, "--dir", "net", "--key", "payer.json", "--amount", "300");
  await submitQuery(address);
  await result.getByRole("row", { name: /-300.*capture of a hold/ }).waitFor();
  await result.getByRole("row", { name: /committed open of a hold/ }).waitFor();
  await result.getByRole("definition").getByText("5,260").waitFor();

  network.runCommand("hold", "void", hold, "--dir", "net", "--key", "payer.json");
  for (const kind of ["void", "open"]) {
    await submitQuery(address);
    const row = result.getByRole("row", { name: new RegExp(`hold of 5,000.*${kind} of a hold`) });
    assert.equal(await row.locator('[data-heading="Payee"] a').getAttribute("title"), payer);
    await row.getByRole("link").last().click();
    await result.getByRole("heading", { name: "Transfer" }).waitFor();
    assert.equal(await result.getByRole("row", { name: "hold of 5,000" }).getByRole("link").getAttribute("title"), payer);
  }
});

test("says that a gateway with chosen accounts lacks the transfers of others", async () => {
  const url = await network.startGateway("--data", "chosen", "--account", payee);
  await page.goto(`${url}/#query=${"ab".repeat(16)}`);
  await result.getByText("This gateway keeps only chosen accounts").waitFor();
  assert.doesNotMatch(await result.innerText(), /No final transfer/);
});

test("shows the rate and the latency of one payment in 2 s", async (context) => {
  const timer = setInterval(() => network.runCommand("pay", "--dir", "net", "--key", "payer.json", "--to", payer, "--amount", "1"), 2000);
  context.after(() => clearInterval(timer));
  await page.waitForFunction(() => /^Transfers\/s\s+0\.[37]\s+Commit p99\s+[1-9]/.test(String(document.getElementById("summary")?.innerText)));
  await page.locator("#latency .sample title", { hasText: /: [1-9]/ }).first().waitFor({ state: "attached" });
});

test("does not call a committee with transfers idle before its report", async () => {
  const samples = [0, 3000].map((offset) => ({ start_ms: String(1e12 + offset), transfers_per_second: 0, transfer_count: 1, commit_p99_ms: 0, epoch: "0" }));
  await overrideResponse("GetGatewayStatus", { samples, lag_ms: "100", time_ms: String(1e12 + 7000) });
  await page.locator("#summary").getByText("no report yet").waitFor();
  assert.match(await page.locator("#summary").innerText(), /^Transfers\/s\s+0\.3\s/);
  assert.equal(await page.locator("#latency .sample").count(), 0);
});

test("marks each epoch while a committee is stalled", async () => {
  const samples = [0, 1, 2, 3].map((index) => ({ start_ms: String(1e12 + 3000 * index), transfers_per_second: 70, commit_p99_ms: 300, epoch: String(index) }));
  const partialSamples = samples.slice(1).map((sample) => ({ ...sample, missing_committee_count: 1 }));
  await overrideResponse("GetGatewayStatus", { samples: samples.slice(0, 1), partial_samples: partialSamples, lag_ms: "15000", time_ms: String(1e12 + 17_000) });
  await page.locator("#summary").getByText("70 without 1 committee").waitFor();
  for (const chart of ["#throughput", "#latency"]) assert.equal(await page.locator(`${chart} .reshuffle`).count(), 3);
});

test("shows no old sample as the current load", async () => {
  const samples = [0, 3000].map((offset) => ({ start_ms: String(1e12 + offset), transfers_per_second: 777, commit_p99_ms: 300, epoch: "0" }));
  const rate = page.locator("#summary div", { hasText: "Transfers/s" }).locator("dd");
  await overrideResponse("GetGatewayStatus", { samples, lag_ms: "100", time_ms: String(1e12 + 7000) });
  await rate.getByText("777").waitFor();
  await overrideResponse("GetGatewayStatus", { samples, lag_ms: "100", time_ms: String(1e12 + 60_000) });
  await rate.getByText("unknown").waitFor();
});

test("feed gap: warns that a history beyond retention is incomplete", async () => {
  const url = await network.startGateway("--data", "short", "--retention", "1ms");
  await page.goto(`${url}/#query=${payee}`);
  assert.match(await result.getByText("may be incomplete").first().innerText(), /pruned: the gateway lacks heights 1 to/);
});

test("marks the figures as outdated while the gateway is unreachable", async () => {
  await committeeRows.first().waitFor();
  await page.route("**/GetGatewayStatus", (route) => route.abort());
  await page.getByText("not current: the gateway is unreachable").waitFor();
  await page.route("**/GetGatewayStatus", (route) => route.fulfill({ status: 502, body: "<h1>Bad Gateway</h1>" }));
  await page.getByText("not current: the answer has HTTP status 502").waitFor();
  assert.equal(await committeeRows.count(), 2);
  assert.equal(await page.locator(".healthy").count(), 0);
  await page.unrouteAll();
  await page.getByText("not current").waitFor({ state: "hidden" });
});

test("shows stored history after every validator has stopped", async () => {
  network.runCommand("cluster", "down", "--dir", "net");
  await submitQuery(payee);
  await result.getByRole("cell", { name: "+1,250" }).waitFor();
  assert.match(await result.innerText(), /Balance\s+unknown/);
});
