import { createGenesisCursor, formatAccountCursor, getRootHeight, parseAccountCursor, type AccountCursor } from "./accountcursor.js";
import type { AgeOptions } from "./age.js";
import { isAncestryError } from "./ancestry.js";
import { checkKeys, checkString } from "./arguments.js";
import { verifyOpeningTotals } from "./balance.js";
import { Client } from "./client.js";
import { waitBeforeRetry } from "./connection.js";
import { computeOffset, FeedCursor } from "./cursor.js";
import { IncompleteError, type AccountEvent, type PaymentEvent, type PayoutEvent } from "./events.js";
import { FeedBuffer } from "./feedbuffer.js";
import { FeedStream, SILENCE_TIMEOUT_MS } from "./feedstream.js";
import type { WatchPaymentsResponse } from "./generated/salvora/v1/gateway_pb.js";
import { BOND_ADDRESS, normalizeAddress } from "./keys.js";
import type { Checkpoint } from "./lightclient.js";

const DEFAULT_TIMEOUT_MS = 60_000;
/** Bounds one read of the account or of the heads. */
const READ_TIMEOUT_MS = 10_000;
/** The time in which a gateway normally sends the events that a proof counts. */
const GATEWAY_DELAY_MS = 1_500;

export interface FeedOptions extends AgeOptions {
  /** Of a gateway. */
  url: string;
  address: string;
  checkpoint: Checkpoint;
  /** A page's cursor, or "now" for the events that the current balance does not include. The default is the genesis. */
  cursor?: string | null;
  /** The validators or gateways that prove the account's balances. The default is url. */
  balanceUrls?: string[];
  /** The time for which a gateway that answers may lack an event, or the account a proof. The default is 60 s. */
  timeoutMs?: number;
  /** Ends the iteration. */
  signal?: AbortSignal;
  /** Gets each failure after which the feed tries again. */
  onRetry?: (error: Error) => void;
}

/** To resume after a crash, store cursor and checkpoint atomically with the effects of events. */
export interface PaymentPage {
  events: PaymentEvent[];
  payouts: PayoutEvent[];
  cursor: string;
  checkpoint: Checkpoint;
}

/** The gateway has pruned blocks, and events are missing. Use another gateway, or accept their loss and continue from resumeCursor. */
export class GapError extends IncompleteError {
  override name = "GapError";

  constructor(
    readonly resumeCursor: string,
    message = "the gateway has pruned blocks",
  ) {
    super(message);
  }
}

/**
 * Yields the account's transfers and payouts after the cursor, and reconnects after a failure. It yields a page only when two
 * proofs of the account show that no event is missing, so a credit appears once it is settled. Otherwise it throws IncompleteError.
 */
export async function* watchPayments(options: FeedOptions): AsyncGenerator<PaymentPage, void> {
  checkKeys("options", options, ["url", "address", "checkpoint", "cursor", "balanceUrls", "timeoutMs", "signal", "onRetry", "maxAgeMs", "acceptFrozen"]);
  const feed = new Feed(options);
  let isAfterGap = false;
  for (let failureCount = 0; !options.signal?.aborted; await waitBeforeRetry(failureCount++)) {
    try {
      await feed.resolveStart();
      if (isAfterGap) yield* feed.generatePages(); // A gateway that sends only gaps must not prevent the check.
      isAfterGap = false;
      for await (const response of feed.stream.streamResponses()) {
        await feed.addResponse(response);
        failureCount = 0;
        if (!(yield* feed.generatePages())) break;
      }
    } catch (error) {
      if (options.signal?.aborted) return;
      isAfterGap = await feed.stream.handleError(error);
      options.onRetry?.(error as Error);
    }
  }
}

class Feed {
  readonly stream: FeedStream;
  private readonly client: Client;
  private readonly address: string;
  private readonly genesis: AccountCursor;
  /** Undefined until the totals at the start are known. */
  private buffer?: FeedBuffer<AccountEvent>;
  private hasOpening = true;
  /** Of the caller's cursor, until it is found in the live chain. */
  private uncheckedRootBlock?: string;
  /** The time since the last progress, without the gateway's outages. */
  private waitMs = 0;
  private waitUpdateMs = performance.now();
  /** A gap has interrupted the second read of a backlog, and no page has followed. */
  private isRereading = false;
  /** When the latest proof was read. */
  private targetMs = 0;
  /** The offsets after all blocks of the current target; undefined until a shortfall has lasted. */
  private end?: bigint[];

