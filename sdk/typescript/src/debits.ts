import { isAncestryError } from "./ancestry.js";
import { verifyAncestry, verifyGroup } from "./blocks.js";
import { Connection, waitBeforeRetry } from "./connection.js";
import { createPaymentEvent, IncompleteError, type PaymentEvent, type ProvenBlock } from "./events.js";
import { normalizeAddress } from "./keys.js";
import type { Checkpoint } from "./lightclient.js";
import { Verifier } from "./verifier.js";

/** The time for which a gateway may lack the next debit. It trails the validators. */
const DEBIT_WAIT_MS = 3_000;
const PAGE_TIMEOUT_MS = 30_000;

export interface DebitOptions {
  /** Of a gateway. */
  url: string;
  /** Checks that each block is in the live chain. The default starts from checkpoint. */
  verifier?: Verifier;
  checkpoint: Checkpoint;
  payer: string;
  firstIndex: bigint;
  lastIndex: bigint;
  signal?: AbortSignal;
}

/**
 * Yields the proved transfers of payer, from the debit at lastIndex down to that at firstIndex without a gap. Rejections are
 * debits too. It throws IncompleteError at the first debit that the gateway does not prove.
 */
export async function* readDebits(options: DebitOptions): AsyncGenerator<PaymentEvent[], void> {
  const { url, checkpoint, verifier = new Verifier(checkpoint), payer, firstIndex, lastIndex, signal } = options;
  const [connection, address] = [new Connection(url), normalizeAddress(payer)];
  const first = firstIndex > 1n ? firstIndex : 1n;
  for (let next = lastIndex, failureCount = 0, progressTimeMs = performance.now(); next >= first; ) {
    const events: PaymentEvent[] = [];
    let cause: unknown;
    try {
      const { groups } = await connection.gateway.getDebits({ payer: address, firstIndex: first, lastIndex: next }, { signal, timeoutMs: PAGE_TIMEOUT_MS });
      let latest: ProvenBlock | undefined;
      const proved = groups.map(({ blockProof, transferProof }) => ({ transferProof, block: (latest = latest && blockProof.length === 0 ? latest : verifyAncestry(blockProof)) }));
      await verifier.verifyAncestralHeaders(connection, [...new Set(proved.map(({ block }) => block.final))], signal);
      for (const { block, transferProof } of proved) {
        const { transfers, debits } = verifyGroup(transferProof, block.header);
        for (const [index, debit] of [...debits.entries()].reverse()) {
          const transfer = transfers[index];
          if (transfer?.payer !== address || debit.index !== next || next < first) continue;
          events.push(createPaymentEvent(transfer, debit, block.header, address));
          next--;
        }
      }
    } catch (error) {
      signal?.throwIfAborted();
      if (isAncestryError(error)) throw error;
      cause = error;
    }
    if (events.length > 0) {
      yield events;
      [failureCount, progressTimeMs] = [0, performance.now()];
    } else if (performance.now() - progressTimeMs >= DEBIT_WAIT_MS) throw new IncompleteError(`the gateway does not prove debit ${next}`, { cause });
    else await waitBeforeRetry(failureCount++);
  }
}
