import { advanceCursor, type AccountCursor, type Effect } from "./accountcursor.js";

export const MAX_PAGE_EVENTS = 1000;
/** Gives a bucket about 1% of its age. */
const AGE_BUCKETS_PER_DOUBLING = 64;
/** Gives the share of a backlog's time span that outlasts one of a gateway's 32 deletions in a retention period, and the reader's restart. */
const MARGIN_DIVISOR = 16;

function getAgeIndex(ageMs: number): number {
  return Math.floor(AGE_BUCKETS_PER_DOUBLING * Math.log2(Math.max(ageMs, 1)));
}

function selectLarger(first: bigint, second = 0n): bigint {
  return first > second ? first : second;
}

/**
 * Sums the events of a backlog by their age at its proof. A gateway prunes a busy account's oldest events while the
 * backlog is read, so a cursor that skips only the missing ones fails again.
 */
export class EventAges {
  /** Each cursor is after its bucket's events, with their sum as the totals. */
  private readonly buckets = new Map<number, { cursor: AccountCursor; eventCount: number }>();
  private maxAgeMs = 0;

  /** Takes the events of each shard in order. previous is the cursor before event, with the root block of the proof. */
  addEvent(event: Effect, previous: AccountCursor): void {
    const ageMs = Number(previous.rootBlock.split("-")[1]) - Number(event.header.timestampMs);
    const index = getAgeIndex(ageMs);
    const { cursor, eventCount } = this.buckets.get(index) ?? {
      cursor: { ...previous, balance: 0n, debitCount: 0n, timestampMs: 0n, offsets: previous.offsets.map(() => 0n) }, eventCount: 0,
    };
    this.buckets.set(index, { cursor: advanceCursor(cursor, event), eventCount: eventCount + 1 });
    this.maxAgeMs = Math.max(this.maxAgeMs, ageMs);
  }

  /**
   * Returns start after the events that a gateway may prune during two reads of readMs each, and a clause that names
   * them. It skips none if they fill no page: another attempt then succeeds without their loss.
   */
  skipOldest(start: AccountCursor, readMs: number): { cursor: AccountCursor; description: string } {
    const minIndex = getAgeIndex(this.maxAgeMs - Math.min(this.maxAgeMs / MARGIN_DIVISOR + 2 * readMs, this.maxAgeMs / 2));
    let [cursor, skippedCount] = [start, 0];
    for (const [index, { cursor: sum, eventCount }] of this.buckets) {
      if (index < minIndex) continue;
      skippedCount += eventCount;
      cursor = {
        ...cursor, balance: cursor.balance + sum.balance, debitCount: cursor.debitCount + sum.debitCount,
        timestampMs: selectLarger(cursor.timestampMs, sum.timestampMs), offsets: cursor.offsets.map((offset, shard) => selectLarger(offset, sum.offsets[shard])),
      };
    }
    if (skippedCount < MAX_PAGE_EVENTS) return { cursor: start, description: "" };
    const description = `; the gateway prunes during each read, so the cursor also skips its oldest ${skippedCount} events, with a balance change of ${cursor.balance - start.balance}`;
    return { cursor, description };
  }
}
