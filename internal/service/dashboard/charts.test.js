// Compares the dashboard in Chromium with the record of `bench`, while a committee, the root and the gateway are paused in turn.
import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import { readFileSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import { setTimeout } from "node:timers/promises";
import { promisify } from "node:util";
import { launchBrowser, startNetwork } from "./testnetwork.js";

/** @typedef {{ type: string, row?: number, time_us?: number, start_unix_us?: number, status?: string }} BenchRecord */
/** @typedef {{ sendMs: number, commitMs: number }} Payment The payment became final between these times. */

const RATE = 100;
const LOAD_SECONDS = 90;
/** Exceeds the 10 s after which a gateway skips its backlog. */
const PAUSE_MS = 12_000;
const SAMPLE_MS = 3000;
/** The gateway counts a block at the root time of its download. */
const DOWNLOAD_DELAY_MS = SAMPLE_MS / 2;
const PAYEE_INDEX = 99;
const OPENING_BALANCE = 1_000_000;

const network = await startNetwork("--epoch", "30m", "--validators", "12", "--committees", "3", "--root-size", "12");
const validators = network.listValidators();
const payee = network.runCommand("key", "development", "--index", String(PAYEE_INDEX), "--out", "payee.json");
const page = await (await launchBrowser()).newPage({ timezoneId: "UTC" });
await page.goto(`${network.gatewayURL}/#query=${payee}`);

/**
 * Returns the values of a chart's tooltips by their sample's start time.
 * @param {string} id
 * @returns {Promise<Map<number, number>>}
 */
async function readChart(id) {
  const dayMs = 86_400_000;
  const nowMs = Date.now() + SAMPLE_MS;
  const entries = (await page.locator(`#${id} .sample title`).allTextContents()).map((text) => {
    const [, time, value = ""] = /^(\S+): ([\d,]+)/.exec(text) ?? [];
    const ageMs = (nowMs - Date.parse(`1970-01-01T${time}Z`)) % dayMs;
    return /** @type {const} */ ([nowMs - ageMs, Number(value.replaceAll(",", ""))]);
  });
  return new Map(entries);
}

/**
 * Waits until the chart has a sample that starts after this call.
 * @param {AbortSignal} signal
 * @returns {Promise<void>}
 */
async function waitForNewSample(signal) {
  const startMs = Date.now();
  while (Math.max(...(await readChart("throughput")).keys()) < startMs) await setTimeout(200, undefined, { signal });
}

/**
 * @param {number[]} pids
 * @returns {Promise<void>}
 */
async function pauseProcesses(pids) {
  for (const pid of pids) process.kill(pid, "SIGSTOP");
  await setTimeout(PAUSE_MS);
  for (const pid of pids) process.kill(pid, "SIGCONT");
}

/** @returns {Payment[]} */
function readPayments() {
  const lines = readFileSync(join(network.directory, "history.jsonl"), "utf8").trim().split("\n");
  const records = /** @type {BenchRecord[]} */ (lines.map((line) => /** @type {unknown} */ (JSON.parse(line))));
  const startMicros = Number(records.find((record) => record.start_unix_us)?.start_unix_us);
  /** @type {Payment[]} */
  const payments = [];
  for (const { type, row = 0, time_us = 0, status } of records) {
    const payment = (payments[row] ??= { sendMs: Infinity, commitMs: Infinity });
    const timeMs = (startMicros + time_us) / 1000;
    if (type === "send") payment.sendMs = timeMs;
    if (type === "status" && (status === "committed" || status === "settled")) payment.commitMs = Math.min(payment.commitMs, timeMs);
  }
  return payments.filter(({ commitMs }) => commitMs < Infinity);
}

/**
 * Returns a description of each value that contradicts payments.
 * @param {Payment[]} payments
 * @param {number} startMs Of the sample.
 * @param {number} rate
 * @param {number} p99Ms
 * @returns {string[]}
 */
function compareSample(payments, startMs, rate, p99Ms) {
  const endMs = startMs + SAMPLE_MS;
  const certain = payments.filter(({ sendMs, commitMs }) => sendMs >= startMs && commitMs < endMs - DOWNLOAD_DELAY_MS);
  const possible = payments.filter(({ sendMs, commitMs }) => sendMs < endMs && commitMs >= startMs - DOWNLOAD_DELAY_MS);
  const listLatencies = (/** @type {Payment[]} */ selected) => selected.map(({ sendMs, commitMs }) => commitMs - sendMs).sort((first, second) => first - second);
  // A stalled committee has a third of the payments. Its wait must show by the next sample.
  const sent = listLatencies(payments.filter(({ sendMs }) => sendMs >= startMs && sendMs < endMs));
  const minP99Ms = (sent[Math.floor(0.75 * sent.length)] ?? 0) - SAMPLE_MS - DOWNLOAD_DELAY_MS;
  const maxP99Ms = (listLatencies(payments.filter(({ sendMs, commitMs }) => sendMs < endMs && commitMs >= startMs - PAUSE_MS)).at(-1) ?? 0) + DOWNLOAD_DELAY_MS;
  /** @type {(name: string, value: number, min: number, max: number) => string[]} */
  const checkRange = (name, value, min, max) =>
    value >= Math.floor(min) && value <= Math.ceil(max) ? [] : [`${name} at ${new Date(startMs).toISOString()} is ${value}, expected ${Math.floor(min)} to ${Math.ceil(max)}`];
  return [...checkRange("rate", rate, (1000 * certain.length) / SAMPLE_MS, (1000 * possible.length) / SAMPLE_MS), ...checkRange("p99", p99Ms, minP99Ms, maxP99Ms)];
}

test("the charts agree with bench or have a gap, and the balance never goes back", { timeout: 400_000 }, async (context) => {
  await page.evaluate(() => {
    const result = /** @type {HTMLElement} */ (document.getElementById("lookup"));
    const recordBalance = () => (document.body.dataset.balances = `${document.body.dataset.balances ?? ""} ${/Balance\s+([\d,]+)/.exec(result.innerText)?.[1] ?? ""}`);
    new MutationObserver(recordBalance).observe(result, { childList: true, subtree: true, characterData: true });
  });
  const rows = Array.from({ length: RATE * LOAD_SECONDS }, (_, row) => `${(row * 1e6) / RATE},${row % PAYEE_INDEX},${PAYEE_INDEX},1\n`);
  writeFileSync(join(network.directory, "trace.csv"), `time_us,from,to,amount\n${rows.join("")}`);
  const flags = ["--dir", "net", "--trace", "trace.csv", "--history", "history.jsonl", "--validity", "55s"];
  const bench = promisify(execFile)(join(network.directory, "salvora"), ["bench", ...flags], { cwd: network.directory, signal: context.signal });
  const pausedSets = [
    validators.filter(({ committee }) => committee === 1).slice(2),
    validators.slice(validators.length / 2),
    network.gatewayPIDs.map((pid) => ({ pid })),
  ];
  for (const paused of pausedSets) {
    await waitForNewSample(context.signal);
    await waitForNewSample(context.signal);
    await pauseProcesses(paused.map(({ pid }) => pid));
  }
  await bench;
  await waitForNewSample(context.signal);

  const [rates, latencies, payments] = [await readChart("throughput"), await readChart("latency"), readPayments()];
  assert.equal(payments.length, rows.length);
  assert.deepEqual([...latencies.keys()].slice(0, rates.size), [...rates.keys()]);
  const disagreements = [...rates].flatMap(([startMs, rate]) => compareSample(payments, startMs, rate, Number(latencies.get(startMs))));
  const isExcessRate = (/** @type {string} */ text) => {
    const [, rate, max] = /^rate at \S+ is (\d+), expected \d+ to (\d+)$/.exec(text) ?? [];
    return Number(rate) > Number(max) && Number(rate) <= RATE;
  };
  assert.deepEqual(disagreements.filter((text) => !isExcessRate(text)), []);
  await context.test("no sample counts payments that were sent after it", { todo: "open bug excess-chart-rate" }, () => {
    assert.deepEqual(disagreements.filter(isExcessRate), []);
  });

  await page.getByRole("definition").getByText((OPENING_BALANCE + rows.length).toLocaleString("en-US")).waitFor();
  const balances = String(await page.locator("body").getAttribute("data-balances")).replaceAll(",", "").split(" ").filter(Boolean).map(Number);
  assert(new Set(balances).size > pausedSets.length, `the page showed only ${balances.join()}`);
  assert.deepEqual(balances, [...balances].sort((first, second) => first - second));
});
