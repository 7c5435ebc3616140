// Orders that are paid exactly once by their names.
import { equalBytes } from "@noble/curves/utils.js";

import { ForkedError } from "./ancestry.js";
import { checkBigint, checkKeys, checkString } from "./arguments.js";
import type { Balance } from "./balance.js";
import { awaitWithSignal, checkCallOptions, getSignal, type CallOptions } from "./cancellation.js";
import { ChargeError, computeCharge, listPossibleCharges } from "./charge.js";
import type { Client } from "./client.js";
import { waitBeforeRetry } from "./connection.js";
import { computeOrderId, getEarliestTime, getStartBound, isCreationTimeValid, isProofRecent, type OrderDebit } from "./debitlog.js";
import { DebitTracker, UncheckedOrderError, type DebitQuery } from "./debittracker.js";
import { MAX_UINT64 } from "./encoding.js";
import type { HeaderProof, ShardHeader } from "./headers.js";
import type { Signer } from "./keys.js";
import { JournalWriter, type Journal } from "./orderjournal.js";
import type { PaymentProof } from "./paymentproof.js";
import { estimateDestinationMask, isSettled, listPossibleSources } from "./settlement.js";
import { SharedCall } from "./sharedcall.js";
import type { Outcome } from "./status.js";
import { buildBody, computeBodyHash, EXECUTION_WINDOW_MS, signBody, type Payment, type Transfer, type TransferBody } from "./transfer.js";

/** It outlasts one expiry. */
const DEFAULT_TIMEOUT_MS = 2 * Number(EXECUTION_WINDOW_MS);

/** A set of payments that executes at most once for its payer and name, however often and wherever it is repeated. */
export interface Order {
  /** The idempotency key, such as an invoice number. */
  name: string;
  /** States that the order was not signed earlier, so that earlier debits need no check. Store it: a repetition with the current time pays again. */
  createdAt?: Date;
  payments: Payment[];
  /** At most 32 bytes. A string is encoded as UTF-8. */
  reference?: string | Uint8Array;
  /** Limits fees and account prices. The default is the fees alone. The transfer allows only what the payees need. */
  maxCharge?: bigint;
}

/** The one execution of an order's name. */
export interface OrderResult {
  /** `rejected` is final for the name. `conflict` means that other payments, those of transfer, have used it. */
  status: "committed" | "settled" | "rejected" | "conflict";
  transfer: Transfer;
  debitIndex: bigint;
  /** Block time. */
  timestampMs: bigint;
  /** Another call has signed transfer. Concurrent calls can sign the same bytes, and then none is a repeat. */
  isRepeat: boolean;
  /** Of a commit that this call has waited for. Client.awaitOutcome(transfer) returns that of any other. */
  proof?: PaymentProof;
}

/** The sources of a payer's earlier debits. The validators' archive of 24 hours is always the last. */
export interface PayerOptions {
  /** Keeps the debits between processes. By default they are only in memory. */
  journal?: Journal;
  gatewayUrls?: string[];
}

/** The order may be paid already, or later. Repeat the same order. */
export class OrderOutcomeUnknownError extends Error {
  override name = "OrderOutcomeUnknownError";

  constructor(orderName: string, cause: unknown) {
    super(`the outcome of order ${JSON.stringify(orderName)} is unknown: ${JSON.stringify(String(cause))}`, { cause });
  }
}

/** The payer has no account, or cannot pay the fees. The order had not executed when the call began, but another call's transfer can be pending. */
export class FeeNotCoveredError extends Error {
  override name = "FeeNotCoveredError";
}

/** The state of one call for an order. */
interface OrderCall {
  template: TransferBody;
  query: DebitQuery;
  /** Each has the payer's debit count by the proof before its signature. */
  sent: { signature: Uint8Array; debitCount: bigint }[];
  /** The result of getStartBound. */
  startBoundMs: bigint;
  signal: AbortSignal;
  /** A committed order is settled once the shards in destinationMask hold all that sources have sent them. */
  credits?: { sources: ShardHeader[]; destinationMask: bigint };
}

/** Pays the orders of one account exactly once. Concurrent calls share their reads, and other processes may use the same account. */
export class Payer {
  private readonly debits: DebitTracker;
  private readonly journal?: JournalWriter;
  private readonly headsRead = new SharedCall<HeaderProof[]>();
  private heads: HeaderProof[] = [];

  constructor(
    private readonly client: Client,
    private readonly key: Signer,
    options: PayerOptions = {},
  ) {
    checkKeys("options", options, ["journal", "gatewayUrls"]);
    this.journal = options.journal && new JournalWriter(options.journal, key, client.getCheckpoint().network_id, () => client.getRootBlock() ?? "");
    this.debits = new DebitTracker(client, key.address, [...(options.gatewayUrls ?? [])], this.journal);
  }

