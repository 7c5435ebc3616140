import { base64 } from "@scure/base";

import { searchArchive, verifySegment, type Segment, type SegmentQuery } from "./archive.js";
import { Connection, waitBeforeRetry } from "./connection.js";
import { assertValid, decodeValue } from "./encoding.js";
import { Status } from "./generated/salvora/v1/ledger_pb.js";
import { readHeaderProof } from "./headers.js";
import { LightClient, type Checkpoint } from "./lightclient.js";
import { buildPaymentProof, verifyInclusion, type PaymentProof, type Receipt } from "./paymentproof.js";
import { verifyStatus } from "./status.js";
import { DEFAULT_VALIDITY_MS, encodeTransfer, SIGNATURE_SIZE, type Transfer } from "./transfer.js";

/** It outlasts a transfer's validity, so a working network always proves an outcome in time. */
const DEFAULT_TIMEOUT_MS = 2 * DEFAULT_VALIDITY_MS;
const NODE_WAIT_MS = 4_000;
const SEGMENT_TIMEOUT_MS = 20_000;

export interface CallOptions {
  /** The default aborts after 60 s without progress. */
  signal?: AbortSignal;
}

/** The transfer may be paid already, or later. Submit the same transfer again: a new one could pay twice. */
export class OutcomeUnknownError extends Error {
  override name = "OutcomeUnknownError";

  constructor(
    readonly transfer: Transfer,
    cause: unknown,
  ) {
    super(`the outcome of transfer ${transfer.id} is unknown: ${JSON.stringify(String(cause))}`, { cause });
  }
}

/** Calls the validators or gateways of one network, and trusts none of them (S10). */
export class Client {
  private readonly connections: Connection[];
  private readonly initialCheckpoint: Checkpoint;
  private readonly light: LightClient;

  constructor({ urls, checkpoint }: { urls: string[]; checkpoint: Checkpoint }) {
    if (urls.length === 0) throw new RangeError("urls is empty, expected at least one node");
    this.connections = urls.map((url) => new Connection(url));
    this.initialCheckpoint = checkpoint;
    this.light = new LightClient(checkpoint);
  }

  /** Returns a recent verified checkpoint, from which a later client can start. */
  getCheckpoint(): Checkpoint {
    return this.light.getCheckpoint();
  }

  /** Resends transfer until its outcome is proven, which cannot pay twice (S7). Throws only OutcomeUnknownError. */
  submitTransfer(transfer: Transfer, options: CallOptions = {}): Promise<Receipt> {
    return this.resolveTransfer("submit", transfer, options);
  }

  /** Is submitTransfer, except that it never sends the transfer's signature. */
  awaitOutcome(transfer: Transfer, options: CallOptions = {}): Promise<Receipt> {
    return this.resolveTransfer("awaitStatus", transfer, options);
  }

  /** Is the offline verifyPayment, except that it downloads the epoch transitions. It throws RetiredProofError after 24 hours. */
  async verifyPayment(proof: unknown, { signal = AbortSignal.timeout(DEFAULT_TIMEOUT_MS) }: CallOptions = {}): Promise<Transfer> {
    const { transfer, final } = verifyInclusion(proof);
    await this.tryEachNode((connection) => connection.verifyPastHeader(this.light, final, signal));
    return transfer;
  }

  /** Returns proof with the epoch transitions that an offline check from this client's first checkpoint needs. */
  async addTransitions(proof: PaymentProof, { signal = AbortSignal.timeout(DEFAULT_TIMEOUT_MS) }: CallOptions = {}): Promise<PaymentProof> {
    const { final } = verifyInclusion(proof);
    const light = new LightClient(this.initialCheckpoint);
    const transitions: string[] = [];
    await this.tryEachNode((connection) => connection.verifyPastHeader(light, final, signal, (data) => transitions.push(base64.encode(data))));
    return { ...proof, transitions };
  }

  private async resolveTransfer(
    method: "submit" | "awaitStatus",
    transfer: Transfer,
    options: CallOptions,
  ): Promise<Receipt> {
    const { signal = AbortSignal.timeout(DEFAULT_TIMEOUT_MS) } = options;
    const value = encodeTransfer(method === "submit" ? transfer : { ...transfer, signature: new Uint8Array(SIGNATURE_SIZE) });
    const request = { form: { case: "encodedTransfer", value }, waitFor: Status.COMMITTED, timeoutMs: NODE_WAIT_MS } as const;
    const fetchStatus = async (connection: Connection) => {
      const { result } = await connection.ledger[method](request, { signal, timeoutMs: 2 * NODE_WAIT_MS });
      if (!result?.headerProof.length) throw new Error(result?.reason || "the node knows no outcome");
      const final = decodeValue(result.headerProof, readHeaderProof);
      await connection.verifyPastHeader(this.light, final, signal);
      assertValid(final.root.header.epoch >= this.getCheckpoint().epoch, `the status is of retired epoch ${final.root.header.epoch}`);
      const status = verifyStatus(result.transferProof, final.header, transfer);
      return { status, final, proof: buildPaymentProof(transfer, result.headerProof, result.transferProof) };
    };
    try {
      const { status, final, proof } = await this.retryCall(fetchStatus, signal);
      if (status === "pruned") return await searchArchive(transfer, final.header, (query) => this.fetchSegment(query, options.signal));
      return status === "committed" ? { status, proof } : { status };
    } catch (error) {
      throw new OutcomeUnknownError(transfer, error);
    }
  }

  private fetchSegment(query: SegmentQuery, signal = AbortSignal.timeout(DEFAULT_TIMEOUT_MS)): Promise<Segment> {
    const request = { shard: query.shard, height: (query.child?.height ?? 1n) - 1n, timestampMs: query.timestampMs, transfersOnly: true };
    return this.retryCall(async (connection) => {
      const segment = verifySegment(await connection.archive.getSegment(request, { signal, timeoutMs: SEGMENT_TIMEOUT_MS }), query);
      await connection.verifyPastHeader(this.light, segment.final, signal);
      return segment;
    }, signal);
  }

  /** Repeats tryEachNode until signal aborts. */
  private async retryCall<T>(call: (connection: Connection) => Promise<T>, signal: AbortSignal): Promise<T> {
    let failure: unknown;
    for (let failureCount = 0; !signal.aborted; await waitBeforeRetry(failureCount++)) {
      try {
        return await this.tryEachNode(call);
      } catch (error) {
        if (!signal.aborted) failure = error;
      }
    }
    throw failure ?? signal.reason;
  }

  /** Returns the first result, or throws the last error. A node that fails moves behind the others. */
  private async tryEachNode<T>(call: (connection: Connection) => Promise<T>): Promise<T> {
    let failure: unknown;
    for (const connection of [...this.connections]) {
      try {
        return await call(connection);
      } catch (error) {
        failure = error;
        this.connections.push(...this.connections.splice(this.connections.indexOf(connection), 1));
      }
    }
    throw failure;
  }
}
