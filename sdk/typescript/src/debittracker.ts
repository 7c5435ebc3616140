// What is proved about one payer's debits. Concurrent orders share one read and one download.
import { BeyondHorizonError } from "./ancestry.js";
import type { Balance } from "./balance.js";
import type { Client } from "./client.js";
import { DebitLog, isCovering, type OrderDebit } from "./debitlog.js";
import { readDebits } from "./debits.js";
import { DebitScan } from "./debitscan.js";
import { type DebitSource, runHedgedDownload } from "./hedgeddownload.js";
import { type JournalWriter, listTips } from "./orderjournal.js";
import { SegmentPrefetcher } from "./prefetch.js";
import { SharedCall } from "./sharedcall.js";

/** The time after its arrival for which one account proof serves all orders. */
const ACCOUNT_REUSE_MS = 1_000;
/** The time without progress after which a download also reads its next source. */
const HEDGE_DELAY_MS = 1_500;

/** An account proof, with the start and the end of its read. */
interface AccountRead {
  account: Balance;
  readTimeMs: number;
  receiveTimeMs: number;
}

/** Missing debits may hold the order. Nothing was paid twice, and the same order can be repeated. */
export class UncheckedOrderError extends Error {
  override name = "UncheckedOrderError";

  constructor(
    readonly firstMissing: bigint,
    readonly lastMissing: bigint,
    cause: unknown,
  ) {
    super(
      `the order may be among the payer's debits ${firstMissing} to ${lastMissing}, which are unavailable; pass gatewayUrls of a gateway that has them, ` +
        `or the order's creation time as createdAt if it is later than they are: ${JSON.stringify(String(cause))}`,
      { cause },
    );
  }
}

/** What one order must know. */
export interface DebitQuery {
  /** Its debit answers the query. */
  id: string;
  /** Earlier debits do not matter. */
  earliestMs: bigint;
  /** Requires every debit of the account proof. Otherwise those before a usable anchor suffice. */
  needsAll: boolean;
  /** The read of the account proof must start at this performance.now() or later. */
  minReadTimeMs: number;
}

export interface OrderCheck {
  account: Balance;
  debit?: OrderDebit;
  /** It is safe if there is no debit. */
  anchorMs: bigint;
  isAnswered: boolean;
}

export class DebitTracker {
  private readonly log = new DebitLog();
  private readonly accountRead = new SharedCall<AccountRead>();
  private readonly download = new SharedCall<void>();
  private latest?: AccountRead;
  private isJournalLoaded = false;
  private isDownloadUnfinished = false;
  /** The error of the latest read of the journal, if any. */
  private journalFailures: unknown[] = [];

  constructor(
    private readonly client: Client,
    private readonly payer: string,
    private readonly gatewayUrls: string[],
    private readonly journal?: JournalWriter,
  ) {}

  /** Downloads debits until it can answer query. */
  async checkOrder(query: DebitQuery, signal: AbortSignal): Promise<OrderCheck> {
    for (;;) {
      const account = await this.readAccount(query.minReadTimeMs, signal);
      const evaluateQuery = () => this.evaluateQuery(query, account);
      let check = evaluateQuery();
      if (check.isAnswered) return check;
      while (!check.isAnswered) {
        let isOwnDownload = false;
        const downloadDebits = (sharedSignal: AbortSignal) => {
          isOwnDownload = true;
          return this.downloadDebits(account, () => evaluateQuery().isAnswered, sharedSignal);
        };
        const gap = String(this.log.getGap(account.debitCount));
        await this.download.joinCall(downloadDebits, signal).catch((error: unknown) => {
          // Another order's download counts as this one's if it has failed at the same gap.
          const isFinal = isOwnDownload || signal.aborted || gap === String(this.log.getGap(account.debitCount));
          if (isFinal && !evaluateQuery().isAnswered) throw new UncheckedOrderError(...this.log.getGap(account.debitCount), error);
        });
        check = evaluateQuery();
      }
      // After a long download, a transfer needs a newer proof. The debits of a busy payer would never be all known at one.
      if (check.debit || query.needsAll) return check;
    }
  }

  /** Returns an account proof that the log holds as a boundary. */
  async readAccount(minReadTimeMs: number, signal: AbortSignal): Promise<Balance> {
    let latest = this.journalFailures.length === 0 && this.latest && performance.now() - this.latest.receiveTimeMs < ACCOUNT_REUSE_MS ? this.latest : undefined;
    while (!latest || latest.readTimeMs < minReadTimeMs) latest = await this.accountRead.joinCall((sharedSignal) => this.fetchAccount(sharedSignal), signal);
    return latest.account;
  }

