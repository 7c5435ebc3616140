// The Go tests write and check the same vector files.
import assert from "node:assert/strict";
import { createHash } from "node:crypto";
import { once } from "node:events";
import { readFileSync } from "node:fs";
import { createServer } from "node:http";
import { test } from "node:test";

import { fromBinary } from "@bufbuild/protobuf";
import { bls12_381 } from "@noble/curves/bls12-381.js";
import { BehindError, Client, ClockAheadError, computeBodyHash, decodeTransfer, encodeTransfer, formatAddress, InvalidProofError, SigningKey, signTransfer, StaleError, watchPayments } from "salvora";
import { formatHold, formatPaymentRequest, formatVoucher, isValidVoucher, parseHold, parsePaymentRequest, parseVoucher, signVoucher, WebCryptoKey } from "salvora";

import { StaleAnswers } from "../dist/age.js";
import { verifyAncestor } from "../dist/ancestry.js";
import { ArchiveSearch, MissingSegmentError } from "../dist/archivesearch.js";
import { verifyBalance } from "../dist/balance.js";
import { verifyBody } from "../dist/body.js";
import { Connection } from "../dist/connection.js";
import { FeedCursor } from "../dist/cursor.js";
import { decodeValue, encodeUint } from "../dist/encoding.js";
import { GetSegmentRequestSchema } from "../dist/generated/salvora/v1/archive_pb.js";
import { computeHash, computeListRoot, Domain } from "../dist/hashing.js";
import { readCommittee, readHeaderProof, readShardHeader } from "../dist/headers.js";
import { computeHoldHash } from "../dist/hold.js";
import { parseAddress } from "../dist/keys.js";
import { LightClient, measureEpoch } from "../dist/lightclient.js";
import { Session } from "../dist/session.js";
import { isSettled } from "../dist/settlement.js";
import { verifyStatus } from "../dist/status.js";
import { hasValidSignature } from "../dist/transfer.js";

/** @returns {unknown} */
function readVectorFile(/** @type {string} */ fileName) {
  return JSON.parse(readFileSync(new URL(`../../../protocol/testdata/${fileName}`, import.meta.url), "utf8"));
}

/** @param {string} fileName */
function loadVectors(fileName) {
  const vectors = readVectorFile(fileName);
  return (/** @type {string} */ name) => Uint8Array.from(Buffer.from(/** @type {Record<string, string>} */ (vectors)[name] ?? assert.fail(name), "hex"));
}

/**
 * Requires that verify refuses data after a change of one byte, at each multiple of stride.
 * @param {Uint8Array} data
 * @param {(data: Uint8Array) => unknown} verify
 */
function assertChangesAreRefused(data, verify, stride = 1) {
  for (const [index, byte] of data.entries()) {
    if (index % stride === 0) assert.throws(() => verify(data.with(index, byte ^ 1)), InvalidProofError, `byte ${index}`);
  }
}

const getVector = loadVectors("vectors.json");
const getStateVector = loadVectors("state_vectors.json");
const REJECTED_RESULT = 1;
const networkId = "aa0000000000000000000000000000bb";
const firstDevelopmentKey = new SigningKey(createHash("sha256").update(Uint8Array.of(13)).update(new Uint8Array(8)).digest());

function createLightClient() {
  return new LightClient({ network_id: networkId, epoch: 2, root_committee: decodeValue(getVector("root_committee"), readCommittee), fee: "0", account_price: "0", genesis_state_roots: [], genesis_timestamp_ms: 0 });
}

test("a transfer has the encoding, hash and signature of the Go client", () => {
  const transfer = decodeTransfer(getVector("transfer"));
  assert.equal(transfer.payer, "sal1nyrczk860wnxxlapa3q9z8develzggcs0gq7460lqcveggypc4cq7x7ev7");
  assert.deepEqual(encodeTransfer(transfer), getVector("transfer"));
  assert.deepEqual(computeBodyHash(transfer), getVector("transfer_body_hash"));
  assert.deepEqual(firstDevelopmentKey.signMessage(computeBodyHash(transfer)), transfer.signature);
});

