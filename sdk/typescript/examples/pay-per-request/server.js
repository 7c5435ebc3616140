// Sells one random number for each payment at /number. / is free.
import { randomInt } from "node:crypto";
import { readFileSync } from "node:fs";
import { createServer } from "node:http";

import { SigningKey } from "salvora";
import { PaymentServer } from "salvora/x402-server";

import { parseCommandLine } from "./arguments.js";

const PRICE = 5n;

const { flags, client } = parseCommandLine(["key", "data", "port"]);
const payments = await PaymentServer.open({ client, captureKey: SigningKey.fromKeyFile(readFileSync(flags.key, "utf8")), directory: flags.data });
const requirePayment = payments.requirePayment(PRICE);

const server = createServer((request, response) => {
  if (request.url === "/number") requirePayment(request, response, () => response.end(`${randomInt(1000)}\n`));
  else if (request.url === "/") response.end(`A number costs ${PRICE}\n`);
  else requirePayment(request, response, () => response.writeHead(404).end()); // A failed request costs nothing.
});
server.listen(Number(flags.port), "127.0.0.1", () => console.log(`http://127.0.0.1:${/** @type {import("node:net").AddressInfo} */ (server.address()).port}`));

async function stopServer() {
  await new Promise((resolve) => server.close(resolve)); // It waits for the requests in flight.
  await payments.captureAll();
  await payments.close();
  process.exit();
}
for (const signal of ["SIGINT", "SIGTERM"]) process.once(signal, () => void stopServer());
