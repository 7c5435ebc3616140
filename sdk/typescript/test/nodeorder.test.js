// Runs the client against local servers that never answer.
import assert from "node:assert/strict";
import { once } from "node:events";
import { readFileSync } from "node:fs";
import { createServer } from "node:http";
import { test } from "node:test";

import { Client, SigningKey } from "salvora";

import { decodeValue } from "../dist/encoding.js";
import { readCommittee } from "../dist/headers.js";

/** @type {unknown} */
const vectorFile = JSON.parse(readFileSync(new URL("../../../protocol/testdata/vectors.json", import.meta.url), "utf8"));
const vectors = /** @type {{ root_committee: string }} */ (vectorFile);
const committee = decodeValue(Uint8Array.from(Buffer.from(vectors.root_committee, "hex")), readCommittee);
const checkpoint = { network_id: "00".repeat(16), epoch: 2, root_committee: committee, fee: "0", account_price: "0", genesis_state_roots: [], genesis_timestamp_ms: 0 };
const { address } = new SigningKey(new Uint8Array(32));

test("L7: a call that times out at a hung node lets the next call start at another", async (context) => {
  const nodeCount = 3;
  /** @type {number[]} */
  const askedIndices = [];
  let controller = new AbortController();
  const urls = [];
  for (let index = 0; index < nodeCount; index++) {
    const server = createServer(() => {
      askedIndices.push(index);
      controller.abort();
    });
    await once(server.listen(0, "127.0.0.1"), "listening");
    context.after(() => server.close().closeAllConnections());
    urls.push(`http://127.0.0.1:${/** @type {import("node:net").AddressInfo} */ (server.address()).port}`);
  }
  const client = new Client({ urls, checkpoint });
  for (let callCount = 0; callCount <= nodeCount; callCount++) {
    controller = new AbortController();
    await assert.rejects(client.getBalance(address, { signal: controller.signal }));
  }
  assert.deepEqual(askedIndices, [0, 1, 2, 0]);
});
