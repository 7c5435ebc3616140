import { verifyAncestry, verifyGroup } from "./blocks.js";
import { Connection, waitBeforeRetry } from "./connection.js";
import { createPaymentEvent, IncompleteError, type PaymentEvent, type ProvenBlock } from "./events.js";
import { normalizeAddress } from "./keys.js";
import { LightClient, type Checkpoint } from "./lightclient.js";

/** The time for which a gateway may lack the next debit. It trails the validators. */
const DEBIT_WAIT_MS = 3_000;
const PAGE_TIMEOUT_MS = 30_000;

export interface DebitOptions {
  /** Of a gateway. */
  url: string;
  /** It must not be newer than the debit at firstIndex. */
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
export async function* readDebits({ url, checkpoint, payer, firstIndex, lastIndex, signal }: DebitOptions): AsyncGenerator<PaymentEvent[], void> {
  const [connection, light, address] = [new Connection(url), new LightClient(checkpoint), normalizeAddress(payer)];
  const first = firstIndex > 1n ? firstIndex : 1n;
  for (let next = lastIndex, failureCount = 0, progressTimeMs = performance.now(); next >= first; ) {
    const events: PaymentEvent[] = [];
    let cause: unknown;
    try {
      const { groups } = await connection.gateway.getDebits({ payer: address, firstIndex: first, lastIndex: next }, { signal, timeoutMs: PAGE_TIMEOUT_MS });
      let block: ProvenBlock | undefined;
      for (const { blockProof, transferProof } of groups) {
        if (!block || blockProof.length > 0) await connection.verifyPastHeader(light, (block = verifyAncestry(blockProof)).final, signal);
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
      cause = error;
    }
    if (events.length > 0) {
      yield events;
      [failureCount, progressTimeMs] = [0, performance.now()];
    } else if (performance.now() - progressTimeMs >= DEBIT_WAIT_MS) throw new IncompleteError(`the gateway does not prove debit ${next}`, { cause });
    else await waitBeforeRetry(failureCount++);
  }
}
