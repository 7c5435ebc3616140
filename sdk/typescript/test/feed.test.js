// Follows accounts on a real cluster that charges fees.
import assert from "node:assert/strict";
import { randomBytes } from "node:crypto";
import { readFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";

import { Client, SigningKey, signTransfer, watchPayments } from "salvora";

import { startNetwork } from "../../../internal/service/dashboard/testnetwork.js";

const FEE = 100n;
const ACCOUNT_PRICE = 1000n;
const OPENING_BALANCE = 1_000_000n;

const { directory, gatewayURL: url, runCommand } = await startNetwork("--fee", `${FEE}`, "--account-price", `${ACCOUNT_PRICE}`);
const runJSONCommand = (/** @type {string[]} */ ...command) => /** @type {unknown} */ (JSON.parse(runCommand(...command)));
const checkpoint = /** @type {import("salvora").Checkpoint} */ (runJSONCommand("checkpoint", "--dir", "net"));
runCommand("key", "development", "--index", "0", "--out", "payer.json");
const payer = SigningKey.fromKeyFile(readFileSync(join(directory, "payer.json"), "utf8"));
const client = new Client({ urls: [url], checkpoint });

test("a payer's feed sums to its balance, with fees and account prices", async () => {
  for (const amounts of [[3n, 4n, ACCOUNT_PRICE], [2n ** 60n]]) {
    const payments = amounts.map((amount) => ({ payee: new SigningKey(randomBytes(32)).address, amount }));
    await client.submitTransfer(signTransfer(payer, { networkId: checkpoint.network_id, payments }));
  }
  let balance = OPENING_BALANCE;
  for await (const { events } of watchPayments({ url, address: payer.address, checkpoint, signal: AbortSignal.timeout(60_000) })) {
    for (const event of events) balance += event.received - event.sent - event.feeCount * FEE - event.newPayeeCount * ACCOUNT_PRICE;
    if (events.at(-1)?.status === "rejected") break;
  }
  assert.equal(balance, OPENING_BALANCE - 1007n - 4n * FEE - 2n * ACCOUNT_PRICE);
  assert.equal(balance, (await client.getBalance(payer.address)).amount);
});

test("a validator's payouts sum to its balance", async () => {
  const { identity } = /** @type {{ identity: string }} */ (runJSONCommand("validator", "status", "--config", "net/validators/0/config.toml", "--json"));
  let balance = 0n;
  for await (const { payouts } of watchPayments({ url, address: identity, checkpoint, signal: AbortSignal.timeout(90_000) })) {
    for (const { amount } of payouts) balance += amount;
    if (balance > 0n && balance === (await client.getBalance(identity)).amount) return;
  }
  assert.fail(`the payouts sum to ${balance}, which is zero or not the balance`);
});
