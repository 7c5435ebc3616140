// Finds omitted events by comparing a feed's sums with verified balances, as the Go client does.
import { utf8 } from "@scure/base";

import { FeedCursor } from "./cursor.js";
import { assertValid } from "./encoding.js";
import type { PaymentPage } from "./feed.js";
import { formatAddress } from "./keys.js";

/** The pause between a feed's balance reads. */
const SAMPLE_INTERVAL_MS = 6_000;
/** Its credits go to no account. */
const BOND_ADDRESS = formatAddress(utf8.decode("Salvora validator bond, format 1"));

interface BalanceSource {
  sampleBalance(address: string, cursor: string, signal: AbortSignal): Promise<{ amount: bigint; endCursor: string }>;
}

interface EventSums {
  credits: bigint;
  /** Without fees and account prices, whose amounts are in the genesis and not in a checkpoint. */
  debits: bigint;
  /** Each event with an account price also has a fee. */
  feeCount: bigint;
}

/** A balance that includes every event before the feed's start, those of included, and none after end. It may include any of the others. */
interface BalanceSample {
  amount: bigint;
  included: EventSums;
  end: FeedCursor;
}

/**
 * Each sample bounds the account's base: its balance at the feed's start, less the fees and account prices since then.
 * In a complete feed the base never rises, and falls only at an event with a fee.
 */
export class FeedCheck {
  private readonly sums: EventSums = { credits: 0n, debits: 0n, feeCount: 0n };
  /** Is infinite while a sample is being read or waits for the feed. */
  private nextSampleTimeMs: number;
  private pending?: BalanceSample;
  private maxBase?: bigint;
  /** It holds for as long as the sums have feeCount. */
  private minBase?: { amount: bigint; feeCount: bigint };

  constructor(
    private readonly client: BalanceSource,
    private readonly address: string,
    private readonly startCursor: string,
    private readonly signal: AbortSignal,
  ) {
    this.nextSampleTimeMs = address === BOND_ADDRESS ? Infinity : 0;
  }

  /** Takes the next verified page. It never waits for a balance, so a failed read delays only the check. */
  checkPage({ events, payouts, cursor }: Omit<PaymentPage, "checkpoint">): void {
    for (const { received, sent, feeCount } of events) {
      this.sums.credits += received;
      this.sums.debits += sent;
      this.sums.feeCount += feeCount;
    }
    for (const { amount } of payouts) this.sums.credits += amount;
    if (this.pending?.end.isSuccessor(cursor)) {
      this.checkSample(this.pending);
      this.scheduleSample();
    }
    if (performance.now() >= this.nextSampleTimeMs) this.readSample(cursor).catch(() => this.scheduleSample());
  }

  private scheduleSample(): void {
    [this.pending, this.nextSampleTimeMs] = [undefined, performance.now() + SAMPLE_INTERVAL_MS];
  }

  private async readSample(cursor: string): Promise<void> {
    this.nextSampleTimeMs = Infinity;
    const included = { ...this.sums };
    const { amount, endCursor } = await this.client.sampleBalance(this.address, cursor, this.signal);
    this.pending = { amount, included, end: new FeedCursor(endCursor) };
  }

  private checkSample({ amount, included }: BalanceSample): void {
    const lower = amount - this.sums.credits + included.debits;
    const upper = amount - included.credits + this.sums.debits;
    const previous = this.minBase?.feeCount === this.sums.feeCount ? this.minBase.amount : lower;
    this.minBase = { amount: previous > lower ? previous : lower, feeCount: included.feeCount };
    if (this.maxBase === undefined || upper < this.maxBase) this.maxBase = upper;
    const difference = this.minBase.amount - this.maxBase;
    assertValid(
      difference <= 0n,
      `the verified balance differs from the events by at least ${difference}, so the gateway has omitted one; ` +
        `read from ${this.startCursor ? `cursor ${this.startCursor}` : "the genesis"} at another gateway, and skip the events that you have`,
    );
  }
}
