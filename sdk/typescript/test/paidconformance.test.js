// Runs one set of cases against the Go and TypeScript sellers and buyers, as processes and in all four pairs.
// docs/paid-requests.md has the states that they name.
import assert from "node:assert/strict";
import { execFileSync, spawn } from "node:child_process";
import { once } from "node:events";
import { readdirSync, readFileSync, writeFileSync } from "node:fs";
import { connect, createServer } from "node:net";
import { join } from "node:path";
import { createInterface } from "node:readline";
import { test } from "node:test";
import { setTimeout } from "node:timers/promises";
import { fileURLToPath } from "node:url";

import { Client, formatHold, parseHold, SigningKey } from "salvora";

import { startNetwork } from "../../../internal/service/dashboard/testnetwork.js";

const [INITIAL_BALANCE, PRICE] = [1_000_000n, 5n];

const { directory, gatewayURL, runCommand } = await startNetwork("--fee", "1", "--account-price", "1000", "--validators", "4", "--committees", "1", "--epoch", "1h");
execFileSync("go", ["build", "-o", directory, "github.com/salvora/salvora/sdk/typescript/test/gopaidworker"]);
const checkpointText = runCommand("checkpoint", "--dir", "net");
writeFileSync(join(directory, "checkpoint.json"), checkpointText);
const parseJSON = (/** @type {string} */ text) => /** @type {unknown} */ (JSON.parse(text));
const client = new Client({ urls: [gatewayURL], checkpoint: /** @type {import("salvora").Checkpoint} */ (parseJSON(checkpointText)) });
const COMMANDS = { Go: [join(directory, "gopaidworker")], TypeScript: [process.execPath, fileURLToPath(new URL("paidworker.js", import.meta.url))] };

/** @typedef {keyof typeof COMMANDS} Language */

let keyCount = 0;
function takeAccount() {
  const path = `key-${keyCount}.json`;
  runCommand("key", "development", "--index", String(keyCount++), "--out", path);
  return { path, key: SigningKey.fromKeyFile(readFileSync(join(directory, path), "utf8")) };
}

/**
 * @param {Language} language
 * @param {string[]} workerArguments
 */
function startWorker(language, ...workerArguments) {
  const [executable = "", ...rest] = COMMANDS[language];
  const child = spawn(executable, [...rest, ...workerArguments], { cwd: directory });
  const [lines, output] = [createInterface(child.stdout)[Symbol.asyncIterator](), { errors: "" }];
  child.stderr.on("data", (data) => (output.errors += String(data)));
  const exit = once(child, "close");
  const killProcess = async () => void (child.kill("SIGKILL"), await exit);
  return { child, exit, output, killProcess, readLine: async () => String((await lines.next()).value) };
}

/** A seller behind a proxy to the gateway, and a buyer. */
class Pair {
  account = takeAccount();
  payer = takeAccount();
  voucherDirectory = join(directory, `vouchers-${keyCount}`);
  /** The number of requests that the seller must have collected. */
  chargedCount = 0n;
  url = "";
  hold = "";
  marginMs = 600_000;
  /** @type {(isRequest: boolean) => boolean} */
  canForward = () => true;
  proxy = createServer((socket) => {
    const upstream = connect(Number(new URL(gatewayURL).port), "127.0.0.1");
    for (const [source, target] of /** @type {const} */ ([[socket, upstream], [upstream, socket]])) {
      source.on("data", (data) => this.canForward(source === socket) && target.write(data));
      source.on("error", () => undefined).on("close", () => target.destroy());
    }
  });

  /**
   * @param {Language} sellerLanguage
   * @param {Language} buyerLanguage
   */
  constructor(sellerLanguage, buyerLanguage) {
    this.sellerLanguage = sellerLanguage;
    this.buyer = startWorker(buyerLanguage, "buy", this.payer.path);
  }

  startSeller(language = this.sellerLanguage) {
    return startWorker(language, "sell", this.account.path, `http://127.0.0.1:${/** @type {import("node:net").AddressInfo} */ (this.proxy.address()).port}`, this.voucherDirectory, String(this.marginMs));
  }

  async restartSeller() {
    await this.seller?.killProcess();
    this.canForward = () => true;
    this.seller = this.startSeller();
    this.url = await this.seller.readLine();
    assert.match(this.url, /^http/, this.seller.output.errors);
  }

  async openHold(/** @type {number} */ requestCount, durationMs = 3_600_000) {
    const { key } = this.payer;
    const open = await client.createOpen(key, { amount: BigInt(requestCount) * PRICE, payees: [this.account.key.address], voucherKey: key.address, durationMs });
    assert.equal((await client.settleTransfer(open)).status, "settled");
    this.hold = formatHold(open.hold.terms);
  }

  /** Returns the distinct results of count concurrent requests. */
  async buyRequests(path = "/paid", { count = 1, timeoutMs = 120_000, url = this.url } = {}) {
    this.buyer.child.stdin.write(`${JSON.stringify({ hold: this.hold, url: url + path, count, timeoutMs })}\n`);
    return [...new Set(/** @type {string[]} */ (parseJSON(await this.buyer.readLine())))].join();
  }

