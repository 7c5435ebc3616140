// Puts one faulty proxy before the Go client, the TypeScript client and the commands. Each pays its own payee 1 at a time.
import assert from "node:assert/strict";
import { execFile, execFileSync, spawn } from "node:child_process";
import { randomBytes } from "node:crypto";
import { readFileSync } from "node:fs";
import { join } from "node:path";
import { createInterface } from "node:readline";
import { after, test } from "node:test";
import { setTimeout } from "node:timers/promises";
import { promisify } from "node:util";

import { Client, SigningKey, watchPayments } from "salvora";

import { startNetwork } from "../../../internal/service/dashboard/testnetwork.js";
import { FaultyProxy } from "./faultyproxy.js";

/** @typedef {{ id: string, tokens: string[], balance: string, events: { id: string }[] }} Output */

/**
 * @typedef {object} Driver
 * @property {() => Promise<string>} sendPayment Returns the id of a committed transfer.
 * @property {(timeoutMs: number) => Promise<number>} getBalance
 * @property {(timeoutMs: number) => Promise<string[]>} [getHistory] Newest first.
 * @property {() => Promise<string[]>} getFeed Returns the ids so far, and throws if the feed has ended.
 */

const PAYMENT_COUNT = 8;
const TIMEOUT_MS = 120_000;
/** Exceeds the 10 s for which a root block counts as the present. */
const FREEZE_MS = 11_000;

const { directory, gatewayURL, runCommand, listValidators } = await startNetwork("--root-size", "8");
const proxy = new FaultyProxy(gatewayURL);
const url = await proxy.startServer();
const shutdown = new AbortController();
after(() => {
  shutdown.abort();
  proxy.stopServer();
});
const parseJSON = (/** @type {string} */ text) => /** @type {unknown} */ (JSON.parse(text));
const checkpoint = /** @type {import("salvora").Checkpoint} */ (parseJSON(runCommand("checkpoint", "--dir", "net")));
const createAddress = () => new SigningKey(randomBytes(32)).address;
const processOptions = { cwd: directory, env: { ...process.env, HOME: directory, XDG_CONFIG_HOME: "" } };
execFileSync("go", ["build", "-o", directory, "github.com/salvora/salvora/sdk/typescript/test/goclient"]);

const networkFlags = ["--genesis", "net/genesis.json", "--url", url, "--json"];

/**
 * Runs a command of salvora through the proxy.
 * @param {number} timeoutMs
 * @param {string[]} command
 */
async function runRemote(timeoutMs, ...command) {
  const options = { ...processOptions, signal: shutdown.signal };
  const { stdout } = await promisify(execFile)(join(directory, "salvora"), [...command, ...networkFlags, "--timeout", `${timeoutMs}ms`], options);
  return /** @type {Output} */ (parseJSON(stdout));
}

/**
 * @param {string} name Of a program in directory.
 * @param {string[]} programArguments
 */
function startProgram(name, ...programArguments) {
  const child = spawn(join(directory, name), programArguments, processOptions);
  shutdown.signal.addEventListener("abort", () => child.kill("SIGKILL"));
  return child;
}

/**
 * @param {number} index Of the paying account.
 * @returns {Driver}
 */
function startGoDriver(index) {
  const child = startProgram("goclient", "net/genesis.json", url, String(index), createAddress());
  const lines = createInterface(child.stdout)[Symbol.asyncIterator]();
  const callMethod = async (/** @type {string} */ method, timeoutMs = TIMEOUT_MS) => {
    child.stdin.write(`${method} ${timeoutMs}\n`);
    const { value, error } = /** @type {{ value: never, error?: string }} */ (parseJSON(String((await lines.next()).value)));
    if (error) throw new Error(error);
    return value;
  };
  return {
    sendPayment: () => callMethod("pay"),
    getBalance: (timeoutMs) => callMethod("balance", timeoutMs),
    getHistory: (timeoutMs) => callMethod("history", timeoutMs),
    getFeed: () => callMethod("feed"),
  };
}

/**
 * @param {AsyncIterable<string[]>} pages
 * @returns {Driver["getFeed"]}
 */
function collectFeed(pages) {
  /** @type {string[]} */
  const ids = [];
  const followFeed = async () => {
    for await (const page of pages) ids.push(...page);
    throw new Error("the feed has ended");
  };
  const failure = followFeed();
  failure.catch(() => undefined);
  return () => Promise.race([failure, Promise.resolve(ids)]);
}

/**
 * @param {number} index
 * @returns {Driver}
 */
function startTypeScriptDriver(index) {
  runCommand("key", "development", "--index", String(index), "--out", "typescript.json");
  const [payer, payee] = [SigningKey.fromKeyFile(readFileSync(join(directory, "typescript.json"), "utf8")), createAddress()];
  const client = new Client({ urls: [url], checkpoint });
  async function* listPages() {
    for await (const { events } of watchPayments({ url, address: payee, checkpoint, signal: shutdown.signal })) yield events.map(({ transfer }) => transfer.id);
  }
  return {
    async sendPayment() {
      const transfer = await client.createTransfer(payer, { payments: [{ payee, amount: 1n }] });
      assert.equal((await client.submitTransfer(transfer)).status, "committed");
      return transfer.id;
    },
    getBalance: async (timeoutMs) => Number((await client.getBalance(payee, { signal: AbortSignal.timeout(timeoutMs) })).amount),
    getFeed: collectFeed(listPages()),
  };
}

