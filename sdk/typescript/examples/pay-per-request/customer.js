// Buys three numbers. The first request opens a hold, and the others need no ledger.
import { readFileSync } from "node:fs";

import { createPayingFetch, SigningKey } from "salvora";

import { parseCommandLine } from "./arguments.js";

const { flags, client } = parseCommandLine(["key", "server"]);
const fetchPaid = await createPayingFetch({
  networkId: client.getCheckpoint().network_id,
  voucherKey: SigningKey.generate(),
  maxPrice: 10n,
  wallet: { client, key: SigningKey.fromKeyFile(readFileSync(flags.key, "utf8")), holdAmount: 100n },
});
for (let count = 0; count < 3; count++) {
  const response = await fetchPaid(`${flags.server}/number`);
  console.log(response.status, (await response.text()).trim());
}