  /** Buys /paid and then path through a proxy, which for path announces contentLength bytes of body and sends none. Returns once its handler runs. */
  async startProxiedRequest(/** @type {string} */ path, contentLength = 0) {
    /** @type {import("node:net").Socket | undefined} */
    let paidSocket;
    const proxy = createServer((socket) => {
      const upstream = connect(Number(new URL(this.url).port), "127.0.0.1");
      socket.on("data", (data) => {
        paidSocket = upstream;
        upstream.write(data.includes(path) ? String(data).replace(/content-length: 0/i, `Content-Length: ${contentLength}`) : data);
      });
      upstream.on("data", (data) => socket.write(data));
      upstream.on("error", () => undefined).on("close", () => socket.end());
      socket.on("error", () => undefined).on("close", () => upstream.destroy());
    }).unref();
    await once(proxy.listen(0, "127.0.0.1"), "listening");
    const url = `http://127.0.0.1:${/** @type {import("node:net").AddressInfo} */ (proxy.address()).port}`;
    assert.equal(await this.buyRequests("/paid", { url }), "200");
    await this.assertCharged(1);
    const result = this.buyRequests(path, { url }).finally(() => proxy.close());
    await this.waitForHandlers(1);
    assert(paidSocket);
    return { socket: paidSocket, result };
  }

  async waitForHandlers(/** @type {number} */ count) {
    for (let waitingCount = 0; waitingCount < count; ) {
      const line = String(await this.seller?.readLine());
      assert.match(line, /^waiting/);
      if (line === "waiting 200") waitingCount++;
    }
  }

  async fetchText(/** @type {string} */ path) {
    return (await fetch(this.url + path)).text();
  }

  async waitForRevenue() {
    const expected = INITIAL_BALANCE + this.chargedCount * PRICE;
    let amount = 0n;
    for (const signal = AbortSignal.timeout(60_000); !signal.aborted && amount < expected; await setTimeout(50)) ({ amount } = await client.getBalance(this.account.key.address));
    assert.equal(amount, expected);
  }

  /** Checks that count further requests are charged. An excess shows at the latest in the next call. */
  async assertCharged(/** @type {number} */ count) {
    this.chargedCount += BigInt(count);
    assert.equal(await this.fetchText("/capture"), "collected");
    await this.waitForRevenue();
  }

  /** Reports whether the latest record of the hold has a submitted capture. */
  hasSubmitted() {
    const names = readdirSync(this.voucherDirectory, { recursive: true, encoding: "utf8" }).filter((name) => /\.(log|jsonl)$/.test(name));
    const log = names.sort().map((name) => readFileSync(join(this.voucherDirectory, name), "latin1")).join("");
    return /^[^\n]*?"submitted":"[1-9]/.test(log.slice(log.lastIndexOf(this.hold)).split('{"hold"')[0] ?? "");
  }
}

/**
 * @param {string} mode
 * @param {string} result
 * @param {number} chargedCount
 * @returns {(pair: Pair) => Promise<void>}
 */
function createKillCase(mode, result, chargedCount) {
  return async (pair) => {
    await pair.openHold(3);
    assert.equal(await pair.buyRequests(), "200");
    assert.equal(await pair.buyRequests(`/paid?mode=${mode}`), result);
    await pair.restartSeller();
    await pair.assertCharged(1 + chargedCount);
    // The hold buys exactly three responses, so the repetition is not charged again.
    assert.equal(await pair.buyRequests("/paid", { count: result === "200" ? 1 : 2 }), "200");
    await pair.assertCharged(2 - chargedCount);
  };
}

/**
 * @param {{ isLast: boolean, isSent: boolean }} step
 * @returns {(pair: Pair) => Promise<void>}
 */
function createCaptureKillCase({ isLast, isSent }) {
  return async (pair) => {
    await pair.openHold(isLast ? 1 : 10);
    let hasSubmitted = false;
    pair.canForward = (isRequest) => !(hasSubmitted ||= pair.hasSubmitted()) || (isSent && isRequest);
    assert.equal(await pair.buyRequests(), "200");
    const capture = pair.fetchText("/capture").catch(() => "interrupted");
    pair.chargedCount++;
    if (isSent) await pair.waitForRevenue();
    while (!hasSubmitted) await setTimeout(20);
    await pair.restartSeller();
    assert.equal(await capture, "interrupted");
    await pair.assertCharged(0);
  };
}