/**
 * @param {number} index
 * @returns {Driver}
 */
function startCommandDriver(index) {
  runCommand("key", "development", "--index", String(index), "--out", "commands.json");
  const payee = createAddress();
  async function* listPages() {
    const child = startProgram("salvora", "watch", payee, "--gateway", url, "--cursor", "genesis", "--timeout", "1h", ...networkFlags);
    child.stderr.pipe(process.stderr);
    for await (const line of createInterface(child.stdout)) yield /** @type {Output} */ (parseJSON(line)).events.map(({ id }) => id);
  }
  /** @type {string[]} Each command is a new client, which only a token tells of an earlier payment. */
  let afterFlags = [];
  return {
    async sendPayment() {
      const { id, tokens } = await runRemote(TIMEOUT_MS, "pay", "--key", "commands.json", "--to", payee, "--amount", "1", "--reference", randomBytes(8).toString("hex"));
      afterFlags = ["--after", tokens.join()];
      return id;
    },
    getBalance: async (timeoutMs) => Number((await runRemote(timeoutMs, "balance", payee, ...afterFlags)).balance),
    getHistory: async (timeoutMs) => (await runRemote(timeoutMs, "history", payee, "--gateway", url, ...afterFlags)).events.map(({ id }) => id),
    getFeed: collectFeed(listPages()),
  };
}

proxy.faultRate = 0.4;
/** @type {(Driver & { name: string, paidIDs: string[] })[]} */
const drivers = Object.entries({ Go: startGoDriver(0), TypeScript: startTypeScriptDriver(1), commands: startCommandDriver(2) }).map(([name, driver]) => ({
  name,
  ...driver,
  paidIDs: [],
}));

/** @param {Driver & { name: string, paidIDs: string[] }} driver */
async function payAndCheckReads({ name, paidIDs, sendPayment, getBalance, getHistory, getFeed }) {
  paidIDs.push(await sendPayment());
  assert.equal(await getBalance(TIMEOUT_MS), paidIDs.length, name);
  if (getHistory) assert.deepEqual((await getHistory(TIMEOUT_MS)).reverse(), paidIDs, name);
  for (const deadline = Date.now() + TIMEOUT_MS; (await getFeed()).length < paidIDs.length && Date.now() < deadline; ) await setTimeout(50);
  assert.deepEqual(await getFeed(), paidIDs, name);
}

test("delayed, replayed and failed responses give no stale or false answer, and end no feed", async (context) => {
  await Promise.all(
    drivers.map(async (driver) => {
      while (driver.paidIDs.length < PAYMENT_COUNT) await payAndCheckReads(driver);
    }),
  );
  context.diagnostic(JSON.stringify(Object.fromEntries(proxy.faultCounts)));
  assert.equal(proxy.faultCounts.size, 8, "every kind of fault has occurred");
});

test("a frozen proxy gives no answer, also to a new client, and the feeds continue afterwards", async () => {
  proxy.faultRate = 0;
  await Promise.all(drivers.map(payAndCheckReads));
  const thawResponses = proxy.freezeResponses();
  await setTimeout(FREEZE_MS);
  await Promise.all(
    drivers.map(async ({ name, getBalance, getHistory }) => {
      await assert.rejects(getBalance(5_000), name);
      if (getHistory) await assert.rejects(getHistory(5_000), name);
    }),
  );
  thawResponses();
  await Promise.all(drivers.map(payAndCheckReads));
});

test("S11: a balance reflects a payment whose proof the client has verified", async (context) => {
  const [payer, payee] = [SigningKey.fromKeyFile(readFileSync(join(directory, "typescript.json"), "utf8")), createAddress()];
  const [sender, receiver] = [new Client({ urls: [gatewayURL], checkpoint }), new Client({ urls: [url], checkpoint })];
  assert.equal((await receiver.getBalance(payee)).amount, 0n);
  context.after(proxy.freezeResponses("GetBalance"));
  const receipt = await sender.submitTransfer(await sender.createTransfer(payer, { payments: [{ payee, amount: 1n }] }));
  assert(receipt.status === "committed");
  await receiver.verifyPayment(receipt.proof);
  await assert.rejects(receiver.getBalance(payee, { signal: AbortSignal.timeout(5_000) }));
});

test("a halted network answers only a caller that accepts a frozen state", async () => {
  for (const { pid } of listValidators().slice(0, 3)) process.kill(pid, "SIGKILL");
  await setTimeout(FREEZE_MS);
  const address = createAddress();
  assert.equal((await runRemote(TIMEOUT_MS, "balance", address, "--accept-frozen")).balance, "0");
  const watch = startProgram("salvora", "watch", address, "--gateway", url, "--accept-frozen", ...networkFlags);
  const firstLine = await createInterface(watch.stdout)[Symbol.asyncIterator]().next();
  assert.match(String(firstLine.value), /"events":\[\].*"cursor":"c3\./, "watch --accept-frozen prints a page");
  assert.equal((await new Client({ urls: [url], checkpoint, acceptFrozen: true }).getBalance(address)).amount, 0n);
  await Promise.all([
    assert.rejects(runRemote(FREEZE_MS, "balance", address), /add --accept-frozen/),
    assert.rejects(runRemote(FREEZE_MS, "watch", address, "--gateway", url), /add --accept-frozen/),
    assert.rejects(new Client({ urls: [url], checkpoint }).getBalance(address, { signal: AbortSignal.timeout(FREEZE_MS) }), /set acceptFrozen/),
  ]);
});
