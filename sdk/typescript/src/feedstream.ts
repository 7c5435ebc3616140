// A gateway's stream of one account's events. Each is verified, but some may be missing.
import { Code, ConnectError } from "@connectrpc/connect";

import { assertCurrent, BehindError } from "./behind.js";
import { verifyAncestry } from "./blocks.js";
import { Connection } from "./connection.js";
import { computeOffset, FeedCursor } from "./cursor.js";
import { verifyEvent, verifyPayout, type AccountEvent, type ProvenBlock } from "./events.js";
import { GapSchema, type PageStart, type WatchPaymentsResponse } from "./generated/salvora/v1/gateway_pb.js";
import type { HeaderProof } from "./headers.js";
import type { Verifier } from "./verifier.js";

/** The longest time without a byte. An idle feed has a message each second. */
export const SILENCE_TIMEOUT_MS = 15_000;

export class FeedStream {
  /** The text of the stream's cursor. The gateway chooses it, so it never enters a page's cursor. */
  position = "";
  /** The gateway's reason for the first blocks that the stream has skipped. */
  gap?: string;
  private readonly connection: Connection;
  private onProgress?: () => void;

  constructor(
    url: string,
    private readonly verifier: Verifier,
    private readonly address: string,
    private readonly signal?: AbortSignal,
  ) {
    this.connection = new Connection(url, () => this.onProgress?.());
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
      for await (const response of this.connection.gateway.watchPayments({ address: this.address, cursor: this.position }, { signal })) {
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

  /** Returns the events of response by block time, and moves position beyond them. */
  async verifyResponse(response: WatchPaymentsResponse): Promise<AccountEvent[]> {
    assertCurrent(this.isOwnStart(response.start), "the response is not for this address and cursor; a proxy may be replaying responses");
    const transfers = this.verifyEach(response.events, verifyEvent, response.cursor);
    const payouts = this.verifyEach(response.payouts, verifyPayout, response.cursor);
    await this.verifier.verifyAncestralHeaders(this.connection, [...transfers.proofs, ...payouts.proofs], this.signal);
    this.position = response.cursor;
    return [...transfers.events, ...payouts.events].sort(
      (first, second) => Number(first.header.timestampMs - second.header.timestampMs) || first.header.shard - second.header.shard || Number(first.offset - second.offset),
    );
  }

  /**
   * Reports whether it has skipped a gap, which matters only if it holds an event. A 404 is transient, because a reverse
   * proxy sends it while its backend restarts.
   */
  async handleError(error: unknown): Promise<boolean> {
    await this.verifier.probeFork(this.connection, error, this.signal);
    if (error instanceof BehindError) return false;
    if (!(error instanceof ConnectError) || error.code === Code.InvalidArgument) throw error;
    const [gap] = error.findDetails(GapSchema);
    if (!gap || !this.isOwnStart(gap.start) || !new FeedCursor(this.position).isSuccessor(gap.resumeCursor)) return false;
    [this.gap, this.position] = [this.gap ?? JSON.stringify(error.rawMessage.slice(0, 200)), gap.resumeCursor];
    return true;
  }

  /** The response to another read would skip events, although each of its proofs is valid. */
  private isOwnStart(start?: PageStart): boolean {
    return start?.address === this.address && start.cursor === this.position;
  }

  /** The caller must verify the returned proofs. */
  private verifyEach<Message extends { blockProof: Uint8Array }>(
    messages: Message[],
    verify: (message: Message, block: ProvenBlock, address: string) => AccountEvent,
    nextCursor: string,
  ) {
    const cursor = new FeedCursor(this.position);
    const events: AccountEvent[] = [];
    const proofs = new Set<HeaderProof>();
    let block: ProvenBlock | undefined;
    for (const message of messages) {
      if (!block || message.blockProof.length > 0) block = verifyAncestry(message.blockProof);
      const event = verify(message, block, this.address);
      proofs.add(block.final);
      events.push(event);
      cursor.passEvent(block.header.shard, block.header.height, Number(event.offset - computeOffset(block.header.height, 0)));
    }
    cursor.checkSuccessor(nextCursor);
    return { events, proofs };
  }
}
