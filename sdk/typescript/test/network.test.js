// Runs the client against a real cluster and gateway.
import assert from "node:assert/strict";
import { randomBytes } from "node:crypto";
import { once } from "node:events";
import { readFileSync, writeFileSync } from "node:fs";
import { createServer } from "node:http";
import { join } from "node:path";
import { test } from "node:test";
import { setTimeout } from "node:timers/promises";

import { create, toBinary } from "@bufbuild/protobuf";
import { Client, encodeTransfer, InvalidProofError, OutcomeUnknownError, RetiredProofError, SigningKey, signTransfer, verifyPayment, watchPayments } from "salvora";

import { startNetwork } from "../../../internal/service/dashboard/testnetwork.js";
import { Status, SubmitResponseSchema } from "../dist/generated/salvora/v1/ledger_pb.js";

const { directory, gatewayURL, runCommand } = await startNetwork();
const readJSON = (/** @type {string} */ name) => /** @type {unknown} */ (JSON.parse(readFileSync(join(directory, name), "utf8")));
runCommand("key", "development", "--index", "0", "--out", "payer.json");
writeFileSync(join(directory, "checkpoint.json"), runCommand("checkpoint", "--dir", "net"));
const payer = SigningKey.fromKeyFile(readFileSync(join(directory, "payer.json"), "utf8"));
const payee = new SigningKey(randomBytes(32)).address;
const checkpoint = /** @type {import("salvora").Checkpoint} */ (readJSON("checkpoint.json"));
const client = new Client({ urls: [gatewayURL], checkpoint });

/**
 * @param {bigint} amount
 * @param {Partial<import("salvora").TransferOptions>} [options]
 */
function createTransfer(amount, options) {
  return signTransfer(payer, { networkId: checkpoint.network_id, payments: [{ payee, amount }], ...options });
}

/** @param {import("salvora").Transfer} transfer */
async function commitTransfer(transfer) {
  const receipt = await client.submitTransfer(transfer);
  assert(receipt.status === "committed", receipt.status);
  return receipt.proof;
}

// The other tests run while the state prunes these transfers.
const shortValidity = { validUntilMs: BigInt(Date.now() + 15_000) };
const early = { paid: createTransfer(2n, shortValidity), rejected: createTransfer(2n ** 60n, shortValidity), unsent: createTransfer(2n, shortValidity) };
const neighbors = Array.from({ length: 20 }, () => createTransfer(1n));
const [earlyProof] = await Promise.all([commitTransfer(early.paid), client.submitTransfer(early.rejected), ...neighbors.map(commitTransfer)]);

test("awaitOutcome proves the expiry of a transfer that was never sent, across an epoch", async () => {
  const transfer = createTransfer(1n, { validUntilMs: BigInt(Date.now() + 7_000) });
  assert.deepEqual(await client.awaitOutcome(transfer), { status: "expired" });
});

test("settleTransfer proves that every payee's shard holds its credit", async () => {
  const payments = Array.from({ length: 32 }, () => ({ payee: new SigningKey(randomBytes(32)).address, amount: 1n }));
  runCommand("key", "development", "--index", "5", "--out", "batch-payer.json");
  const key = SigningKey.fromKeyFile(readFileSync(join(directory, "batch-payer.json"), "utf8"));
  const receipt = await client.settleTransfer(signTransfer(key, { networkId: checkpoint.network_id, payments }));
  assert.equal(receipt.status, "settled");
});

test("the Go and TypeScript clients verify each other's proofs", async () => {
  const transfer = createTransfer(25n, { reference: "order 1" });
  const proof = await client.addTransitions(await commitTransfer(transfer));
  assert.equal((await client.awaitOutcome(transfer)).status, "committed");
  assert.deepEqual(verifyPayment(proof, checkpoint), transfer);
  assert.throws(() => verifyPayment({ ...proof, transitions: [] }, checkpoint), InvalidProofError);
  const unsigned = Buffer.from(encodeTransfer({ ...transfer, signature: new Uint8Array(64) })).toString("base64");
  assert.throws(() => verifyPayment({ ...proof, transfer: unsigned }, checkpoint), InvalidProofError);
  writeFileSync(join(directory, "typescript.json"), JSON.stringify(proof));
  runCommand("verify", "typescript.json", "--checkpoint", "checkpoint.json", "--to", payee, "--amount", "25", "--reference", "order 1");

  runCommand("pay", "--dir", "net", "--key", "payer.json", "--to", payee, "--amount", "7", "--proof", "go.json");
  assert.deepEqual(verifyPayment(readJSON("go.json"), checkpoint).payments, [{ payee, amount: 7n }]);
});

