// A seller or a buyer for paidconformance.test.js. Both end with their input.
//
// With `sell KEY GATEWAY_URL DIRECTORY MARGIN_MS` it prints its URL. /paid costs 5, and its query has the handler's status and mode.
// /moved and the mode "moved" redirect to it for free, /capture calls captureAll, /release continues the handlers of the modes "wait"
// and "implicit", and /uploads counts the bodies that the mode "upload" has read.
// With `buy KEY`, each input line { hold, url, count, timeoutMs } starts count requests, and an output line has their results.
import { EventEmitter, once } from "node:events";
import { createReadStream, readFileSync } from "node:fs";
import { createServer } from "node:http";
import { createInterface } from "node:readline";
import { pipeline } from "node:stream";

import { Client, createPayingFetch, parseHold, SigningKey } from "salvora";
import { PaymentServer } from "salvora/x402-server";

const PRICE = 5n;

const [role, keyPath = "", gatewayURL = "", directory = "", marginMs] = process.argv.slice(2);
const parseJSON = (/** @type {string} */ text) => /** @type {unknown} */ (JSON.parse(text));
const checkpoint = /** @type {import("salvora").Checkpoint} */ (parseJSON(readFileSync("checkpoint.json", "utf8")));
const key = SigningKey.fromKeyFile(readFileSync(keyPath, "utf8"));
const killProcess = () => process.kill(process.pid, "SIGKILL");
const releases = new EventEmitter().setMaxListeners(0);
let uploadCount = 0;

/**
 * @param {import("node:http").ServerResponse} response
 * @param {string | null} mode
 * @param {number} status
 */
async function handleRequest(response, mode, status) {
  if (mode === "kill-in-handler") return killProcess();
  if (mode === "kill-after-output") return response.writeHead(status, { "Content-Length": 0 }).flushHeaders(), killProcess();
  if (mode === "abort-after-status") response.writeHead(status);
  if (mode?.startsWith("abort")) return pipeline(createReadStream("missing-file"), response, () => undefined);
  if (mode === "redirect") return response.writeHead(302, { Location: "/paid" }).end();
  if (mode === "cache") return response.writeHead(status, { "Cache-Control": "public, max-age=60, s-maxage=60", "X-Accel-Expires": 60 }).end();
  if (mode === "socket") return response.req.socket.end("HTTP/1.1 200 OK\r\nConnection: close\r\nContent-Length: 0\r\n\r\n");
  if (mode === "wait" || mode === "implicit" || mode === "upload") {
    console.log(`waiting ${status}`);
    if (mode !== "upload") await once(releases, "release");
  }
  if (mode === "implicit") return response.end();
  try {
    if (mode === "invalid-output") response.end(42);
    if (mode === "upload") await response.req.toArray().then(() => uploadCount++);
  } catch {
    return response.writeHead(500).end();
  }
  return response.writeHead(status).end("content");
}

async function runSeller() {
  const payments = await PaymentServer.open({ client: new Client({ urls: [gatewayURL], checkpoint }), captureKey: key, directory, captureMarginMs: Number(marginMs) });
  const server = createServer((request, response) => {
    const { pathname, searchParams } = new URL(String(request.url), "http://localhost");
    const [mode, status] = [searchParams.get("mode"), Number(searchParams.get("status") ?? 200)];
    if (mode === "kill-before-output") {
      const end = response.end.bind(response);
      response.end = /** @type {typeof end} */ ((/** @type {string} */ text) => (response.statusCode === 200 && killProcess(), end(text)));
    }
    if (pathname === "/moved" || mode === "moved") response.writeHead(status, { Location: "/paid" }).end();
    else if (pathname === "/uploads") response.end(String(uploadCount));
    else if (pathname === "/capture") payments.captureAll().then(() => response.end("collected"), (error) => response.end(String(error)));
    else if (pathname === "/release") response.end(String(releases.emit("release")));
    else payments.requirePayment(PRICE)(request, response, () => void handleRequest(response, mode, status));
  });
  await once(server.listen(0, "127.0.0.1"), "listening");
  console.log(`http://127.0.0.1:${/** @type {import("node:net").AddressInfo} */ (server.address()).port}`);
  await once(process.stdin.resume(), "end");
}

async function runBuyer() {
  /** @type {Map<string, typeof fetch>} */
  const agents = new Map();
  for await (const line of createInterface(process.stdin)) {
    const { hold, url, count, timeoutMs } = /** @type {{ hold: string, url: string, count: number, timeoutMs: number }} */ (parseJSON(line));
    const fetchPaid = agents.get(hold) ?? (await createPayingFetch({ networkId: checkpoint.network_id, voucherKey: key, maxPrice: PRICE, holds: [parseHold(hold)] }));
    agents.set(hold, fetchPaid);
    const buyRequest = async () => {
      const { status, headers } = await fetchPaid(url, { method: "POST", signal: AbortSignal.timeout(timeoutMs) });
      return url.endsWith("mode=cache") ? `${headers.get("Cache-Control")}${headers.get("X-Accel-Expires") ?? ""}` : String(status);
    };
    console.log(JSON.stringify(await Promise.all(Array.from({ length: count }, () => buyRequest().catch(() => "error")))));
  }
}

await (role === "sell" ? runSeller() : runBuyer());
process.exit();