  /**
   * Pays order unless it has executed already, and waits until it is settled. It returns `committed` if signal aborts after the commit.
   * A transfer that expires is signed again. After any error, it is safe to repeat the order.
   */
  payOrder(order: Order, options: CallOptions = {}): Promise<OrderResult> {
    return this.runCall(order, options, async (call) => {
      const result = await this.executeOrder(call);
      if (result.status !== "committed" || !call.credits) return result;
      return this.waitForSettlement(call.credits, call.signal).then(() => ({ ...result, status: "settled" }), () => result);
    });
  }

  /** Signs nothing. Returns undefined if an account proof lacks the order. That proof is at most a second older than a read of getBalance. */
  findOrder(order: Order, options: CallOptions = {}): Promise<OrderResult | undefined> {
    return this.runCall(order, options, async (call) => {
      const { debit } = await this.debits.checkOrder({ ...call.query, needsAll: true }, call.signal);
      return debit && this.reportEarlierDebit(call, debit);
    });
  }

  /** Writes the remaining debits to the journal, and throws the journal's first error. No such error affects a payment. */
  async flushJournal(options: CallOptions = {}): Promise<void> {
    checkCallOptions(options);
    if (this.journal) await awaitWithSignal(this.journal.flushRecords(), options.signal);
  }

  private async runCall<T>(order: Order, options: CallOptions, run: (call: OrderCall) => Promise<T>): Promise<T> {
    const signal = getSignal(options, DEFAULT_TIMEOUT_MS);
    checkKeys("order", order, ["name", "createdAt", "payments", "reference", "maxCharge"]);
    const { name, createdAt, payments, reference, maxCharge } = order;
    if (createdAt !== undefined && !(createdAt instanceof Date && createdAt.getTime() >= 0)) throw new TypeError("createdAt is not a valid Date");
    const createdAtMs = createdAt && BigInt(createdAt.getTime());
    const template = buildBody(this.key.address, computeOrderId(checkString("name", name)), { networkId: this.client.getCheckpoint().network_id, payments, reference });
    const chargeLimit = maxCharge === undefined ? undefined : checkBigint("maxCharge", maxCharge);
    const throwUnknown = (error: unknown): never => {
      const isDefinite = [ChargeError, FeeNotCoveredError, UncheckedOrderError, ForkedError].some((type) => error instanceof type);
      throw isDefinite ? error : new OrderOutcomeUnknownError(name, error);
    };
    const startTimeMs = BigInt(Date.now());
    const { blockTimeMs, timestampMs } = await this.debits.readAccount(-Infinity, signal).catch(throwUnknown);
    template.maxCharge = chargeLimit ?? this.client.computeFees(payments.length); // The account proof has shown the prices.
    const earliestMs = createdAtMs === undefined ? 0n : this.getEarliestTime(createdAtMs, blockTimeMs);
    const query = { id: template.id, earliestMs, needsAll: false, minReadTimeMs: -Infinity };
    return run({ template, query, sent: [], startBoundMs: getStartBound(startTimeMs, timestampMs), signal }).catch(throwUnknown);
  }

  private getEarliestTime(createdAtMs: bigint, blockTimeMs: bigint): bigint {
    const text = new Date(Number(createdAtMs)).toISOString();
    if (!isCreationTimeValid(createdAtMs, BigInt(Date.now()), blockTimeMs)) throw new RangeError(`createdAt ${text} is in the future`);
    if (createdAtMs < (this.client.getCheckpoint().keyed_since_ms ?? 0)) {
      throw new RangeError(
        `createdAt ${text} precedes the upgrade before which payments had no keys; check the old network's history for the payment, and pass a later time if it is unpaid`,
      );
    }
    return getEarliestTime(createdAtMs);
  }

  private async executeOrder(call: OrderCall): Promise<OrderResult> {
    const { template, query, sent, signal } = call;
    for (let attempt = 0; ; attempt++) {
      const { debit, account, anchorMs } = await this.debits.checkOrder(query, signal);
      if (debit) return this.reportEarlierDebit(call, debit);
      if (!isProofRecent(account.blockTimeMs, BigInt(Date.now()))) {
        await waitBeforeRetry(attempt);
        if (signal.aborted) throw new Error(`the newest block of the payer's shard is ${Date.now() - Number(account.blockTimeMs)} ms old; check the local clock`);
      } else {
        const maxCharge = await this.selectCharge(call, account);
        if (maxCharge instanceof Error) {
          // The ledger checks a signature, but nothing checks a refusal, so that needs all debits of a proof from after the call's start.
          if (query.needsAll && account.timestampMs > call.startBoundMs) throw maxCharge;
          if (query.needsAll) await waitBeforeRetry(attempt);
          if (signal.aborted) throw new Error(`no node has proved a block from after the call's start; by an older one, ${maxCharge.message}`);
          Object.assign(query, { needsAll: true, minReadTimeMs: performance.now() });
          continue;
        }
        const transfer = await signBody(this.key, { ...template, maxCharge, validUntilMs: anchorMs + EXECUTION_WINDOW_MS }, signal);
        sent.push({ signature: transfer.signature, debitCount: account.debitCount });
        const { status, outcome, proof, final, destinationMask = MAX_UINT64 } = await this.client.fetchOutcome(transfer, signal);
        if (outcome && status === "conflict") return this.reportEarlierDebit(call, await this.resolveConflict(call, outcome));
        call.credits = { sources: [final.header], destinationMask };
        if (outcome) return { ...reportDebit(call, this.recordOutcome(transfer, outcome)), ...(status === "committed" && { proof }) };
        query.minReadTimeMs = performance.now();
        await waitBeforeRetry(attempt);
      }
    }
  }