/** @type {Record<string, (pair: Pair) => Promise<void>>} */
const CASES = {
  "a request is charged only if a successful response has begun": async (pair) => {
    await pair.openHold(20);
    const results = { "status=500": "500", "mode=abort": "error", "mode=abort-after-status": "error", "status=201": "201", "mode=redirect": "302", "mode=cache": "private, max-age=60" };
    for (const [query, expected] of Object.entries(results)) assert.equal(await pair.buyRequests(`/paid?${query}`), expected, query);
    await pair.assertCharged(3);
  },
  "a free redirect leads to one payment": async (pair) => {
    for (const status of [303, 308]) assert.equal(await pair.buyRequests(`/moved?status=${status}`), "200");
    await pair.assertCharged(2);
  },
  "a failure after the buyer's timeout costs nothing": async (pair) => {
    assert.equal(await pair.buyRequests("/paid?mode=wait&status=500", { timeoutMs: 1000 }), "error");
    await pair.fetchText("/release");
    assert.equal(await pair.buyRequests(), "200");
    await pair.assertCharged(1);
  },
  "a free redirect of a URL whose price is cached leads to one payment": async (pair) => {
    await pair.openHold(4);
    for (const status of [303, 307]) for (const path of ["/paid", `/paid?mode=moved&status=${status}`]) assert.equal(await pair.buyRequests(path), "200", path);
    await pair.assertCharged(4);
  },
  "a failure after an invalid call of the response costs nothing": async (pair) => {
    await pair.openHold(10);
    assert.deepEqual([await pair.buyRequests("/paid?mode=invalid-output"), await pair.buyRequests()], ["500", "200"]);
    await pair.assertCharged(1);
  },
  "a response on the socket is charged": async (pair) => {
    await pair.openHold(10);
    assert.equal(await pair.buyRequests("/paid?mode=socket"), "200");
    await pair.assertCharged(1);
  },
  "a success without a status is charged after a half-close": async (pair) => {
    await pair.openHold(10);
    const { socket, result } = await pair.startProxiedRequest("/paid?mode=implicit");
    socket.end();
    await setTimeout(300); // The seller reads the end of the stream.
    await pair.fetchText("/release");
    await result;
    await pair.assertCharged(1);
  },
  "300 concurrent requests use up a hold for 300": async (pair) => {
    await pair.openHold(300);
    const results = pair.buyRequests("/paid?mode=wait", { count: 300 });
    await Promise.race([pair.waitForHandlers(300), results]);
    await pair.fetchText("/release");
    assert.equal(await results, "200");
    await pair.assertCharged(300);
  },
  "a kill after the voucher's sync": createKillCase("kill-in-handler", "error", 0),
  "a kill after the charge's write": createKillCase("kill-before-output", "error", 1),
  "a kill after the response's first byte": createKillCase("kill-after-output", "200", 1),
  "a kill before a capture is sent": createCaptureKillCase({ isLast: false, isSent: false }),
  "a kill after a capture has committed": createCaptureKillCase({ isLast: false, isSent: true }),
  "a kill before the last capture is sent": createCaptureKillCase({ isLast: true, isSent: false }),
  "a kill after the last capture has committed": createCaptureKillCase({ isLast: true, isSent: true }),
  "a second seller of either language refuses the directory": async (pair) => {
    for (const language of /** @type {const} */ (["Go", "TypeScript"])) {
      const second = pair.startSeller(language);
      second.child.stdin.end();
      assert.deepEqual(await second.exit, [1, null]);
      assert.match(second.output.errors, language === pair.sellerLanguage ? /locked by another process|uses the vouchers/ : new RegExp(`vouchers of a ${pair.sellerLanguage} server`));
    }
    await pair.assertCharged(0);
  },
  "a body that is delayed until the last capture does not reach the handler": async (pair) => {
    pair.marginMs = 8000;
    await pair.restartSeller();
    await pair.openHold(10, 25_000);
    const { socket, result } = await pair.startProxiedRequest("/paid?mode=upload", 1);
    while ((await client.getHold(parseHold(pair.hold))).isOpen) await setTimeout(200);
    socket.write("x");
    assert.match(await result, /^(503|error)$/);
    assert.equal(await pair.fetchText("/uploads"), "0");
    await pair.assertCharged(0);
  },
};

test("conformance of paid requests", { concurrency: true, timeout: 900_000 }, async (suite) => {
  const languages = /** @type {const} */ (["Go", "TypeScript"]);
  /** @type {(sellerLanguage: Language, buyerLanguage: Language) => Promise<void>} */
  const testPair = (sellerLanguage, buyerLanguage) =>
    suite.test(`${sellerLanguage} seller, ${buyerLanguage} buyer`, { concurrency: false }, async (context) => {
      const pair = new Pair(sellerLanguage, buyerLanguage);
      context.after(() => (pair.proxy.close(), pair.buyer.killProcess().then(pair.seller?.killProcess)));
      await once(pair.proxy.listen(0, "127.0.0.1"), "listening");
      await pair.restartSeller();
      for (const [name, runCase] of Object.entries(CASES)) await context.test(name, { timeout: 180_000 }, () => runCase(pair));
    });
  await Promise.all(languages.flatMap((sellerLanguage) => languages.map((buyerLanguage) => testPair(sellerLanguage, buyerLanguage))));
});