  addDebits(debits: OrderDebit[]): void {
    const added = debits.filter((debit) => this.log.addDebit(debit));
    this.journal?.addEntries({ debits: added });
  }

  private async fetchAccount(signal: AbortSignal): Promise<AccountRead> {
    const readTimeMs = performance.now();
    if (!this.isJournalLoaded) await this.loadJournal(signal);
    const account = await this.client.getBalance(this.payer, { signal });
    this.log.addBoundary({ count: account.debitCount, timestampMs: account.blockTimeMs });
    return (this.latest = { account, readTimeMs, receiveTimeMs: performance.now() });
  }

  /** Throws ForkedError if the journal has debits of a lost chain. After a failed read, orders go on without it until the next call. */
  private async loadJournal(signal: AbortSignal): Promise<void> {
    this.journalFailures = [];
    const records = await this.journal?.readRecords(signal).catch((error: unknown) => void this.journalFailures.push(error));
    if (!records) return;
    const tips = listTips(records);
    for (const tip of tips) {
      await this.client.checkRootBlock(tip, { signal }).catch((error: unknown) => {
        if (!(error instanceof BeyondHorizonError)) throw error;
      });
    }
    this.journal?.addAncestors(tips);
    for (const { debits, boundaries } of records) {
      for (const debit of debits) this.log.addDebit(debit);
      for (const boundary of boundaries) this.log.addBoundary(boundary);
    }
    this.isJournalLoaded = true;
  }

  private evaluateQuery({ id, earliestMs, needsAll }: DebitQuery, account: Balance): OrderCheck {
    const debit = this.log.findDebit(id);
    const { anchorMs, isUsable } = this.log.selectAnchor(earliestMs, account.blockTimeMs, this.getGenesisTime());
    return { account, debit, anchorMs, isAnswered: debit !== undefined || (needsAll ? isCovering(this.log.getSpan(account.debitCount), earliestMs) : isUsable) };
  }

  private getGenesisTime(): bigint {
    return BigInt(this.client.getCheckpoint().genesis_timestamp_ms);
  }

  /** Fills the gaps below account, newest first. A source can withhold a debit, but its index then stays missing. */
  private async downloadDebits(account: Balance, isComplete: () => boolean, signal: AbortSignal): Promise<void> {
    const sources: DebitSource[] = [
      ...this.gatewayUrls.map((url) => (sourceSignal: AbortSignal) => this.readGateway(url, account, isComplete, sourceSignal)),
      (sourceSignal) => this.scanArchive(account, isComplete, sourceSignal),
    ];
    // The timeout of an order can be shorter than the delays before a working source.
    const hedgeDelayMs = this.isDownloadUnfinished ? 0 : HEDGE_DELAY_MS;
    this.isDownloadUnfinished = true;
    const getProgress = () => this.log.getSpan(account.debitCount).start;
    const failures = [...this.journalFailures, ...(await runHedgedDownload({ sources, hedgeDelayMs, isComplete, getProgress }, signal))];
    this.isDownloadUnfinished = !isComplete();
    if (this.isDownloadUnfinished) throw new AggregateError(failures, failures.join("; "));
  }

  private async readGateway(url: string, account: Balance, isComplete: () => boolean, signal: AbortSignal): Promise<void> {
    while (!isComplete()) {
      const [firstIndex, lastIndex] = this.log.getGap(account.debitCount);
      for await (const events of readDebits({ url, verifier: this.client.verifier, checkpoint: this.client.initialCheckpoint, payer: this.payer, firstIndex, lastIndex, signal })) {
        this.addDebits(events.map(({ transfer, debitIndex: index, status, timestampMs }) => ({ transfer, index, status, timestampMs })));
        if (isComplete()) return;
      }
    }
  }

  private async scanArchive(account: Balance, isComplete: () => boolean, signal: AbortSignal): Promise<void> {
    const heads = (await this.client.readHeads(signal)).map(({ header }) => header);
    const controller = new AbortController(); // The scan may leave the read of a stalled shard pending.
    const prefetcher = new SegmentPrefetcher(this.client.createSegmentReader(AbortSignal.any([signal, controller.signal])));
    const scan = new DebitScan({ reader: prefetcher.reader, payer: this.payer, account, heads, genesisTimeMs: this.getGenesisTime() });
    const getStart = () => this.log.getSpan(account.debitCount).start;
    try {
      while (!isComplete()) {
        const { debits, startMs } = await scan.readBefore(getStart().timestampMs);
        this.addDebits(debits);
        if (startMs < getStart().timestampMs) {
          const boundary = { count: getStart().count, timestampMs: startMs };
          this.log.addBoundary(boundary);
          this.journal?.addEntries({ boundaries: [boundary] });
        }
      }
    } finally {
      prefetcher.close();
      controller.abort();
    }
  }
}