  /** Returns the charge to sign, or the reason for which account permits no signature. */
  private async selectCharge({ template, signal }: OrderCall, account: Balance): Promise<bigint | ChargeError | FeeNotCoveredError> {
    const prices = this.client.getPrices().current;
    const fees = computeCharge(prices, template.payments.length, 0);
    if (!account.exists || (fees > 0n && account.amount - prices.accountPrice < fees)) {
      return new FeeNotCoveredError(`${template.payer} has a balance of ${account.amount}, expected the account price and ${fees} in fees`);
    }
    return this.client.getLimitedCharge(template.payments, template.maxCharge, { signal }).catch((error: unknown) => {
      if (error instanceof ChargeError) return error;
      throw error;
    });
  }

  /** Is reportDebit for a debit whose block is unknown. Later reads reflect a commit, so that needs the heads. */
  private async reportEarlierDebit(call: OrderCall, debit: OrderDebit): Promise<OrderResult> {
    const result = reportDebit(call, debit);
    if (result.status !== "committed") return result;
    const { transfer } = debit;
    const heads = await this.readHeads(this.client.getRootHeight(), call.signal);
    const sources = listPossibleSources(heads, transfer.payer); // They have sent all credits of the transfer.
    const newest = sources.map(({ header }) => header).reduce((first, second) => (second.slotVersion > first.slotVersion ? second : first));
    let destinationMask = estimateDestinationMask(newest, transfer);
    if (!sources.every(({ header }) => isSettled(header, destinationMask, heads))) destinationMask = await this.client.payees.readDestinationMask(newest, transfer, call.signal);
    for (const source of sources) this.client.recordCredits(source, destinationMask);
    call.credits = { sources: sources.map(({ header }) => header), destinationMask };
    return result;
  }

  private recordOutcome(transfer: Transfer, { debitIndex: index, status, timestampMs }: Outcome): OrderDebit {
    const debit = { transfer, index, status, timestampMs };
    this.debits.addDebits([debit]);
    return debit;
  }

  /** Returns the debit of another body with the order's key. */
  private async resolveConflict({ template, query, signal }: OrderCall, outcome: Outcome): Promise<OrderDebit> {
    for (const maxCharge of listPossibleCharges(this.client.getPrices().limits, template.payments)) {
      const other = { ...template, maxCharge, validUntilMs: outcome.anchorTimeMs + EXECUTION_WINDOW_MS };
      if (equalBytes(computeBodyHash(other), outcome.bodyHash)) return this.recordOutcome(await signBody(this.key, other, signal), outcome);
    }
    // A hash that differs proves no other payments, because the other signer may have chosen any charge.
    const { debit } = await this.debits.checkOrder({ id: query.id, earliestMs: outcome.timestampMs, needsAll: true, minReadTimeMs: performance.now() }, signal);
    if (!debit) throw new Error(`the account proof lacks debit ${outcome.debitIndex}`);
    return debit;
  }

  private async waitForSettlement({ sources, destinationMask }: NonNullable<OrderCall["credits"]>, signal: AbortSignal): Promise<void> {
    for (let heads = this.heads; !sources.every((source) => isSettled(source, destinationMask, heads)); ) heads = await this.readHeads(getRootHeight(heads) + 1n, signal);
  }

  private async readHeads(minRootHeight: bigint, signal: AbortSignal): Promise<HeaderProof[]> {
    while (getRootHeight(this.heads) < minRootHeight) {
      const heads = await this.headsRead.joinCall((sharedSignal) => this.client.readHeads(sharedSignal, minRootHeight), signal);
      if (getRootHeight(heads) > getRootHeight(this.heads)) this.heads = heads;
    }
    return this.heads;
  }
}

function getRootHeight(heads: HeaderProof[]): bigint {
  return heads[0]?.root.header.height ?? -1n;
}

function reportDebit({ template, sent }: OrderCall, { transfer, index, status, timestampMs }: OrderDebit): OrderResult {
  const { reference, payments } = transfer;
  const isSameOrder = equalBytes(computeBodyHash({ ...template, reference, payments }), computeBodyHash(template));
  const isRepeat = !sent.some(({ signature, debitCount }) => index > debitCount && equalBytes(signature, transfer.signature));
  return { status: isSameOrder ? status : "conflict", transfer: structuredClone(transfer), debitIndex: index, timestampMs, isRepeat };
}
