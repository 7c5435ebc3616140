// Calls to one node, whose answers are untrusted.
import { Code, ConnectError, createClient, type Client } from "@connectrpc/connect";
import { createConnectTransport } from "@connectrpc/connect-web";
import { base64, utf8 } from "@scure/base";

import { assertCurrent, BehindError } from "./behind.js";
import { ArchiveService } from "./generated/salvora/v1/archive_pb.js";
import { GatewayService } from "./generated/salvora/v1/gateway_pb.js";
import { LedgerService } from "./generated/salvora/v1/ledger_pb.js";
import type { HeaderProof } from "./headers.js";
import type { LightClient } from "./lightclient.js";
import { fetchWithLimits } from "./limitedfetch.js";

const MIN_TRANSITION_TIMEOUT_MS = 15_000;
const MAX_TRANSITION_TIMEOUT_MS = 480_000;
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
      const transitions = await this.fetchTransitions(epoch, signal);
      for (const transition of transitions.slice(0, targetEpoch - epoch)) {
        try {
          light.applyTransition(transition);
        } catch (cause) {
          // That says nothing about proof, which may come from another source.
          throw new BehindError(`the node has no valid transition from epoch ${light.getEpoch()}`, { cause });
        }
        onTransition?.(transition);
      }
      assertCurrent(light.getEpoch() > epoch, `the node has no transition from epoch ${epoch}`);
    }
    light.verifyHeader(proof);
  }

  /** Doubles its timeout after each one, so that a slow link gets the time that a page needs. */
  private async fetchTransitions(epoch: number, signal?: AbortSignal): Promise<Uint8Array[]> {
    const timeoutMs = this.transitionTimeoutMs;
    try {
      return (await this.ledger.getEpochTransitions({ fromEpoch: BigInt(epoch) }, { signal, timeoutMs })).transitions;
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
