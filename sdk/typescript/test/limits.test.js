// Runs the client against a local server that sends oversized messages.
import assert from "node:assert/strict";
import { once } from "node:events";
import { createServer } from "node:http";
import { test } from "node:test";

import { create, toBinary } from "@bufbuild/protobuf";

import { Connection } from "../dist/connection.js";
import { decodeValue, encodeUint } from "../dist/encoding.js";
import { WatchPaymentsResponseSchema } from "../dist/generated/salvora/v1/gateway_pb.js";
import { computeHash, Domain } from "../dist/hashing.js";
import { readProvenRecord } from "../dist/trie.js";

const MIB = 1 << 20;

/**
 * @param {import("node:test").TestContext} context
 * @param {string} contentType
 * @param {Uint8Array} body of every response
 */
async function connectToServer(context, contentType, body) {
  const server = createServer((_, response) => response.writeHead(200, { "Content-Type": contentType }).end(body));
  await once(server.listen(0, "127.0.0.1"), "listening");
  context.after(() => server.close().closeAllConnections());
  return new Connection(`http://127.0.0.1:${/** @type {import("node:net").AddressInfo} */ (server.address()).port}`);
}

/** @param {number} length */
function encodeEnvelopeHeader(length) {
  const header = Buffer.alloc(5);
  header.writeUInt32BE(length, 1);
  return header;
}

test("an oversized response is refused", async (context) => {
  const connection = await connectToServer(context, "application/proto", Buffer.alloc(16 * MIB + 1));
  await assert.rejects(connection.ledger.getEpochTransitions({}), /message exceeds 16777216 bytes/);
});

test("the size limit applies to each message of a stream", async (context) => {
  const message = toBinary(WatchPaymentsResponseSchema, create(WatchPaymentsResponseSchema, { cursor: "0".repeat(MIB) }));
  const envelopes = Array.from({ length: 32 }, () => [encodeEnvelopeHeader(message.length), message]).flat();
  const connection = await connectToServer(context, "application/connect+proto", Buffer.concat([...envelopes, encodeEnvelopeHeader(16 * MIB + 1)]));
  let byteCount = 0;
  await assert.rejects(async () => {
    for await (const response of connection.gateway.watchPayments({})) byteCount += response.cursor.length;
  }, /message exceeds 16777216 bytes/);
  assert.ok(byteCount > 16 * MIB);
});

/**
 * Returns a balanced trie of leafCount empty subtrees.
 * @param {number} leafCount
 * @returns {{ encoding: Uint8Array, hash: Uint8Array }}
 */
function buildEmptyTrie(leafCount) {
  if (leafCount === 1) return { encoding: new Uint8Array(34), hash: new Uint8Array(32) };
  const [left, right, count] = [buildEmptyTrie(Math.floor(leafCount / 2)), buildEmptyTrie(Math.ceil(leafCount / 2)), new Uint8Array(4)];
  return { encoding: Uint8Array.of(2, ...left.encoding, ...right.encoding), hash: computeHash(Domain.TrieBranch, left.hash, count, right.hash, count) };
}

test("a trie proof with more nodes than one path is refused, although its root matches", () => {
  const layout = { recordSize: 28, partitionBits: 12, leafCapacity: 20 };
  const readProof = (/** @type {number} */ leafCount) => {
    const { encoding, hash } = buildEmptyTrie(leafCount);
    const data = Uint8Array.of(...encodeUint(2 * leafCount - 1), ...encoding);
    return decodeValue(data, (reader) => readProvenRecord(reader, layout, { hash, count: 0 }, new Uint8Array(20)));
  };
  assert.equal(readProof(layout.partitionBits + 1), undefined);
  assert.throws(() => readProof(layout.partitionBits + 2), { name: "InvalidProofError", message: /27 exceeds 25/ });
});
