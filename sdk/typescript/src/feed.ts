import { Code, ConnectError } from "@connectrpc/connect";

import { assertCurrent, BehindError } from "./behind.js";
import { TRANSFER_GROUP_SIZE, verifyAncestry, verifyGroup } from "./blocks.js";
import { FIRST_PAYOUT_INDEX, verifyBody } from "./body.js";
import { Client } from "./client.js";
import { Connection, waitBeforeRetry } from "./connection.js";
import { FeedCursor } from "./cursor.js";
import { assertValid } from "./encoding.js";
import { FeedCheck } from "./feedcheck.js";
import { GapSchema, type PageStart, type PaymentEvent as EventMessage, type PayoutEvent as PayoutMessage, type WatchPaymentsResponse } from "./generated/salvora/v1/gateway_pb.js";
import type { HeaderProof } from "./headers.js";
import { normalizeAddress } from "./keys.js";
import { LightClient, type Checkpoint } from "./lightclient.js";
import { convertResult, type ExecutionStatus } from "./status.js";
import { sumPaymentsTo, type Transfer } from "./transfer.js";

/** The longest time without a byte. An idle feed has a message each second. */
const SILENCE_TIMEOUT_MS = 15_000;

type ProvenBlock = ReturnType<typeof verifyAncestry> & { body?: ReturnType<typeof verifyBody> };

export interface FeedOptions {
  /** Of a gateway. */
  url: string;
  address: string;
  /** It must not be newer than the first event after cursor. */
  checkpoint: Checkpoint;
  /** The default is the genesis. */
  cursor?: string | null;
  /** The validators or gateways that prove the account's balances. The default is url, which can then prevent the check for omitted events. */
  balanceUrls?: string[];
  /** Ends the iteration. */
  signal?: AbortSignal;
  /** Gets each failure after which the feed reconnects. */
  onRetry?: (error: Error) => void;
}

/** A verified transfer from or to the account. */
export interface PaymentEvent {
  transfer: Transfer;
  status: ExecutionStatus;
  /** The account's credit; 0 for a rejected transfer. */
  received: bigint;
  /** The account's debit, without fees; 0 for a rejected transfer. */
  sent: bigint;
  /** What the account also paid, if it is the payer. A rejection costs the fee. */
  fee: bigint;
  accountPrice: bigint;
  /** The number of payments for which it paid the fee. */
  feeCount: bigint;
  timestampMs: bigint;
}

/** A verified credit from the treasury: a validator's reward, or a returned bond. */
export interface PayoutEvent {
  amount: bigint;
  timestampMs: bigint;
}

/** To resume after a crash, store cursor and checkpoint atomically with the effects of events. */
export interface PaymentPage {
  events: PaymentEvent[];
  payouts: PayoutEvent[];
  cursor: string;
  checkpoint: Checkpoint;
}

/** The gateway lacks the next blocks. Use another gateway, or accept the gap and continue from resumeCursor. */
export class GapError extends Error {
  override name = "GapError";

  constructor(readonly resumeCursor: string) {
    super(`the gateway has pruned blocks before cursor ${resumeCursor}`);
  }
}

/**
 * Yields the account's transfers and payouts after the cursor, and reconnects after a failure. The gateway cannot invent,
 * alter or repeat an event. It can omit one, so the feed also reads the balance every few seconds, and throws
 * InvalidProofError if the events do not explain its changes.
 */
export async function* watchPayments(options: FeedOptions): AsyncGenerator<PaymentPage, void> {
  const { url, balanceUrls = [url], address, checkpoint, cursor, signal } = options;
  const reads = new AbortController();
  const readSignal = signal ? AbortSignal.any([reads.signal, signal]) : reads.signal;
  // A shared light client would follow the epochs to the present, and retire the committees that prove an old backlog.
  const check = new FeedCheck(new Client({ urls: balanceUrls, checkpoint }), normalizeAddress(address), cursor ?? "", readSignal);
  try {
    for await (const page of streamPages(options)) {
      check.checkPage(page);
      yield page;
    }
  } finally {
    reads.abort();
  }
}

async function* streamPages(options: FeedOptions): AsyncGenerator<PaymentPage, void> {
  const feed = new Feed(options);
  for (let failureCount = 0; !options.signal?.aborted; await waitBeforeRetry(failureCount++)) {
    try {
      for await (const response of feed.streamResponses()) {
        const page = await feed.verifyPage(response);
        failureCount = 0;
        yield page;
      }
    } catch (error) {
      if (options.signal?.aborted) return;
      feed.assertTransient(error);
      options.onRetry?.(error as Error);
    }
  }
}

class Feed {
  private readonly connection: Connection;
  private readonly light: LightClient;
  private readonly address: string;
  private readonly signal?: AbortSignal;
  private cursor: string;
  private onProgress?: () => void;

  constructor({ url, address, checkpoint, cursor, signal }: FeedOptions) {
    this.connection = new Connection(url, () => this.onProgress?.());
    this.light = new LightClient(checkpoint);
    this.address = normalizeAddress(address);
    this.cursor = cursor ?? "";
    this.signal = signal;
  }

