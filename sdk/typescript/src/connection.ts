// Calls to one node, whose answers are untrusted.
import { Code, ConnectError, createClient, type Client } from "@connectrpc/connect";
import { createConnectTransport } from "@connectrpc/connect-web";
import { base64, hex, utf8 } from "@scure/base";

import { assertCurrent, BehindError } from "./behind.js";
import { InvalidProofError } from "./encoding.js";
import { ArchiveService } from "./generated/salvora/v1/archive_pb.js";
import { GatewayService } from "./generated/salvora/v1/gateway_pb.js";
import { LedgerService } from "./generated/salvora/v1/ledger_pb.js";
import type { HeaderProof } from "./headers.js";
import type { LightClient } from "./lightclient.js";
import { fetchWithLimits } from "./limitedfetch.js";

const MIN_TRANSITION_TIMEOUT_MS = 15_000;
const MAX_TRANSITION_TIMEOUT_MS = 480_000;
/** Bounds the time for which their check blocks a page, to about 250 ms with a root of 600. */
const TRANSITION_BATCH_SIZE = 16;
const MIN_RETRY_DELAY_MS = 50;
const MAX_RETRY_DELAY_MS = 2_000;

export class Connection {
  readonly ledger: Client<typeof LedgerService>;
  readonly archive: Client<typeof ArchiveService>;
  readonly gateway: Client<typeof GatewayService>;
  private transitionTimeoutMs = MIN_TRANSITION_TIMEOUT_MS;

  /** onProgress is called whenever bytes of a response arrive. */
  constructor(url: string, onProgress?: () => void) {
    if (!/^https?:\/\/[^/]/i.test(url) || !URL.canParse(url)) {
      throw new RangeError(`node URL ${JSON.stringify(url.replace(/^.*@/s, "...@"))} is invalid or does not start with http:// or https://`);
    }
    // fetch refuses a URL with credentials, and quotes them in its error.
    const { origin, pathname, username, password } = new URL(url);
    const fetchFromNode: typeof fetch = (input, options) => {
      const headers = new Headers(options?.headers);
      if (username || password) headers.set("Authorization", `Basic ${base64.encode(utf8.decode(decodeURIComponent(`${username}:${password}`)))}`);
      return fetchWithLimits(input, { ...options, headers }, onProgress);
    };
    const transport = createConnectTransport({ baseUrl: origin + pathname, useBinaryFormat: true, fetch: fetchFromNode });
    this.ledger = createClient(LedgerService, transport);
    this.archive = createClient(ArchiveService, transport);
    this.gateway = createClient(GatewayService, transport);
  }

  /** Checks that proof.header is final, and at most a day old. onTransition gets each transition that light needed for it. */
  async verifyPastHeader(light: LightClient, proof: HeaderProof, signal?: AbortSignal, onTransition?: (data: Uint8Array) => void): Promise<void> {
    const targetEpoch = proof.root.header.epoch;
    for (let epoch = light.getEpoch(); epoch < targetEpoch; epoch = light.getEpoch()) {
      if (onTransition || !(await this.applyCompactPage(light, targetEpoch, signal))) await this.applyFullPage(light, targetEpoch, signal, onTransition);
      assertCurrent(light.getEpoch() > epoch, `the node has no transition from epoch ${epoch}`);
    }
    light.verifyHeader(proof);
  }

  /** Returns false for an empty or invalid page. A wrong key in the cache can cause the latter, and a full page replaces that key. */
  private async applyCompactPage(light: LightClient, targetEpoch: number, signal?: AbortSignal): Promise<boolean> {
    const [epoch, { keyTags, expandTransition }] = [light.getEpoch(), light.keys.startExpansion(hex.decode(light.getCheckpoint().network_id))];
    const { compactTransitions } = await this.fetchTransitions({ fromEpoch: BigInt(epoch), isCompact: true, keyTags }, signal);
    try {
      const transitions = compactTransitions.slice(0, targetEpoch - epoch).map(expandTransition);
      while (transitions.length > 0) {
        light.applyTransitions(transitions.splice(0, TRANSITION_BATCH_SIZE));
        if (transitions.length > 0) await new Promise((resolve) => setTimeout(resolve));
      }
    } catch (error) {
      if (!(error instanceof InvalidProofError)) throw error;
    }
    return light.getEpoch() > epoch;
  }

  private async applyFullPage(light: LightClient, targetEpoch: number, signal?: AbortSignal, onTransition?: (data: Uint8Array) => void): Promise<void> {
    const epoch = light.getEpoch();
    const { transitions } = await this.fetchTransitions({ fromEpoch: BigInt(epoch) }, signal);
    for (const transition of transitions.slice(0, targetEpoch - epoch)) {
      try {
        light.applyTransition(transition);
      } catch (cause) {
        // That says nothing about the proof that needs it, which may come from another source.
        throw new BehindError(`the node has no valid transition from epoch ${light.getEpoch()}`, { cause });
      }
      onTransition?.(transition);
    }
  }

  /** Doubles its timeout after each one, so that a slow link gets the time that a page needs. */
  private async fetchTransitions(request: { fromEpoch: bigint; isCompact?: boolean; keyTags?: Uint8Array }, signal?: AbortSignal) {
    const timeoutMs = this.transitionTimeoutMs;
    try {
      return await this.ledger.getEpochTransitions(request, { signal, timeoutMs });
    } catch (error) {
      if (ConnectError.from(error).code === Code.DeadlineExceeded) this.transitionTimeoutMs = Math.min(2 * timeoutMs, MAX_TRANSITION_TIMEOUT_MS);
      throw error;
    }
  }
}

/** Waits for a randomized, exponentially growing delay. */
export function waitBeforeRetry(failureCount: number): Promise<void> {
  const limit = Math.min(MIN_RETRY_DELAY_MS * 2 ** failureCount, MAX_RETRY_DELAY_MS);
  return new Promise((resolve) => setTimeout(resolve, (limit * (1 + Math.random())) / 2));
}