test("a resumed feed has each transfer once, and 2^53 + 1 stays exact", async () => {
  const paid = createTransfer(3n);
  await commitTransfer(paid);
  await commitTransfer(paid);
  const large = createTransfer(2n ** 53n + 1n);
  assert.deepEqual(await client.submitTransfer(large), { status: "rejected" });

  /** @type {import("salvora").PaymentEvent[]} */
  const events = [];
  const signal = AbortSignal.timeout(60_000);
  for (let position = { checkpoint }; !signal.aborted && events.at(-1)?.transfer.id !== large.id; ) {
    for await (const page of watchPayments({ url: gatewayURL, address: payer.address, signal, ...position })) {
      events.push(...page.events);
      position = page;
      break;
    }
  }
  assert.deepEqual(
    events.filter(({ transfer }) => [paid.id, large.id].includes(transfer.id)).map(({ status, transfer }) => [status, transfer.payments[0]?.amount]),
    [
      ["committed", 3n],
      ["rejected", 9007199254740993n],
    ],
  );
});

test("S10: a node's false `expired` leaves the outcome unknown", async (context) => {
  const other = await commitTransfer(createTransfer(1n));
  const result = { status: Status.EXPIRED, headerProof: Buffer.from(String(other.header_proof), "base64"), transferProof: Buffer.from(String(other.transfer_proof), "base64") };
  const body = toBinary(SubmitResponseSchema, create(SubmitResponseSchema, { result }));
  const faultyNode = createServer((_, response) => response.writeHead(200, { "Content-Type": "application/proto" }).end(body));
  await once(faultyNode.listen(0, "127.0.0.1"), "listening");
  context.after(() => faultyNode.close());
  const url = `http://127.0.0.1:${/** @type {import("node:net").AddressInfo} */ (faultyNode.address()).port}`;

  const transfer = createTransfer(1n);
  await assert.rejects(new Client({ urls: [url], checkpoint }).submitTransfer(transfer, { signal: AbortSignal.timeout(500) }), OutcomeUnknownError);
  assert.equal((await new Client({ urls: [url, gatewayURL], checkpoint }).submitTransfer(transfer)).status, "committed");
});

test("no node is asked about a transfer of another network, whose absence proves nothing", async () => {
  const transfer = { ...createTransfer(1n), networkId: "0".repeat(checkpoint.network_id.length) };
  const other = new Client({ urls: [gatewayURL], checkpoint });
  for (const method of /** @type {const} */ (["submitTransfer", "settleTransfer", "awaitOutcome"])) {
    await assert.rejects(other[method](transfer), { name: "OutcomeUnknownError", message: /the transfer's network id is 0+, expected/ });
  }
});

test("pruned transfers get outcomes and proofs from the archive, and an old proof stays valid", { timeout: 300_000 }, async () => {
  let proof;
  while (!(proof = await commitTransfer(early.paid)).block_proof) await setTimeout(1_000);
  assert.deepEqual(await client.awaitOutcome(early.rejected), { status: "rejected" });
  assert.deepEqual(await client.submitTransfer(early.unsent), { status: "expired" });

  assert(client.getCheckpoint().epoch > checkpoint.epoch + 2);
  for (const oldProof of [earlyProof, proof]) assert.deepEqual(await client.verifyPayment(oldProof), early.paid);
  // The read of the payees' owners must not be older than the proof, or it could name a former owner.
  const verifier = new Client({ urls: [gatewayURL], checkpoint });
  const internals = /** @type {{ getRootHeight(): bigint, payees: { readDestinationMask(): Promise<bigint> } }} */ (/** @type {unknown} */ (verifier));
  let readRootHeight;
  internals.payees.readDestinationMask = () => {
    readRootHeight = internals.getRootHeight();
    return Promise.resolve(0n);
  };
  await verifier.verifyPayment(proof);
  assert.equal(readRootHeight, internals.getRootHeight());
  await assert.rejects(client.verifyPayment({ ...proof, transfer: Buffer.from(encodeTransfer(early.unsent)).toString("base64") }), InvalidProofError);
  await assert.rejects(new Client({ urls: [gatewayURL], checkpoint: client.getCheckpoint() }).verifyPayment(earlyProof), RetiredProofError);
  writeFileSync(join(directory, "archived.json"), JSON.stringify(await client.addTransitions(proof)));
  runCommand("verify", "archived.json", "--checkpoint", "checkpoint.json", "--to", payee, "--amount", "2");
});