  /** The silence timer does not run while the consumer handles a response. */
  async *streamResponses(): AsyncGenerator<WatchPaymentsResponse, void> {
    const call = new AbortController();
    const signal = this.signal ? AbortSignal.any([call.signal, this.signal]) : call.signal;
    let timer: ReturnType<typeof setTimeout> | undefined;
    const stopTimer = () => {
      clearTimeout(timer);
      this.onProgress = undefined;
    };
    const restartTimer = () => {
      clearTimeout(timer);
      timer = setTimeout(() => call.abort(`no data for ${SILENCE_TIMEOUT_MS} ms`), SILENCE_TIMEOUT_MS);
      this.onProgress = restartTimer;
    };
    try {
      restartTimer();
      for await (const response of this.connection.gateway.watchPayments({ address: this.address, cursor: this.cursor }, { signal })) {
        stopTimer();
        yield response;
        restartTimer();
      }
    } catch (error) {
      throw ConnectError.from(error);
    } finally {
      stopTimer();
      call.abort();
    }
  }

  async verifyPage(response: WatchPaymentsResponse): Promise<PaymentPage> {
    assertCurrent(this.isOwnStart(response.start), "the response is not for this address and cursor; a proxy may be replaying responses");
    const transfers = this.verifyEach(response.events, verifyEvent, 0, response.cursor);
    const payouts = this.verifyEach(response.payouts, verifyPayout, FIRST_PAYOUT_INDEX, response.cursor);
    // The light client discards a committee a day after its epoch, and a page can span more.
    const proofs = [...transfers.proofs, ...payouts.proofs].sort((first, second) => first.root.header.epoch - second.root.header.epoch);
    for (const proof of proofs) await this.connection.verifyPastHeader(this.light, proof, this.signal);
    this.cursor = response.cursor;
    return { events: transfers.events, payouts: payouts.events, cursor: this.cursor, checkpoint: this.light.getOldestCheckpoint() };
  }

  /** A 404 is transient, because a reverse proxy sends it while its backend restarts. */
  assertTransient(error: unknown): void {
    if (error instanceof BehindError) return;
    if (!(error instanceof ConnectError) || error.code === Code.InvalidArgument) throw error;
    const [gap] = error.findDetails(GapSchema);
    if (gap && this.isOwnStart(gap.start) && new FeedCursor(this.cursor).isSuccessor(gap.resumeCursor)) throw new GapError(gap.resumeCursor);
  }

  /** The response to another read would skip events, although each of its proofs is valid. */
  private isOwnStart(start?: PageStart): boolean {
    return start?.address === this.address && start.cursor === this.cursor;
  }

  /** firstIndex is the cursor index of a message with index 0. The caller must verify the returned proofs. */
  private verifyEach<Message extends EventMessage | PayoutMessage, Event>(
    messages: Message[],
    verify: (message: Message, block: ProvenBlock, address: string) => Event,
    firstIndex: number,
    nextCursor: string,
  ) {
    const cursor = new FeedCursor(this.cursor);
    const events: Event[] = [];
    const proofs = new Set<HeaderProof>();
    let block: ProvenBlock | undefined;
    for (const message of messages) {
      if (!block || message.blockProof.length > 0) block = verifyAncestry(message.blockProof);
      proofs.add(block.final);
      events.push(verify(message, block, this.address));
      cursor.passEvent(block.header.shard, block.header.height, firstIndex + message.index);
    }
    cursor.checkSuccessor(nextCursor);
    return { events, proofs };
  }
}

/** bodyProof may be empty if an earlier event has proved the body of block. */
function getProvenBody(block: ProvenBlock, bodyProof: Uint8Array) {
  assertValid(block.body ?? bodyProof.length > 0, `body_proof of height ${block.header.height} is missing`);
  return (block.body ??= verifyBody(bodyProof, block.header));
}

function verifyEvent({ transferProof, index }: EventMessage, block: ProvenBlock, address: string): PaymentEvent {
  const { header } = block;
  const { transfers, debits, path } = verifyGroup(transferProof, header);
  const offset = index - (path.index - 1) * TRANSFER_GROUP_SIZE;
  const [transfer, debit] = [transfers[offset], debits[offset]];
  assertValid(transfer && debit, `payload leaf ${path.index} does not hold transfer ${index}`);
  const status = convertResult(debit.result);
  const received = status === "committed" ? sumPaymentsTo(transfer, address) : 0n;
  assertValid(received > 0n || transfer.payer === address, `transfer ${transfer.id} is not an event of the account`);
  const event = { transfer, status, received, sent: 0n, fee: 0n, accountPrice: 0n, feeCount: 0n, timestampMs: header.timestampMs };
  if (transfer.payer !== address) return event;
  [event.fee, event.accountPrice, event.feeCount] = [debit.fee, debit.accountPrice, BigInt(transfer.payments.length)];
  if (status !== "committed") return event;
  event.sent = transfer.payments.reduce((sum, { amount }) => sum + amount, 0n);
  return event;
}

function verifyPayout({ bodyProof, index }: PayoutMessage, block: ProvenBlock, address: string): PayoutEvent {
  const payout = getProvenBody(block, bodyProof).payouts[index];
  assertValid(payout?.payee === address, `payout ${index} is not an event of the account`);
  return { amount: payout.amount, timestampMs: block.header.timestampMs };
}
