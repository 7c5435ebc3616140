// Reverts every validator's directory to a copy, which no protocol can tell from a power loss, and uses what the lost chain left.
import assert from "node:assert/strict";
import { execFile, execFileSync, spawn } from "node:child_process";
import { randomBytes } from "node:crypto";
import { cpSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { createInterface } from "node:readline";
import { after, test } from "node:test";
import { setTimeout } from "node:timers/promises";
import { promisify } from "node:util";

import { Client, SigningKey, watchPayments } from "salvora";

import { startNetwork } from "../../../internal/service/dashboard/testnetwork.js";
import { FaultyProxy } from "./faultyproxy.js";

/** @typedef {{ tokens: string[], balance: string, cursor: string, epoch: number, as_of: string }} Output */

/** Set it to 5 or more to retire the live chain's committees in the lost one. */
const LOST_EPOCH_COUNT = Number(process.env.LOST_EPOCH_COUNT ?? 1);
const FORKED = { name: "ForkedError" };

const { directory, gatewayURL, runCommand, startGateway, listValidators } = await startNetwork();
const processOptions = { cwd: directory, env: { ...process.env, HOME: directory, XDG_CONFIG_HOME: "" } };
const parseJSON = (/** @type {string} */ text) => /** @type {unknown} */ (JSON.parse(text));
const readCheckpoint = () => /** @type {import("salvora").Checkpoint} */ (parseJSON(runCommand("checkpoint", "--dir", "net")));
execFileSync("go", ["build", "-o", directory, "github.com/salvora/salvora/sdk/typescript/test/goclient"]);

/** @param {string[]} command */
async function runJSONCommand(...command) {
  const { stdout } = await promisify(execFile)(join(directory, "salvora"), [...command, "--dir", "net", "--json"], processOptions);
  return /** @type {Output} */ (parseJSON(stdout));
}

async function waitForEpoch(/** @type {number} */ epoch) {
  while ((await runJSONCommand("assignment")).epoch < epoch) await setTimeout(250);
}

/** @param {(validators: string) => void} changeFiles */
function restartValidators(changeFiles) {
  runCommand("cluster", "down", "--dir", "net");
  changeFiles(join(directory, "net", "validators"));
  runCommand("cluster", "up", "--dir", "net");
}

/** @param {import("salvora").FeedOptions} options */
async function readFirstEvents(options) {
  for await (const page of watchPayments({ ...options, signal: AbortSignal.timeout(60_000) })) if (page.events.length > 0) return page;
  assert.fail("the feed has no event");
}

const payee = new SigningKey(randomBytes(32)).address;
for (const index of ["0", "1"]) runCommand("key", "development", "--index", index, "--out", `payer${index}.json`);
const payer = SigningKey.fromKeyFile(readFileSync(join(directory, "payer1.json"), "utf8"));
const payCommand = ["pay", "--key", "payer0.json", "--to", payee, "--amount", "5", "--record", "order-1"];
const urls = listValidators().map((validator) => validator.api_url);

await waitForEpoch(1); // In epoch 0, a copied directory needs `validator resume`.
const commonCheckpoint = readCheckpoint();
restartValidators((validators) => cpSync(validators, join(directory, "copy"), { recursive: true }));

await waitForEpoch(commonCheckpoint.epoch + LOST_EPOCH_COUNT);
const { tokens } = await runJSONCommand(...payCommand, "--proof", "proof.json");
const session = new Client({ urls, checkpoint: commonCheckpoint });
const lostReceipt = await session.settleTransfer(await session.createTransfer(payer, { payments: [{ payee, amount: 7n }] }));
assert(lostReceipt.status === "settled");
const lostProof = await session.addTransitions(lostReceipt.proof);
const liar = new FaultyProxy(String(urls[0]));
const liarURL = await liar.startServer();
after(() => liar.stopServer());
const recorder = new Client({ urls: [liarURL], checkpoint: commonCheckpoint });
await recorder.getBalance(payee);
await recorder.addTransitions(lostReceipt.proof);
liar.freezeResponses();
const freezeTimeMs = Date.now();
const lostPage = await readFirstEvents({ url: gatewayURL, address: payee, checkpoint: commonCheckpoint });
const lostCheckpoint = readCheckpoint();
writeFileSync(join(directory, "checkpoint.json"), JSON.stringify(lostCheckpoint));
const goClient = spawn(join(directory, "goclient"), ["net/genesis.json", String(urls[0]), "2", payee], processOptions);
after(() => goClient.kill("SIGKILL"));
const goLines = createInterface(goClient.stdout)[Symbol.asyncIterator]();
async function readGoBalance() {
  goClient.stdin.write("balance 60000\n");
  return /** @type {{ value: number, error?: string }} */ (parseJSON(String((await goLines.next()).value)));
}
while ((await readGoBalance()).value < 12) await setTimeout(50);

restartValidators((validators) => {
  rmSync(validators, { recursive: true });
  cpSync(join(directory, "copy"), validators, { recursive: true });
});
const live = new Client({ urls, checkpoint: commonCheckpoint });
const liveReceipt = await live.settleTransfer(await live.createTransfer(payer, { payments: [{ payee, amount: 100n }] }));
assert(liveReceipt.status === "settled");
const liveGatewayURL = await startGateway("--data", "live-gateway");

test("S25: the commands refuse a token, a checkpoint, a cursor, a proof and a journal of the lost chain", async () => {
  for (const command of [
    ["balance", payee, "--after", tokens.join()],
    ["balance", payee, "--checkpoint", "checkpoint.json"],
    ["audit", "--after", tokens.join()],
    ["watch", payee, "--gateway", liveGatewayURL, "--cursor", lostPage.cursor],
    ["verify", "proof.json", "--online"],
    payCommand,
  ]) {
    await assert.rejects(runJSONCommand(...command), /forked: the chain that ends at root block/, command.join(" "));
  }
  const { balance, as_of: asOf } = await runJSONCommand("balance", payee);
  assert.equal(balance, "100");
  assert(Math.abs(Date.now() - Date.parse(asOf)) < 15_000);
});

test("S25: a Go session of the lost chain is forked", async () => {
  assert.match(String((await readGoBalance()).error), /forked: the chain that ends at root block/);
});

test("S25: TypeScript refuses a session, a token, a checkpoint, a cursor and a proof of the lost chain", async () => {
  await assert.rejects(session.getBalance(payee), FORKED);
  await assert.rejects(session.createTransfer(payer, { payments: [{ payee, amount: 1n }] }), FORKED);
  await assert.rejects(new Client({ urls, checkpoint: lostCheckpoint }).getBalance(payee), FORKED);
  await assert.rejects(live.checkRootBlock(String(tokens[0])), FORKED);
  await assert.rejects(live.verifyPayment(lostProof), FORKED);
  for (const url of [liveGatewayURL, gatewayURL]) {
    await assert.rejects(readFirstEvents({ url, address: payee, checkpoint: commonCheckpoint, cursor: lostPage.cursor }), FORKED);
  }
  await live.checkRootBlock(String(commonCheckpoint.root_block));
  assert.equal((await live.getBalance(payee)).amount, 100n);
});

test("S25: a TypeScript client whose first node sends the lost transitions keeps none of them", async () => {
  await waitForEpoch(lostCheckpoint.epoch + 1);
  const receipt = await live.settleTransfer(await live.createTransfer(payer, { payments: [{ payee: payer.address, amount: 1n }] }));
  assert(receipt.status === "settled");
  const createClient = () => new Client({ urls: [liarURL, ...urls], checkpoint: commonCheckpoint });
  const getHeaders = (/** @type {import("salvora").PaymentProof} */ proof) => proof.transitions?.map((transition) => transition.slice(0, 128));
  assert.deepEqual(getHeaders(await createClient().addTransitions(receipt.proof)), getHeaders(await live.addTransitions(receipt.proof)));
  await setTimeout(Math.max(freezeTimeMs + 11_000 - Date.now(), 0)); // Until the recorded balance is older than the default maxAgeMs.
  const client = createClient();
  assert.equal((await client.getBalance(payee)).amount, 100n);
  await client.verifyPayment(liveReceipt.proof);
});

test("S25: the gateway that followed the lost chain says so, and a new one serves only the live chain", async () => {
  const ready = await fetch(`${gatewayURL}/ready`);
  assert.equal(ready.status, 503);
  assert.match(await ready.text(), /^forked: this gateway's database holds a lost chain/);
  const { events } = await readFirstEvents({ url: liveGatewayURL, address: payee, checkpoint: commonCheckpoint });
  assert.deepEqual(events.map(({ received }) => received), [100n]);
});