test("a key file may start with a byte order mark, and no error quotes its seed", () => {
  const seed = "ab".repeat(32);
  const text = `{"version":1,"signing_seed":"${seed}"}`;
  assert.equal(SigningKey.fromKeyFile(`\ufeff${text}`).address, new SigningKey(Buffer.from(seed, "hex")).address);
  assert.throws(() => SigningKey.fromKeyFile(text.replace(`"${seed}"`, seed)), { message: "the key file is not valid JSON" });
  assert.throws(() => SigningKey.fromKeyFile(text.replace("ab", "xy")), /64 hexadecimal digits/);
});

test("signTransfer names the cause of an error", () => {
  const payee = firstDevelopmentKey.address;
  const payment = { payee, amount: 2n ** 63n };
  for (const [expectedError, override] of Object.entries({
    "expected a bigint": { payments: [{ payee, amount: /** @type {never} */ (5) }] },
    "amount is 0": { payments: [{ payee, amount: 0n }] },
    "overflows 64 bits": { payments: [payment, payment] },
    "invalid address": { payments: [{ ...payment, payee: payee.replace("z", "q") }] },
    "small-order": { payments: [{ ...payment, payee: formatAddress(new Uint8Array(32)) }] },
    "0 payments": { payments: [] },
    "reference has 34 bytes": { reference: "é".repeat(17) },
  })) {
    assert.throws(() => signTransfer(firstDevelopmentKey, { networkId, payments: [payment], ...override }), new RegExp(expectedError));
  }
});

test("S10: a long halt ages a retired committee by an hour", () => {
  const hourMs = 3_600_000n;
  const measure = (/** @type {bigint} */ height, /** @type {bigint} */ timestampMs) => measureEpoch({ height: 0n, timestampMs: 0n }, { height, timestampMs });
  assert.equal(measure(120n, 30_000n), 30_000n);
  assert.equal(measure(120n, 72n * hourMs), hourMs);
  assert.equal(measure(86_400n, 6n * hourMs), 6n * hourMs);
});

test("S10: only the exact header proof and epoch transition verify", () => {
  const stride = 7; // Most cases cost a pairing.
  const light = createLightClient();
  const verifyHeader = (/** @type {Uint8Array} */ data) => light.verifyHeader(decodeValue(data, readHeaderProof));
  verifyHeader(getVector("header_proof"));
  assertChangesAreRefused(getVector("header_proof"), verifyHeader, stride);
  light.applyTransition(getVector("epoch_transition"));
  assert.equal(light.getEpoch(), 3);
  const other = createLightClient();
  assertChangesAreRefused(getVector("epoch_transition"), (data) => other.applyTransition(data), stride);
});

test("hollow certificates are refused", () => {
  const proof = decodeValue(getVector("header_proof"), readHeaderProof);
  const identity = new Uint8Array(48).with(0, 0xc0);
  for (const [expectedError, override] of Object.entries({
    "0 signers": { signers: Uint8Array.of(0), signature: identity },
    "2 signers": { signers: Uint8Array.of(0b11) },
    "beyond 4 seats": { signers: proof.root.signers.map((byte) => byte | 0x10) },
    "certificate's signature": { signature: identity },
  })) {
    assert.throws(() => createLightClient().verifyHeader({ ...proof, root: { ...proof.root, ...override } }), new RegExp(expectedError));
  }
});

