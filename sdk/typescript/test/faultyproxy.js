// A reverse proxy that delays, replays and fails responses. It alters none.
import { createHash } from "node:crypto";
import { once } from "node:events";
import { createServer, request as sendRequest } from "node:http";
import { buffer } from "node:stream/consumers";
import { setTimeout } from "node:timers/promises";

/** @import { IncomingMessage, ServerResponse } from "node:http" */
/** @typedef {{ path: string, address?: string, contentType: string, chunks: Buffer[] }} Recording */

const MAX_DELAY_MS = 2_000;
/** Streams are cut after this time, so that each feed reconnects often. */
const MAX_STREAM_MS = 1_500;
const FAULTS = /** @type {const} */ (["delay", "replay", "replay", "replayOtherAccount", "404", "502", "pruned", "reset", "truncate"]);

export class FaultyProxy {
  /** The share of requests that get a fault. */
  faultRate = 0;
  /** @type {Map<string, number>} */
  faultCounts = new Map();
  /** @type {Recording[]} */
  #recordings = [];
  /** @type {Recording[] | undefined} */
  #snapshot;
  #frozenSuffix = "";
  #drawCount = 0;
  #upstreamURL;
  #server = createServer((request, response) => void this.#handleRequest(request, response).catch(() => response.destroy()));

  /** @param {string} upstreamURL */
  constructor(upstreamURL) {
    this.#upstreamURL = upstreamURL;
  }

  /** Returns the proxy's URL. */
  async startServer() {
    await once(this.#server.listen(0, "127.0.0.1"), "listening");
    return `http://127.0.0.1:${/** @type {import("node:net").AddressInfo} */ (this.#server.address()).port}`;
  }

  stopServer() {
    this.#server.close().closeAllConnections();
  }

  /** Until the returned function is called, answers each path that ends with suffix with the latest response so far for its account. */
  freezeResponses(suffix = "") {
    [this.#snapshot, this.#frozenSuffix] = [[...this.#recordings], suffix];
    return () => (this.#snapshot = undefined);
  }

  /** Returns the next number in [0, 1) of a fixed sequence. */
  #drawNumber() {
    return createHash("sha256").update(String(this.#drawCount++)).digest().readUInt32BE() / 2 ** 32;
  }

  /**
   * @template T
   * @param {readonly T[]} values
   */
  #drawElement(values) {
    return values[Math.floor(this.#drawNumber() * values.length)];
  }

  /**
   * @param {IncomingMessage} request
   * @param {ServerResponse} response
   */
  async #handleRequest(request, response) {
    const [path, body] = [String(request.url), await buffer(request)];
    const address = /sal1[a-z0-9]{58}/.exec(body.toString("latin1"))?.[0];
    const recordings = (this.#snapshot ?? this.#recordings).filter((recording) => recording.path === path);
    const ownRecordings = recordings.filter((recording) => recording.address === address);
    if (this.#snapshot && path.endsWith(this.#frozenSuffix)) return replayResponse(ownRecordings.at(-1), response);

    const fault = this.#drawNumber() < this.faultRate ? this.#drawElement(FAULTS) : undefined;
    if (fault) this.faultCounts.set(fault, (this.faultCounts.get(fault) ?? 0) + 1);
    if (fault === "replay" || fault === "replayOtherAccount") return replayResponse(this.#drawElement(fault === "replay" ? ownRecordings : recordings), response);
    if (fault === "404" || fault === "502") return response.writeHead(Number(fault)).end();
    if (fault === "pruned") return response.writeHead(404, { "Content-Type": "application/json" }).end('{"code":"not_found","message":"pruned"}');
    if (fault === "reset") return response.destroy();

    const forwarded = sendRequest(this.#upstreamURL + path, { method: request.method, headers: request.headers, agent: false });
    forwarded.on("error", () => response.destroy()).end(body);
    response.on("close", () => forwarded.destroy());
    /** @type {IncomingMessage} */
    const upstream = await new Promise((resolve, reject) => forwarded.once("response", resolve).once("error", reject));
    if (fault === "delay") await setTimeout(this.#drawNumber() * MAX_DELAY_MS);
    if (path.endsWith("WatchPayments")) void setTimeout(this.#drawNumber() * MAX_STREAM_MS).then(() => response.destroy());
    /** @type {Recording} */
    const recording = { path, address, contentType: upstream.headers["content-type"] ?? "", chunks: [] };
    response.writeHead(Number(upstream.statusCode), { "Content-Type": recording.contentType });
    try {
      for await (const chunk of /** @type {AsyncIterable<Buffer>} */ (upstream)) {
        if (fault === "truncate") return response.write(chunk.subarray(0, chunk.length / 2), () => response.destroy());
        recording.chunks.push(chunk);
        response.write(chunk);
      }
    } finally {
      if (upstream.statusCode === 200 && recording.chunks.length > 0) this.#recordings.push(recording);
    }
    return response.end();
  }
}

/**
 * @param {Recording | undefined} recording
 * @param {ServerResponse} response
 */
function replayResponse(recording, response) {
  if (!recording) return response.writeHead(503).end();
  return response.writeHead(200, { "Content-Type": recording.contentType }).end(Buffer.concat(recording.chunks));
}
