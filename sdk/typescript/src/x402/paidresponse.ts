/// <reference types="node" />
import type { OutgoingHttpHeader, OutgoingHttpHeaders, ServerResponse } from "node:http";
import type { Http2ServerResponse } from "node:http2";

import { encodeHeader, HEADER_RESPONSE, Reason } from "./messages.js";
import { UncollectableError } from "./schedule.js";
import type { PaidRequest } from "./session.js";
import type { SessionStore } from "./store.js";

/** The directives of Cache-Control for the buyer's own cache. A list of fields concerns shared caches. */
const PRIVATE_DIRECTIVE = /^(no-store|no-cache|max-age|must-revalidate|no-transform|immutable|stale-while-revalidate|stale-if-error)(=[^"]*)?$/i;
/** A proxy prefers these to Cache-Control. */
const PROXY_CACHE_HEADER = /^(surrogate-control|x-accel-expires|.+-cache-control)$/;

type Method = (...parameters: unknown[]) => unknown;
type MethodName = "writeHead" | "write" | "end" | "flushHeaders" | "destroy";

interface PaidResponseOptions {
  store: SessionStore;
  network: string;
  /** The time for which a handler can still succeed after its client has gone. */
  abandonedTimeoutMs: number;
  onError: (error: unknown) => void;
}

/** The response of node:http2 has its state in a stream. */
function getStream(response: ServerResponse): { destroyed: boolean } {
  return (response as unknown as Partial<Http2ServerResponse>).stream ?? response;
}

/** Reports whether the application has answered, or the client has gone. */
export function hasEnded(response: ServerResponse): boolean {
  return response.headersSent || getStream(response).destroyed;
}

/** Answers 503. */
export function writeFailure(response: ServerResponse, network: string, error: unknown): void {
  const text = error instanceof UncollectableError ? error.message : "the payment could not be checked, and nothing was charged";
  response.setHeader(HEADER_RESPONSE, encodeHeader({ success: false, errorReason: Reason.NotServed, transaction: "", network }));
  response.writeHead(503, { "Content-Type": "text/plain" }).end(`${text}\n`);
}

/** Sets the last parameter of writeHead, which would override each header that is set before the call. */
function applyHeaders(response: ServerResponse, headers: OutgoingHttpHeaders | OutgoingHttpHeader[]): void {
  const isFlat = Array.isArray(headers) && !Array.isArray(headers[0]);
  const entries = isFlat ? headers.flatMap((name, index) => (index % 2 === 0 ? [[name, headers[index + 1]]] : [])) : Array.isArray(headers) ? headers : Object.entries(headers);
  const names = new Set<string>();
  for (const [name, value] of entries as [string, string][]) {
    if (names.has(name.toLowerCase())) response.appendHeader(name, value);
    else response.setHeader(name, value);
    names.add(name.toLowerCase());
  }
}

function forbidSharedCaching(response: ServerResponse): void {
  const directives = String(response.getHeader("Cache-Control") ?? "").split(",").map((directive) => directive.trim());
  response.setHeader("Cache-Control", ["private", ...directives.filter((directive) => PRIVATE_DIRECTIVE.test(directive))].join(", "));
  for (const name of response.getHeaderNames()) if (PROXY_CACHE_HEADER.test(name)) response.removeHeader(name);
}

/** Charges a request when its successful response begins, and withholds a response that it cannot charge. */
export class PaidResponse {
  /** Of writeHead. node:http sends no byte before the next write, end or flushHeaders. */
  private status?: number;
  private state: "waiting" | "begun" | "withheld" = "waiting";
  private isFinished = false;
  private timer?: NodeJS.Timeout;

  constructor(
    private readonly response: ServerResponse,
    private readonly request: PaidRequest,
    private readonly options: PaidResponseOptions,
  ) {}

  /** Throws what next throws, after it has ended the request. */
  async runHandler(next: () => unknown): Promise<void> {
    const { response } = this;
    const methods = response as unknown as Record<MethodName, Method>;
    const wrapMethod = (name: MethodName, wrapper: (original: Method, parameters: unknown[]) => unknown) => {
      const original = methods[name].bind(response);
      methods[name] = (...parameters) => wrapper(original, parameters);
    };
    wrapMethod("writeHead", (writeHead, parameters) => this.writeHeader(writeHead, parameters));
    for (const name of ["write", "end", "flushHeaders"] as const) {
      wrapMethod(name, (original, parameters) => {
        if (this.beginResponse(this.status ?? response.statusCode)) return original(...parameters);
        const callback = parameters.at(-1);
        if (typeof callback === "function") process.nextTick(callback, new Error("the response is withheld, because it cannot be charged"));
        return name === "write" || response;
      });
    }
    wrapMethod("destroy", (destroy, parameters) => {
      if (this.state === "waiting") this.finishRequest(false);
      return destroy(...parameters);
    });
    response.once("close", () => {
      if (this.state !== "waiting") this.finishRequest(true);
      else if (!this.isFinished) this.timer = setTimeout(() => this.finishRequest(false), Math.min(this.options.abandonedTimeoutMs, 2 ** 31 - 1)).unref();
    });
    try {
      await next();
    } catch (error) {
      if (!response.headersSent) this.withholdResponse(error);
      else if (!response.writableEnded) response.destroy();
      throw error;
    }
  }

  private writeHeader(writeHead: Method, [status, ...rest]: unknown[]): unknown {
    const [{ response }, { session, sequence, price }] = [this, this.request];
    if (this.state === "withheld") return response;
    if (response.headersSent) return writeHead(status, ...rest);
    const headers = rest.find((parameter) => typeof parameter === "object" && parameter);
    if (headers) applyHeaders(response, headers as OutgoingHttpHeaders);
    forbidSharedCaching(response);
    const result = Number(status) < 400 ? { success: true, transaction: `${session.hash.toString("hex")}:${sequence}`, amount: String(price) } : { success: false, transaction: "", errorReason: Reason.NotServed };
    response.setHeader(HEADER_RESPONSE, encodeHeader({ ...result, network: this.options.network, payer: session.terms.payer }));
    const isSentAtOnce = getStream(response) !== response;
    if ((isSentAtOnce || !result.success) && !this.beginResponse(Number(status))) return response;
    writeHead(status, ...rest.filter((parameter) => typeof parameter === "string"));
    this.status = Number(status);
    return response;
  }

  /** Reports whether the handler's output may leave. */
  private beginResponse(status: number): boolean {
    if (this.state === "waiting") {
      const failure = status < 400 ? this.chargeRequest() : undefined;
      if (failure) {
        this.withholdResponse(failure);
        this.options.onError(failure);
      } else {
        this.state = "begun";
        const isConnected = !getStream(this.response).destroyed;
        if (status >= 400 || !isConnected) this.finishRequest(isConnected || status < 400);
      }
    }
    return this.state === "begun";
  }

  /** Returns no failure once the charge survives a kill. It waits for no fsync, during which a kill would charge the request without a response. */
  private chargeRequest(): Error | undefined {
    const { session, isCharged } = this.request;
    if (this.isFinished) return new Error("the handler has answered after its response was destroyed or abandoned");
    if (isCharged) return undefined;
    if (session.isTotalFinal) return new UncollectableError("the last capture of the hold has preceded the response");
    session.setCharged(this.request, true);
    const failure = this.options.store.writeRecord(session.toRecord());
    if (failure) session.setCharged(this.request, false);
    return failure;
  }

  /** Answers 503 instead of the handler, or closes the connection if node:http has fixed the header. */
  private withholdResponse(error: unknown): void {
    const [{ response }, canAnswer] = [this, !hasEnded(this.response)];
    this.finishRequest(canAnswer);
    this.state = "begun";
    if (canAnswer) {
      // A header such as Location or Set-Cookie may be what the request buys.
      for (const name of response.getHeaderNames()) if (!name.startsWith("access-control-")) response.removeHeader(name);
      writeFailure(response, this.options.network, error);
    } else response.destroy();
    this.state = "withheld";
  }

  finishRequest(isAnswered: boolean): void {
    if (this.isFinished) return;
    this.isFinished = true;
    clearTimeout(this.timer);
    this.request.session.finishRequest(this.request, isAnswered);
    this.options.store.writeRecord(this.request.session.toRecord()); // If it is lost, the voucher buys one repetition.
  }
}
