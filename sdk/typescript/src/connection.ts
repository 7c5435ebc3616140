// Calls to one node, whose answers are untrusted.
import { createClient, type Client } from "@connectrpc/connect";
import { createConnectTransport } from "@connectrpc/connect-web";

import { assertValid } from "./encoding.js";
import { ArchiveService } from "./generated/salvora/v1/archive_pb.js";
import { GatewayService } from "./generated/salvora/v1/gateway_pb.js";
import { LedgerService } from "./generated/salvora/v1/ledger_pb.js";
import type { HeaderProof } from "./headers.js";
import type { LightClient } from "./lightclient.js";
import { fetchWithLimits } from "./limitedfetch.js";

const TRANSITION_TIMEOUT_MS = 30_000;
const MIN_RETRY_DELAY_MS = 50;
const MAX_RETRY_DELAY_MS = 2_000;

export class Connection {
  readonly ledger: Client<typeof LedgerService>;
  readonly archive: Client<typeof ArchiveService>;
  readonly gateway: Client<typeof GatewayService>;

  constructor(url: string) {
    if (!/^https?:\/\/[^/]/i.test(url)) throw new RangeError(`node URL ${JSON.stringify(url)} does not start with http:// or https://`);
    const transport = createConnectTransport({ baseUrl: url, useBinaryFormat: true, fetch: fetchWithLimits });
    this.ledger = createClient(LedgerService, transport);
    this.archive = createClient(ArchiveService, transport);
    this.gateway = createClient(GatewayService, transport);
  }

  /** Checks that proof.header is final, and at most a day old. onTransition gets each transition that light needed for it. */
  async verifyPastHeader(light: LightClient, proof: HeaderProof, signal?: AbortSignal, onTransition?: (data: Uint8Array) => void): Promise<void> {
    const targetEpoch = proof.root.header.epoch;
    for (let epoch = light.getEpoch(); epoch < targetEpoch; epoch = light.getEpoch()) {
      const { transitions } = await this.ledger.getEpochTransitions({ fromEpoch: BigInt(epoch) }, { signal, timeoutMs: TRANSITION_TIMEOUT_MS });
      for (const transition of transitions.slice(0, targetEpoch - epoch)) {
        light.applyTransition(transition);
        onTransition?.(transition);
      }
      assertValid(light.getEpoch() > epoch, `the node has no transition from epoch ${epoch}`);
    }
    light.verifyHeader(proof);
  }
}

/** Waits for a randomized, exponentially growing delay. */
export function waitBeforeRetry(failureCount: number): Promise<void> {
  const limit = Math.min(MIN_RETRY_DELAY_MS * 2 ** failureCount, MAX_RETRY_DELAY_MS);
  return new Promise((resolve) => setTimeout(resolve, (limit * (1 + Math.random())) / 2));
}
