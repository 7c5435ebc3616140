// The rule by which a payer signs an idempotency key at most once (S7). It is that of Go's internal/core/orders.
import { sha256 } from "@noble/hashes/sha2.js";
import { hex } from "@scure/base";

import { ID_SIZE } from "./keys.js";
import type { ExecutionStatus } from "./status.js";
import { EXECUTION_WINDOW_MS, isSignedByPayer, type Transfer } from "./transfer.js";

/** How far the block time of an account proof may be behind the clock of a payer that signs. */
const MAX_PROOF_AGE_MS = 15_000n;
/** How long before its stated creation time an order can execute. The second part allows for two clocks. */
const CREATION_MARGIN_MS = MAX_PROOF_AGE_MS + 15_000n;
const MAX_CREATION_LEAD_MS = 5_000n;
/** How far an anchor may be behind the account proof. It leaves the transfer time to execute. */
const MAX_ANCHOR_AGE_MS = EXECUTION_WINDOW_MS - 20_000n;

/** A final execution of one of the payer's transfers. */
export interface OrderDebit {
  transfer: Transfer;
  index: bigint;
  status: ExecutionStatus;
  /** Block time. */
  timestampMs: bigint;
}

/** The debits up to count execute at or before timestampMs, and all later ones at or after it. An account proof shows one. */
export interface Boundary {
  count: bigint;
  timestampMs: bigint;
}

/** Every debit after start.count and up to end.count is known. */
interface Span {
  start: Boundary;
  end: Boundary;
}

export const selectMin = (first: bigint, second: bigint): bigint => (first < second ? first : second);
export const selectMax = (first: bigint, second: bigint): bigint => (first > second ? first : second);

function combineBoundaries(select: typeof selectMin, first: Boundary, second: Boundary): Boundary {
  return { count: select(first.count, second.count), timestampMs: select(first.timestampMs, second.timestampMs) };
}

/** Reports whether no debit before span can have executed at earliestMs or later. */
export function isCovering({ start }: Span, earliestMs: bigint): boolean {
  return start.count === 0n || start.timestampMs < earliestMs;
}

/** Holds proved facts about one payer. Each is true on its own, so any subset in any order is safe. */
export class DebitLog {
  /** Ascending, with a missing debit between any two. */
  private readonly spans: Span[] = [];
  private readonly indexes = new Set<bigint>();
  private readonly debitsById = new Map<string, OrderDebit>();

  /** Reports whether debit is new. */
  addDebit(debit: OrderDebit): boolean {
    const { index, timestampMs, transfer } = debit;
    if (this.indexes.has(index)) return false;
    this.indexes.add(index);
    if (isSignedByPayer(transfer) && index <= (this.findDebit(transfer.id)?.index ?? index)) this.debitsById.set(transfer.id, debit);
    this.addSpan({ start: { count: index - 1n, timestampMs }, end: { count: index, timestampMs } });
    return true;
  }

  addBoundary(boundary: Boundary): void {
    this.addSpan({ start: boundary, end: boundary });
  }

  /** Returns the span that holds a boundary with count, which must have been added. */
  getSpan(count: bigint): Span {
    return this.spans[this.searchSpan(count)] as Span;
  }

  /** Returns the indexes of the missing debits just before getSpan(count). There are none if first exceeds last. */
  getGap(count: bigint): [first: bigint, last: bigint] {
    return [(this.spans[this.searchSpan(count) - 1]?.end.count ?? 0n) + 1n, this.getSpan(count).start.count];
  }

  /** Returns the first known debit with id. */
  findDebit(id: string): OrderDebit | undefined {
    return this.debitsById.get(id);
  }

  /**
   * Returns the anchor for a key that findDebit does not find, and that cannot have executed before earliestMs. The key has not
   * executed before that anchor, and the replay record of a later execution outlasts it. A new genesis has no replay records.
   */
  selectAnchor(earliestMs: bigint, blockTimeMs: bigint, genesisTimeMs: bigint): { anchorMs: bigint; isUsable: boolean } {
    const knownUntilMs = this.spans.findLast((span) => isCovering(span, earliestMs))?.end.timestampMs ?? 0n;
    const anchorMs = selectMin(selectMax(knownUntilMs, earliestMs), blockTimeMs);
    return { anchorMs, isUsable: anchorMs >= selectMax(blockTimeMs - MAX_ANCHOR_AGE_MS, genesisTimeMs) };
  }

  private addSpan({ start, end }: Span): void {
    const first = this.searchSpan(start.count);
    let next = first;
    for (let known; (known = this.spans[next]) && known.start.count <= end.count; next++) {
      [start, end] = [combineBoundaries(selectMin, start, known.start), combineBoundaries(selectMax, end, known.end)];
    }
    this.spans.splice(first, next - first, { start, end });
  }

  /** Returns the index of the first span that ends at count or later. Most are near the end. */
  private searchSpan(count: bigint): number {
    return this.spans.findLastIndex(({ end }) => end.count < count) + 1;
  }
}

/** Returns the transfer id of the order with name. It is the same in every network. */
export function computeOrderId(name: string): string {
  if (name === "" || /\p{Surrogate}/u.test(name)) throw new RangeError(`name is ${JSON.stringify(name)}, expected well-formed text that is not empty`);
  return hex.encode(sha256(new TextEncoder().encode(`salvora order:${name}`)).subarray(0, ID_SIZE));
}

/** Returns the lowest block time at which an order with that creation time can have executed. */
export function getEarliestTime(createdAtMs: bigint): bigint {
  return selectMax(createdAtMs - CREATION_MARGIN_MS, 0n);
}

/** Reports whether createdAtMs is not in the future, by the local time or by a proved block time. */
export function isCreationTimeValid(createdAtMs: bigint, nowMs: bigint, blockTimeMs: bigint): boolean {
  return createdAtMs <= selectMax(nowMs, blockTimeMs) + MAX_CREATION_LEAD_MS;
}

/** What a payer signs after a recent proof executes at blockTimeMs or later, and so not before getEarliestTime of a true creation time. */
export function isProofRecent(blockTimeMs: bigint, nowMs: bigint): boolean {
  return nowMs <= blockTimeMs + MAX_PROOF_AGE_MS;
}

/** How far a final block's time can be ahead of the validators' clocks. */
const MAX_BLOCK_TIME_LEAD_MS = 2000n;

/**
 * Returns a time that no block exceeds which was final when a call began at the local time startTimeMs. rootTimeMs is that of the
 * call's first proof, and serves if the local clock is behind.
 */
export function getStartBound(startTimeMs: bigint, rootTimeMs: bigint): bigint {
  const bound = startTimeMs + MAX_BLOCK_TIME_LEAD_MS;
  return bound > rootTimeMs ? bound : rootTimeMs;
}