test("S7: a state proof commits only its own transfer", () => {
  const header = decodeValue(getStateVector("header"), readShardHeader);
  const transfer = decodeTransfer(getStateVector("transfer"));
  const proof = Uint8Array.of(2, 1, ...getStateVector("outcome_proof"));
  assert.equal(verifyStatus(proof, header, transfer).status, "committed");
  assertChangesAreRefused(proof, (data) => verifyStatus(data, header, transfer));
  assert.throws(() => verifyStatus(proof, { ...header, shard: header.shard + 1 }, transfer), /does not own/);
  const absent = { ...transfer, id: "ab".repeat(16) };
  assert.throws(() => verifyStatus(proof, header, { ...absent, validUntilMs: header.timestampMs }), /is not final/);
  assert.equal(verifyStatus(proof, header, { ...absent, validUntilMs: header.timestampMs - 1n }).status, "expired");
  assert.equal(verifyStatus(proof, header, { ...absent, validUntilMs: 0n }).status, "pruned");

  // The transfer is the first credit from shard 0 to shard 1.
  const { destinationMask } = verifyStatus(proof, header, transfer);
  const createHead = (/** @type {number} */ shard, /** @type {bigint[]} */ cursors, /** @type {bigint[]} */ confirmed) =>
    /** @type {import("../dist/headers.js").HeaderProof} */ ({ header: { ...header, shard, cursors }, confirmed });
  assert(isSettled(header, destinationMask, [createHead(1, [1n, 0n], [])]));
  assert(isSettled(header, destinationMask, [createHead(1, [0n, 0n], [1n, 0n])]));
  assert(!isSettled(header, destinationMask, [createHead(1, [0n, 1n], [0n, 1n]), createHead(0, [1n, 1n], [])]));
});

