// Runs the client against a local server that sends oversized messages.
import assert from "node:assert/strict";
import { once } from "node:events";
import { createServer } from "node:http";
import { test } from "node:test";

import { create, toBinary } from "@bufbuild/protobuf";

import { Connection } from "../dist/connection.js";
import { WatchPaymentsResponseSchema } from "../dist/generated/salvora/v1/gateway_pb.js";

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