  constructor(private readonly options: FeedOptions) {
    const { url, balanceUrls = [url], checkpoint, signal, maxAgeMs, acceptFrozen } = options;
    this.address = normalizeAddress(options.address);
    if (this.address === BOND_ADDRESS) throw new RangeError("the bond address has no account, and so no feed; its payments go to the treasury");
    this.client = new Client({ urls: balanceUrls, checkpoint, maxAgeMs, acceptFrozen });
    this.stream = new FeedStream(url, this.client.verifier, this.address, signal);
    this.genesis = createGenesisCursor(checkpoint.network_id, this.address, checkpoint.genesis_state_roots.length);
    const cursor = checkString("cursor", options.cursor ?? "").trim();
    if (/^(|now|c1(\.1-0)+)$/.test(cursor)) return;
    const start = parseAccountCursor(cursor, this.genesis);
    this.restartAt(start);
    this.uncheckedRootBlock = start.rootBlock;
  }

  async resolveStart(): Promise<void> {
    // A gateway that holds the lost chain refuses the stream, so the check cannot wait for its first response.
    while (this.uncheckedRootBlock !== undefined) await this.readAccountCursor(0n);
    while (!this.buffer && this.options.cursor?.trim() === "now") {
      const start = await this.readAccountCursor(0n);
      if (start) this.restartAt(start);
    }
  }

  async addResponse(response: WatchPaymentsResponse): Promise<void> {
    const events = await this.stream.verifyResponse(response);
    if (!this.buffer) {
      // Zero is safe to assume: an opening balance is then one more missing credit.
      this.hasOpening = response.openingProof.length > 0;
      const { genesis_state_roots: stateRoots, initial_shard_count: initialShardCount } = this.options.checkpoint;
      const totals = this.hasOpening ? verifyOpeningTotals(response.openingProof, stateRoots.slice(0, initialShardCount), this.address) : {};
      this.buffer = new FeedBuffer({ ...this.genesis, ...totals });
    }
    if (this.buffer.addEvents(events)) this.recordProgress();
  }

  /** Yields what is proved. Returns false if the stream must restart. */
  async *generatePages(): AsyncGenerator<PaymentPage, boolean> {
    for (const { buffer } = this; buffer; ) {
      const target = buffer.targets[0] ?? (await this.readTarget(buffer));
      if (!target) break;
      const { balance, debitCount } = buffer.getShortfall(target);
      if (balance !== 0n || debitCount !== 0n) {
        return this.checkShortfall(buffer, target);
      }
      const pages = buffer.takePages(target);
      for (const { events, cursor } of pages) {
        const [payments, payouts] = [events.flatMap(({ payment }) => payment ?? []), events.flatMap(({ payout }) => payout ?? [])];
        yield { events: payments, payouts, cursor: formatAccountCursor(cursor), checkpoint: this.client.getCheckpoint() };
        this.isRereading = false;
      }
      [this.hasOpening, this.end, this.stream.gap] = [true, undefined, undefined];
      this.recordProgress();
      if (pages.length === 0) {
        this.stream.position = formatAccountCursor(buffer.delivered);
        return false;
      }
      if (buffer.later.length + buffer.targets.length === 0) break;
    }
    return true;
  }

  private restartAt(cursor: AccountCursor): void {
    [this.buffer, this.stream.position] = [new FeedBuffer(cursor), formatAccountCursor(cursor)];
  }

  private recordProgress(): void {
    [this.waitMs, this.waitUpdateMs] = [0, performance.now()];
  }

  private hasTimedOut(): boolean {
    const nowMs = performance.now();
    [this.waitMs, this.waitUpdateMs] = [this.waitMs + Math.min(nowMs - this.waitUpdateMs, SILENCE_TIMEOUT_MS), nowMs];
    return this.waitMs >= (this.options.timeoutMs ?? DEFAULT_TIMEOUT_MS);
  }

  /** A listener that AbortSignal.any adds to a long-lived signal is never released. */
  private async runRead<T>(read: (signal: AbortSignal) => Promise<T>): Promise<T> {
    const [call, { signal }] = [new AbortController(), this.options];
    const abortCall = () => call.abort();
    const timer = setTimeout(abortCall, READ_TIMEOUT_MS);
    signal?.addEventListener("abort", abortCall);
    try {
      signal?.throwIfAborted();
      return await read(call.signal);
    } finally {
      clearTimeout(timer);
      signal?.removeEventListener("abort", abortCall);
    }
  }