test("S7: the outcome of another body with the same id proves a conflict", () => {
  const header = decodeValue(getStateVector("header"), readShardHeader);
  const paid = decodeTransfer(getStateVector("transfer"));
  const other = { ...paid, reference: Uint8Array.of(9) };
  const key = computeHash(Domain.TransferKey, parseAddress(paid.payer), Buffer.from(paid.id, "hex"));
  const outcome = Uint8Array.of(...key, ...computeBodyHash(paid), 0, ...encodeUint(header.timestampMs), ...encodeUint(paid.validUntilMs - 60_000n), 1, 0);
  header.outcomeRoot = computeListRoot({ index: 0, count: 1, siblings: [] }, [computeHash(Domain.Outcome, outcome)]);
  const blockProof = Uint8Array.of(2, 0, ...outcome, 0, 1, 0);
  const pruneTimeMs = paid.validUntilMs + 61_000n;
  for (const proof of [Uint8Array.of(2, 1, ...getStateVector("outcome_proof")), blockProof]) {
    assert.equal(verifyStatus(proof, header, paid).status, "committed");
    for (const validUntilMs of [header.timestampMs - 1n, pruneTimeMs - 1n]) {
      const { outcome, ...result } = verifyStatus(proof, header, { ...other, validUntilMs });
      assert.deepEqual(result, { status: "conflict", destinationMask: 0n });
      assert.deepEqual([outcome?.anchorTimeMs, outcome?.debitIndex], [paid.validUntilMs - 60_000n, 1n]);
    }
    assert.throws(() => verifyStatus(proof, header, { ...other, validUntilMs: pruneTimeMs }), /does not exclude/);
  }
  assert.throws(() => verifyStatus(blockProof, { ...header, timestampMs: pruneTimeMs }, other), /does not exclude/);
  assert.throws(() => verifyStatus(blockProof, header, { ...other, id: "ab".repeat(16) }), /outcome's key/);
});

test("S7: an archive search reports another body with the same id", async () => {
  const transfer = signTransfer(firstDevelopmentKey, { networkId, payments: [{ payee: firstDevelopmentKey.address, amount: 1n }] });
  const other = { ...transfer, reference: Uint8Array.of(9) };
  const owner = { ...decodeValue(getVector("header_proof"), readHeaderProof).header, height: 1n, shard: 0, slotVersion: 0n };
  const searchBlock = async (/** @type {object[]} */ transfers, /** @type {number[]} */ results) => {
    const blocks = [{ header: owner, transfers, debits: results.map((result) => ({ result })), message: {} }];
    const segment = /** @type {import("../dist/archive.js").Segment} */ (/** @type {unknown} */ ({ blocks, first: owner, last: owner }));
    const search = new ArchiveSearch(transfer, owner, { fetchSegment: () => Promise.resolve(segment), fetchHead: () => Promise.resolve(owner), fetchHeads: () => Promise.resolve([]) });
    return (await search.findOutcome(transfer.validUntilMs)).receipt.status;
  };
  assert.equal(await searchBlock([other], [0]), "conflict");
  assert.equal(await searchBlock([transfer], [REJECTED_RESULT]), "rejected");
  assert.equal(await searchBlock([{ ...other, id: "ab".repeat(16) }], [0]), "expired");
});

test("a delayed replay is stale although it advances, and so is a block from the future", (context) => {
  let nowMs = 1e12;
  context.mock.method(Date, "now", () => nowMs);
  const readReplay = (/** @type {number} */ delayMs) => {
    for (const answers = new StaleAnswers(); ; nowMs += 500) {
      try {
        return answers.assertAge(BigInt(nowMs - delayMs), 10_000);
      } catch (error) {
        answers.recordError(error);
      }
    }
  };
  for (const delayMs of [-10_000, 0, 10_000]) readReplay(delayMs);
  for (const delayMs of [10_001, 11_000, 30_000, 90_000, 3_600_000]) assert.throws(() => readReplay(delayMs), ClockAheadError);
  assert.throws(() => readReplay(-10_001), (error) => error instanceof StaleError && /the local clock is wrong/.test(error.message));
});

test("S25: an ancestor proof verifies only at its height, and not after any change", () => {
  const { header } = decodeValue(getVector("header_proof"), readHeaderProof).root;
  assert.equal(verifyAncestor(getVector("ancestor_proof"), header, 2n), "0c".padEnd(32, "0"));
  assert.throws(() => verifyAncestor(getVector("ancestor_proof"), header, 3n), InvalidProofError);
  assertChangesAreRefused(getVector("ancestor_proof"), (data) => verifyAncestor(data, header, 2n), 1);
});

test("a feed cursor refuses a repeated event", () => {
  const cursor = new FeedCursor("c1.5-0.7-2");
  assert.throws(() => cursor.passEvent(1, 7n, 1), /repeated/);
  cursor.passEvent(1, 7n, 2);
  assert.throws(() => cursor.passEvent(1, 7n, 2), /repeated/);
  assert.throws(() => cursor.checkSuccessor("c1.9-0.7-2"), /would repeat/);
  assert.throws(() => cursor.checkSuccessor("c1.9-0"), /would repeat/);
  cursor.checkSuccessor("c1.5-0.7-3");
});

test("S22: a balance counts only confirmed staged credits, and a session refuses an older read", () => {
  const getBalanceVector = loadVectors("balance_vectors.json");
  const verifyVector = (/** @type {string} */ name) => verifyBalance(getBalanceVector(name), formatAddress(getBalanceVector("payee")));
  const [unconfirmed, confirmed] = [verifyVector("unconfirmed_proof"), verifyVector("confirmed_proof")];
  assert.deepEqual([unconfirmed.balance.amount, unconfirmed.balance.exists, confirmed.balance.amount, confirmed.balance.exists], [0n, false, 5n, true]);
  assert.throws(() => verifyVector("ancestor_proof"), /not the head/);
  assert.throws(() => verifyVector("other_bucket_proof"), /bucket's index/);

  const session = new Session();
  session.recordProof(confirmed.final);
  session.createCheck()(confirmed.final);
  assert.throws(() => session.createCheck()(unconfirmed.final), /behind/);
});

test("a transfer keeps its reference, and a changed one has no outcome", async () => {
  const reference = Uint8Array.of(1);
  const transfer = signTransfer(firstDevelopmentKey, { networkId, reference, payments: [{ payee: firstDevelopmentKey.address, amount: 1n }] });
  reference.fill(2);
  assert.deepEqual(transfer.reference, Uint8Array.of(1));
  const client = new Client({ urls: [await startEmptyNode()], checkpoint: createLightClient().getCheckpoint() });
  await assert.rejects(client.awaitOutcome({ ...transfer, reference }), /signature does not match/);
});

test("a node without the transition to a proof's epoch is behind, and the proof is not invalid", async () => {
  const light = new LightClient({ ...createLightClient().getCheckpoint(), epoch: 1 });
  const connection = new Connection(await startEmptyNode());
  await assert.rejects(connection.verifyPastHeader(light, decodeValue(getVector("header_proof"), readHeaderProof)), BehindError);
});

test("S11: a session refuses a lower root height in any shard, but not the lower slot version of a stalled one", () => {
  const proof = decodeValue(getVector("header_proof"), readHeaderProof);
  const createHead = (/** @type {number} */ shard, /** @type {bigint} */ height, /** @type {bigint} */ slotVersion) => ({
    ...proof,
    header: { ...proof.header, shard, slotVersion },
    root: { ...proof.root, header: { ...proof.root.header, height } },
  });
  const session = new Session();
  session.recordProof(createHead(0, 10n, 1n));
  session.createCheck()(createHead(1, 10n, 1n));
  session.createCheck()(createHead(1, 10n, 0n));
  for (const head of [createHead(1, 9n, 1n), createHead(1, 9n, 0n)]) assert.throws(() => session.createCheck()(head), BehindError);
});

test("a root certificate is verified once for all of its blocks", (context) => {
  const light = createLightClient();
  const sumSignerKeys = context.mock.method(/** @type {{ sumSignerKeys: () => unknown }} */ (/** @type {unknown} */ (light)), "sumSignerKeys");
  for (let count = 0; count < 3; count++) light.verifyHeader(decodeValue(getVector("header_proof"), readHeaderProof));
  assert.equal(sumSignerKeys.mock.callCount(), 1);
});

test("alternating certificates of one root block are each verified once", (context) => {
  const [scheme, proof] = [bls12_381.shortSignatures, decodeValue(getVector("header_proof"), readHeaderProof)];
  const pairs = [1, 2, 3, 4].map((seed) => scheme.keygen(new Uint8Array(48).fill(seed)));
  const light = new LightClient({ ...createLightClient().getCheckpoint(), root_committee: { members: [0, 1, 2, 3], keys: pairs.map(({ publicKey }) => publicKey.toHex()) } });
  const internals = /** @type {{ sumSignerKeys: () => unknown, checkRoot: (root: unknown) => { message: Uint8Array } }} */ (/** @type {unknown} */ (light));
  const message = scheme.hash(internals.checkRoot(proof.root).message, "BLS_SIG_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_");
  const proofs = [0b0111, 0b1110].map((bitmap) => {
    const signatures = pairs.filter((_, seat) => (bitmap >> seat) & 1).map(({ secretKey }) => scheme.sign(message, secretKey));
    return { ...proof, root: { ...proof.root, signers: Uint8Array.of(bitmap), signature: scheme.aggregateSignatures(signatures).toBytes() } };
  });
  const sumSignerKeys = context.mock.method(internals, "sumSignerKeys");
  for (const each of [...proofs, ...proofs, ...proofs]) light.verifyHeader(each);
  assert.equal(sumSignerKeys.mock.callCount(), 2);
  assert.throws(() => light.verifyHeader(proof), InvalidProofError, "the certificate is of other keys");
});

test("an archive search reads the other side of a gap, and a moved slot's former shard", async () => {
  const transfer = signTransfer(firstDevelopmentKey, { networkId, payments: [{ payee: firstDevelopmentKey.address, amount: 1n }] });
  const owner = { ...decodeValue(getVector("header_proof"), readHeaderProof).header, shard: 1, shardCount: 2, slotVersion: 1n };
  const blocks = [{ header: owner, transfers: [transfer], debits: [{ result: REJECTED_RESULT }], message: {} }];
  const segment = /** @type {import("../dist/archive.js").Segment} */ (/** @type {unknown} */ ({ blocks, first: owner, last: owner }));
  /** @param {(query: import("../dist/archive.js").SegmentQuery) => boolean} isStored */
  const searchArchive = (isStored) =>
    new ArchiveSearch(transfer, owner, {
      fetchSegment: (query) => (isStored(query) ? Promise.resolve(segment) : Promise.reject(new MissingSegmentError("pruned"))),
      fetchHead: () => Promise.resolve(owner),
      fetchHeads: () => Promise.resolve([]),
    }).findOutcome(transfer.validUntilMs);
  assert.equal((await searchArchive(({ timestampMs }) => timestampMs < transfer.validUntilMs)).receipt.status, "rejected");
  assert.equal((await searchArchive(({ shard }) => shard !== owner.shard)).receipt.status, "rejected");
  await assert.rejects(searchArchive(() => false), MissingSegmentError);
});

test("an archive search passes over inactive shards, and starts at the last block of one that has just retired", async () => {
  const transfer = signTransfer(firstDevelopmentKey, { networkId, payments: [{ payee: firstDevelopmentKey.address, amount: 1n }] });
  const base = { ...decodeValue(getVector("header_proof"), readHeaderProof).header, shardCount: 4, activeShardCount: 1, height: 1n };
  const owner = { ...base, shard: 0, slotVersion: 2n };
  const heads = [owner, { ...base, shard: 1, timestampMs: transfer.validUntilMs }, { ...base, shard: 2, timestampMs: 1n }, { ...base, shard: 3, height: 0n }];
  /** @param {import("../dist/index.js").Transfer[]} retiredTransfers */
  const searchArchive = (retiredTransfers) =>
    new ArchiveSearch(transfer, owner, {
      fetchSegment: ({ shard, child }) => {
        assert.ok(shard === 0 || (shard === 1 && child?.height === 2n));
        const header = { ...base, shard, slotVersion: 1n };
        const blocks = [{ header, transfers: shard === 1 ? retiredTransfers : [], debits: [{ result: REJECTED_RESULT }], message: {} }];
        return Promise.resolve(/** @type {import("../dist/archive.js").Segment} */ (/** @type {unknown} */ ({ blocks, first: header, last: header })));
      },
      fetchHead: () => Promise.resolve(owner),
      fetchHeads: () => Promise.resolve(heads),
    }).findOutcome(transfer.validUntilMs);
  assert.equal((await searchArchive([])).receipt.status, "expired");
  assert.equal((await searchArchive([transfer])).receipt.status, "rejected");
});

/**
 * @typedef {object} ClientInternals
 * @property {Session} session
 * @property {(query: object, signal: AbortSignal) => Promise<unknown>} fetchSegment
 * @property {(transfer: object, pruned: object, watermarkMs: bigint, options: object) => Promise<unknown>} searchArchive
 */

/** @param {string[]} urls */
function createClientInternals(...urls) {
  return /** @type {ClientInternals} */ (/** @type {unknown} */ (new Client({ urls, checkpoint: createLightClient().getCheckpoint() })));
}

test("a segment is missing only if most nodes deny it", async (context) => {
  const call = new AbortController();
  let refusalCount = 0;
  context.mock.method(globalThis, "fetch", (/** @type {string} */ url) => {
    if (!url.includes("denying")) return Promise.resolve(new Response(null, { status: 503 }));
    if (++refusalCount > 4) call.abort();
    return Promise.resolve(Response.json({ code: "not_found", message: "pruned" }, { status: 404 }));
  });
  const fetchSegment = (/** @type {string} */ second, /** @type {AbortSignal} */ signal) =>
    createClientInternals("http://127.0.0.1/denying", `http://127.0.0.1/${second}`).fetchSegment({ shard: 0, timestampMs: 1n }, signal);
  await assert.rejects(fetchSegment("busy", call.signal), { name: "ConnectError" });
  await assert.rejects(fetchSegment("denying-too", context.signal), MissingSegmentError);
});

test("an archive search reads the other shards before it waits for an unavailable one", async (context) => {
  const call = new AbortController();
  /** @type {number[]} */
  const shards = [];
  context.mock.method(globalThis, "fetch", (/** @type {string} */ url, /** @type {{ body: Uint8Array }} */ { body }) => {
    if (url.endsWith("/GetSegment") && shards.push(fromBinary(GetSegmentRequestSchema, body).shard) > 16) call.abort();
    return Promise.resolve(Response.json({ code: "unavailable" }, { status: 503 }));
  });
  const proof = decodeValue(getVector("header_proof"), readHeaderProof);
  const pruned = { ...proof, header: { ...proof.header, shard: 0, shardCount: 2, slotVersion: 1n } };
  const transfer = signTransfer(firstDevelopmentKey, { networkId, payments: [{ payee: firstDevelopmentKey.address, amount: 1n }] });
  const client = createClientInternals(...[..."abcd"].map((name) => `http://127.0.0.1/${name}`));
  await assert.rejects(client.searchArchive(transfer, pruned, transfer.validUntilMs, { signal: call.signal }));
  assert.deepEqual(shards.filter((shard, index) => shard !== shards[index - 1]), [0, 1, 0]);
});

test("S11: a balance must reflect a credit that the archive has proved", async (context) => {
  const proof = decodeValue(getVector("header_proof"), readHeaderProof);
  const header = { ...proof.header, shard: 0, shardCount: 2, slotVersion: 1n, sent: [0n, 5n] };
  context.mock.method(ArchiveSearch.prototype, "findOutcome", () => Promise.resolve({ receipt: { status: "committed" }, header }));
  const client = createClientInternals(await startEmptyNode());
  await client.searchArchive(signTransfer(firstDevelopmentKey, { networkId, payments: [{ payee: firstDevelopmentKey.address, amount: 1n }] }), proof, 0n, {});
  const checkPayeeHead = (/** @type {bigint} */ position) => client.session.createCheck()({ ...proof, confirmed: [], header: { ...header, shard: 1, cursors: [position, 0n] } });
  checkPayeeHead(5n);
  assert.throws(() => checkPayeeHead(4n), BehindError);
});

/** Returns the URL of a server that answers each call with an empty message. */
async function startEmptyNode() {
  const server = createServer((_, response) => response.writeHead(200, { "Content-Type": "application/proto", Connection: "close" }).end());
  await once(server.listen(0, "127.0.0.1").unref(), "listening");
  return `http://127.0.0.1:${/** @type {import("node:net").AddressInfo} */ (server.address()).port}`;
}

test("a body with a slot import and a witness hash proves its payouts", () => {
  const { payouts } = verifyBody(getVector("body_proof"), { payloadRoot: getVector("body_payload_root") });
  assert.deepEqual(payouts, decodeTransfer(getVector("transfer")).payments.slice(0, 1));
});

test("an argument of a wrong type throws before anything is signed", (context) => {
  const signMessage = context.mock.method(firstDevelopmentKey, "signMessage");
  const payment = { payee: firstDevelopmentKey.address, amount: 1n };
  const wrongReferences = [17, 17n, new ArrayBuffer(4), new Uint16Array([300]), new DataView(new ArrayBuffer(1)), [1, 2], {}, null, true, new Date()];
  for (const override of [
    ...wrongReferences.map((reference) => ({ reference })),
    { maxCharge: 5 },
    { maxCharge: "5" },
    { validUntilMs: Date.now() },
    { networkId: 7 },
    { memo: "order 17" },
    { payments: payment },
    { payments: [{ ...payment, reference: "order 17" }] },
    { payments: [{ ...payment, payee: parseAddress(payment.payee) }] },
  ]) {
    const options = /** @type {import("salvora").TransferOptions} */ (/** @type {unknown} */ ({ networkId, payments: [payment], ...override }));
    assert.throws(() => signTransfer(firstDevelopmentKey, options), TypeError, Object.keys(override).join());
  }
  assert.throws(() => signTransfer(firstDevelopmentKey, { networkId, payments: [payment], reference: "\ud800" }), /surrogate/);
  assert.equal(signMessage.mock.callCount(), 0);
  assert.deepEqual(signTransfer(firstDevelopmentKey, { networkId, payments: [payment], reference: Buffer.of(1, 2) }).reference, Uint8Array.of(1, 2));
  for (const seed of [32, "ab".repeat(16), new ArrayBuffer(32)]) assert.throws(() => new SigningKey(/** @type {never} */ (seed)), TypeError);
});

test("the bond address has no feed", async () => {
  const address = formatAddress(Buffer.from("Salvora validator bond, format 1"));
  const feed = watchPayments({ url: "http://127.0.0.1:0", address, checkpoint: createLightClient().getCheckpoint(), signal: AbortSignal.abort() });
  await assert.rejects(feed.next(), /the bond address has no account/);
});

test("holds, vouchers and their transfers match the Go vectors", async () => {
  /** @type {unknown} */
  const parsed = JSON.parse(readFileSync(new URL("../../../protocol/testdata/hold_vectors.json", import.meta.url), "utf8"));
  const { id, voucher: voucherText } = /** @type {{ id: string, voucher: string }} */ (parsed);
  const getVector = loadVectors("hold_vectors.json");
  const [hold, voucher] = [parseHold(id), parseVoucher(voucherText)];
  assert.deepEqual([formatHold(hold), formatVoucher(voucher), computeHoldHash(hold)], [id, voucherText, getVector("hash")]);
  for (const kind of ["open", "capture", "void"]) {
    const transfer = decodeTransfer(getVector(kind));
    assert.deepEqual([transfer.hold?.kind, transfer.hold?.terms, encodeTransfer(transfer)], [kind, hold, getVector(kind)]);
    assert(hasValidSignature(transfer));
  }
  assert(isValidVoucher(hold, voucher));
  assert(!isValidVoucher({ ...hold, amount: hold.amount + 1n }, voucher) && !isValidVoucher(hold, { ...voucher, amount: voucher.amount + 1n }));
  for (let length = 0; length < id.length; length++) assert.throws(() => parseHold(id.slice(0, length)), RangeError);

  const key = SigningKey.generate();
  const own = { ...hold, voucherKey: key.address };
  for (const signer of [SigningKey.fromKeyFile(key.toKeyFile()), await WebCryptoKey.fromSigningKey(key)]) {
    assert(isValidVoucher(own, await signVoucher(signer, own, { sequence: 1n, amount: 5n })));
    await assert.rejects(signVoucher(signer, hold, { sequence: 1n, amount: 5n }), /expected the hold's voucher key/);
  }
});

test("a payment request has one meaning, or is refused", () => {
  const request = { networkId: "ab".repeat(16), payee: SigningKey.generate().address, amount: 2n ** 53n + 1n, reference: "Bestellung 7 & größer+" };
  const uri = formatPaymentRequest(request);
  assert.deepEqual(parsePaymentRequest(` ${uri.replace(`salvora:${request.payee}`, `salvora:${request.payee}`.toUpperCase())}\n`), request);
  const { payee, network, references, invalid } = /** @type {{ payee: string, network: string, references: Record<string, string>, invalid: string[] }} */ (readVectorFile("payment_request_vectors.json"));
  const parseTemplate = (/** @type {string} */ template) => parsePaymentRequest(template.replace("PAYEE", payee).replace("NETWORK", network));
  for (const [template, reference] of Object.entries(references)) assert.deepEqual(parseTemplate(template), { networkId: network, payee, amount: 5n, reference }, template);
  for (const template of invalid) assert.throws(() => parseTemplate(template), RangeError, template);
});
