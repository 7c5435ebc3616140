/// <reference types="node" />
import type { IncomingMessage, OutgoingHttpHeader, OutgoingHttpHeaders, ServerResponse } from "node:http";
import type { Http2ServerResponse, ServerHttp2Stream } from "node:http2";

import { encodeHeader, HEADER_RESPONSE, Reason } from "./messages.js";
import { interceptSocket, interceptStream, isClosedStreamError, wrapMethod, type Method } from "./rawoutput.js";
import { UncollectableError } from "./schedule.js";
import type { PaidRequest } from "./session.js";
import type { SessionStore } from "./store.js";

/** The directives of Cache-Control for the buyer's own cache. A list of fields concerns shared caches. */
const PRIVATE_DIRECTIVE = /^(no-store|no-cache|max-age|must-revalidate|no-transform|immutable|stale-while-revalidate|stale-if-error)(=[^"]*)?$/i;
/** A proxy prefers these to Cache-Control. */
const PROXY_CACHE_HEADER = /^(surrogate-control|x-accel-expires|.+-cache-control)$/;

const MAX_TIMEOUT_MS = 2 ** 31 - 1;

interface PaidResponseOptions {
  store: SessionStore;
  network: string;
  captureMarginMs: number;
  onError: (error: unknown) => void;
}

/** The response of node:http2 has its state in a stream. */
function getStream(response: ServerResponse): ServerHttp2Stream | undefined {
  return (response as unknown as Partial<Http2ServerResponse>).stream;
}

function isDisconnected(response: ServerResponse): boolean {
  return (getStream(response) ?? response).destroyed;
}

/** Reports whether the response to an earlier, pipelined request still owns the socket. */
export function isQueued({ socket }: IncomingMessage, response: ServerResponse): boolean {
  return response.socket === null && Boolean((socket as { _httpMessage?: unknown })._httpMessage);
}

/** Reports whether the application has answered, or the client has gone. */
export function hasEnded(response: ServerResponse): boolean {
  return response.headersSent || isDisconnected(response);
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
  private bodyTimer?: NodeJS.Timeout;
  private restoreSocket?: () => void;

  constructor(
    private readonly response: ServerResponse,
    private readonly request: PaidRequest,
    private readonly options: PaidResponseOptions,
  ) {}

  /** Throws what next throws, after it has ended the request. */
  async runHandler(incoming: IncomingMessage, next: () => unknown): Promise<void> {
    const { response } = this;
    wrapMethod(response, "writeHead", (writeHead, parameters) => this.writeHeader(writeHead, parameters));
    for (const name of ["write", "end", "flushHeaders"] as const) {
      wrapMethod(response, name, (original, parameters) => {
        const result = this.sendOutput(this.status ?? response.statusCode, () => original(...parameters));
        if (this.state !== "withheld") return result;
        const callback = parameters.at(-1);
        if (typeof callback === "function") process.nextTick(callback, new Error("the response is withheld, because it cannot be charged"));
        return name === "write" || response;
      });
    }
    wrapMethod(response, "destroy", (destroy, parameters) => {
      if (this.state === "waiting") this.finishRequest(false);
      return destroy(...parameters);
    });
    response.once("close", () => {
      if (this.state !== "waiting") this.finishRequest(true);
      else if (!this.isFinished) this.timer = setTimeout(() => this.finishRequest(false), Math.min(this.options.captureMarginMs / 2, MAX_TIMEOUT_MS)).unref();
    });
    const stream = getStream(response);
    if (stream) interceptStream(stream, (headers, send) => this.sendStreamHeaders(headers, send));
    else this.restoreSocket = interceptSocket(incoming.socket, (send) => this.sendSocketOutput(incoming, send));
    this.limitBodyDelay(incoming);
    try {
      await next();
    } catch (error) {
      if (this.state === "waiting" && !response.headersSent) this.withholdResponse(error);
      else if (!response.writableEnded) response.destroy();
      throw error;
    }
  }

  /** Closes the connection of a body that would leave its handler less than a quarter of the margin before the last capture. */
  private limitBodyDelay(incoming: IncomingMessage): void {
    if (incoming.complete || this.request.isCharged) return;
    const delayMs = this.request.session.expiryMs - this.options.captureMarginMs * 0.75 - Date.now();
    const abortIncompleteBody = () => {
      const isComplete = incoming.complete || getStream(this.response)?.state.remoteClose === 1;
      if (this.state === "waiting" && !isComplete) incoming.socket.destroy();
    };
    this.bodyTimer = setTimeout(abortIncompleteBody, Math.min(Math.max(delayMs, 0), MAX_TIMEOUT_MS)).unref();
  }

  private setPaymentHeaders(status: number): void {
    const [{ response }, { session, sequence, price }] = [this, this.request];
    forbidSharedCaching(response);
    const result = status < 400 ? { success: true, transaction: `${session.hash.toString("hex")}:${sequence}`, amount: String(price) } : { success: false, transaction: "", errorReason: Reason.NotServed };
    response.setHeader(HEADER_RESPONSE, encodeHeader({ ...result, network: this.options.network, payer: session.terms.payer }));
  }

  /** Closes the socket of a withheld response, because the handler would continue to write to it. */
  private sendSocketOutput({ socket }: IncomingMessage, send: () => unknown): unknown {
    if (this.state === "begun") return send(); // It is the response's own output, which ends with "close".
    const result = this.sendOutput(200, send);
    if (this.state === "withheld") socket.destroy();
    this.finishRequest(true); // The response may never emit "close".
    return result;
  }

  private sendStreamHeaders(headers: OutgoingHttpHeaders, send: () => unknown): unknown {
    const status = Number(headers[":status"] ?? 200);
    if (this.state === "waiting") {
      for (const [name, value] of Object.entries(headers)) {
        if (name.startsWith(":") || value === undefined) continue;
        this.response.setHeader(name, value);
        delete headers[name];
      }
      this.setPaymentHeaders(status);
      Object.assign(headers, this.response.getHeaders());
    }
    return this.sendOutput(status, send);
  }

  private writeHeader(writeHead: Method, [status, ...rest]: unknown[]): unknown {
    const { response } = this;
    if (this.state === "withheld") return response;
    if (response.headersSent) return writeHead(status, ...rest);
    const headers = rest.find((parameter) => typeof parameter === "object" && parameter);
    if (headers) applyHeaders(response, headers as OutgoingHttpHeaders);
    this.setPaymentHeaders(Number(status));
    const send = () => {
      writeHead(status, ...rest.filter((parameter) => typeof parameter === "string"));
      this.status = Number(status);
    };
    if (getStream(response) || Number(status) >= 400) this.sendOutput(Number(status), send); // node:http2 sends it at once.
    else send();
    return response;
  }

  /** Returns the result of send, or undefined if the response is withheld. A first call that throws has sent nothing, and so is not charged, unless the cause is a closed stream. */
  private sendOutput(status: number, send: () => unknown): unknown {
    if (this.state !== "waiting") return this.state === "begun" ? send() : undefined;
    const [{ response, request }, wasCharged] = [this, this.request.isCharged];
    const failure = status < 400 ? this.chargeRequest() : undefined;
    if (failure) {
      this.withholdResponse(failure);
      this.options.onError(failure);
      return undefined;
    }
    const isConnected = !isDisconnected(response);
    this.state = "begun";
    try {
      return send();
    } catch (error) {
      if (!getStream(response)?.headersSent && !isClosedStreamError(error)) {
        this.state = "waiting";
        if (request.isCharged && !wasCharged) {
          request.session.setCharged(request, false);
          this.options.store.writeRecord(request.session.toRecord());
        }
      }
      throw error;
    } finally {
      if (this.state === "begun") {
        this.restoreSocket?.();
        if (status >= 400 || !isConnected) this.finishRequest(isConnected || status < 400);
      }
    }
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
    this.restoreSocket?.();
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
    clearTimeout(this.bodyTimer);
    this.request.session.finishRequest(this.request, isAnswered);
    this.options.store.writeRecord(this.request.session.toRecord()); // If it is lost, the voucher buys one repetition.
  }
}