  /** Is runRead, but returns undefined after a failure that the caller can retry. */
  private async tryRead<T>(read: (signal: AbortSignal) => Promise<T>): Promise<T | undefined> {
    try {
      return await this.runRead(read);
    } catch (cause) {
      this.options.signal?.throwIfAborted();
      if (isAncestryError(cause)) throw cause;
      if (this.hasTimedOut()) throw new IncompleteError("no node proves the account, so events may be missing", { cause });
      this.options.onRetry?.(cause as Error);
      return undefined;
    }
  }

  private readAccountCursor(minRootHeight: bigint): Promise<AccountCursor | undefined> {
    return this.tryRead(async (signal) => {
      if (this.uncheckedRootBlock !== undefined) await this.client.checkRootBlock(this.uncheckedRootBlock, { signal });
      this.uncheckedRootBlock = undefined;
      this.client.raiseRootHeight(minRootHeight);
      const { amount, held, debitCount, timestampMs, position } = await this.client.getBalance(this.address, { signal });
      return { ...this.genesis, ...position, balance: amount + held, debitCount, timestampMs };
    });
  }

  /** If events are waiting, the target is of a later root block than the previous one, and than their blocks. */
  private async readTarget(buffer: FeedBuffer<AccountEvent>): Promise<AccountCursor | undefined> {
    const previous = getRootHeight(buffer.delivered);
    const minRootHeight = buffer.later.reduce((height, { header }) => (header.rootHeight > height ? header.rootHeight : height), previous);
    const proved = await this.readAccountCursor(buffer.later.length > 0 ? minRootHeight + 1n : previous);
    if (!proved) return undefined;
    buffer.setTargets([{ ...proved, bound: buffer.delivered.bound }]);
    this.targetMs = performance.now();
    this.recordProgress();
    return buffer.targets[0];
  }

  /** Returns true while the missing events may still arrive, and false if the stream must restart. */
  private async checkShortfall(buffer: FeedBuffer<AccountEvent>, target: AccountCursor): Promise<boolean> {
    const hasTimedOut = this.hasTimedOut();
    if (!this.end && this.waitMs >= GATEWAY_DELAY_MS) {
      const heads = await this.runRead((signal) => this.client.readHeads(signal)).catch(() => undefined); // Without them, the failure only takes longer.
      this.end = heads?.map(({ header }) => computeOffset(header.height + 1n, 0));
    }
    const hasPassed = this.end !== undefined && new FeedCursor("").isSuccessor(this.stream.position, this.end);
    if (!hasPassed && !hasTimedOut) return true;
    const { balance, debitCount } = buffer.getShortfall(target);
    if (debitCount < 0n || (debitCount === 0n && balance < 0n)) {
      throw new RangeError("invalid cursor: the events exceed the account's proof; it was edited, or skips a gap that this gateway does not have");
    }
    const reason =
      `up to root height ${getRootHeight(target)}, the events lack ${debitCount === 0n ? "credits" : `${debitCount} debits and a balance change`} of ${balance}` +
      (this.hasOpening ? "" : ", which may be the opening balance, because the gateway has no genesis state");
    // Before the stream has passed the target, the events may only be late.
    if (!hasPassed || !this.stream.gap) throw new IncompleteError(`${reason}; continue at another gateway`);
    if (buffer.targets.length > 1 && !this.isRereading) {
      // Only a read up to the proof shows all that is missing.
      buffer.discardWaypoints();
      this.isRereading = true;
      [this.stream.position, this.stream.gap, this.targetMs] = [formatAccountCursor(buffer.delivered), undefined, performance.now()];
      this.recordProgress();
      return false;
    }
    const { cursor, description } = buffer.ages.skipOldest(buffer.delivered, performance.now() - this.targetMs);
    const resumeCursor = { ...cursor, balance: cursor.balance + balance, debitCount: cursor.debitCount + debitCount, rootBlock: target.rootBlock, hasGap: true };
    throw new GapError(formatAccountCursor(resumeCursor), `the gateway says ${this.stream.gap}; ${reason}${description}`);
  }
}
