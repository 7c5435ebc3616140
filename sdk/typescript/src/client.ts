import { Code, ConnectError } from "@connectrpc/connect";
import { base64 } from "@scure/base";

import { StaleAnswers, UNLIMITED_AGE_MS, type AgeOptions } from "./age.js";
import { getRootReference, isAncestryError, parseRootReference } from "./ancestry.js";
import { verifySegment, type Segment, type SegmentQuery } from "./archive.js";
import { ArchiveSearch, MissingSegmentError, UnavailableSegmentError } from "./archivesearch.js";
import { checkBigint, checkKeys, copyBytes } from "./arguments.js";
import { verifyBalance, type Balance } from "./balance.js";
import { assertCurrent } from "./behind.js";
import { checkCallOptions, DEFAULT_TIMEOUT_MS, getSignal, type CallOptions } from "./cancellation.js";
import { ChargeError, computeCharge, derivePrices, FIRST_PROTOCOL_VERSION, LAST_VERSION_WITH_GENESIS_PRICES, listSmallPayees, type Prices } from "./charge.js";
import { Connection, waitBeforeRetry } from "./connection.js";
import { assertValid, decodeValue } from "./encoding.js";
import { Status } from "./generated/salvora/v1/ledger_pb.js";
import { readHeaderProof, type HeaderProof, type ShardHeader } from "./headers.js";
import { computeHoldHash, formatHold, type Hold, type HoldRecord } from "./hold.js";
import { buildCaptureBody, buildOpenBody, buildVoidBody, type CaptureOptions, type HoldOptions, type TransferHead } from "./holdbody.js";
import { KeyCache } from "./keycache.js";
import { normalizeAddress, SIGNATURE_SIZE, type Signer } from "./keys.js";
import { LightClient, RetiredProofError, type Checkpoint } from "./lightclient.js";
import { PayeeLocator } from "./payeelocator.js";
import { buildPaymentProof, verifyInclusion, verifyPayment, type PaymentProof, type Receipt } from "./paymentproof.js";
import type { PrefetchSource } from "./prefetch.js";
import { parsePaymentRequest } from "./paymentrequest.js";
import { SegmentQueue } from "./segmentqueue.js";
import { Session } from "./session.js";
import { isSettled } from "./settlement.js";
import { verifyStatus, type Outcome, type ProvenStatus } from "./status.js";
import { buildBody, countFees, createTransferId, DEFAULT_VALIDITY_MS, encodeTransfer, EXECUTION_WINDOW_MS, hasValidSignature, parsePayments, signBody } from "./transfer.js";
import type { Payment, Transfer, TransferOptions } from "./transfer.js";
import { Verifier } from "./verifier.js";

const NODE_WAIT_MS = 4_000;
const SEGMENT_TIMEOUT_MS = 20_000;
/** A segment is missing after this many answers say so, if they come from most of the nodes. */
const MAX_REFUSALS = 4;
/** Bounds the root blocks for which getHold waits if the local clock is ahead. */
const MAX_HOLD_READS = 8;
/** Is far below the notice of an upgrade. */
const MAX_PRICE_AGE_MS = 60_000;
const MAX_KNOWN_PAYEES = 2 ** 16;

interface StatusQuery {
  method: "submit" | "awaitStatus";
  transfer: Transfer;
  waitFor: Status;
  onRefusal?: (reason: string) => void;
}

export interface SubmitOptions extends CallOptions {
  /** Gets a node's reason for not admitting the transfer yet, such as a balance below the account price. It has no proof, and the transfer may still commit. */
  onRefusal?: (reason: string) => void;
}

/** A verified read of a hold. It is not open before its opening, nor after its last capture, its void or its release. */
export interface HoldState extends HoldRecord {
  /** The payer's account at the same root block. */
  payer: Balance;
}

/** After `settled`, every balance that a payee proves includes the payment, and the payee can spend it. */
export type SettlementReceipt = Receipt | { status: "settled"; proof: PaymentProof };

/** The transfer may be paid already, or later. Submit the same transfer again: a new one could pay twice. */
export class OutcomeUnknownError extends Error {
  override name = "OutcomeUnknownError";

  constructor(
    readonly transfer: Transfer,
    cause: unknown,
  ) {
    super(`the outcome of transfer ${transfer.id} is unknown: ${JSON.stringify(String(cause))}`, { cause });
  }
}

/** Calls the validators or gateways of one network, and trusts none of them (S10). */
export class Client {
  private readonly connections: Connection[];
  /** @internal */
  readonly initialCheckpoint: Checkpoint;
  /** They have an account, which is never deleted. */
  private readonly knownPayees = new Set<string>();
  private readonly session = new Session();
  private readonly availableSegments = new SegmentQueue((query, signal) => this.fetchSegment(query, signal, true), DEFAULT_TIMEOUT_MS);
  private readonly awaitedSegments = new SegmentQueue((query, signal) => this.fetchSegment(query, signal), DEFAULT_TIMEOUT_MS);
  /** @internal */
  readonly verifier: Verifier;
  /** @internal */
  readonly payees = new PayeeLocator(async (address, signal) => (await this.readAccount(address, undefined, signal, false)).payer.shard);

  /** keyCache is a result of exportKeyCache. It may be old, or of another network. */
  constructor(options: { urls: string[]; checkpoint: Checkpoint; keyCache?: Uint8Array } & AgeOptions) {
    checkKeys("options", options, ["urls", "checkpoint", "keyCache", "maxAgeMs", "acceptFrozen"]);
    const { urls, checkpoint, keyCache, ...ageOptions } = options;
    if (urls.length === 0) throw new RangeError("urls is empty, expected at least one node");
    this.connections = [...new Set(urls)].map((url) => new Connection(url));
    this.initialCheckpoint = checkpoint;
    const keys = new KeyCache();
    if (keyCache !== undefined) keys.importKeys(copyBytes("keyCache", keyCache));
    this.verifier = new Verifier(checkpoint, ageOptions, keys);
  }

  /** Returns the validators' keys that this client has seen, about 200 bytes each. Store them with getCheckpoint: a later client then downloads only new ones. */
  exportKeyCache(): Uint8Array {
    return this.verifier.light.keys.exportKeys();
  }

  /** Returns a recent verified checkpoint, from which a later client can start. */
  getCheckpoint(): Checkpoint {
    const { version, fee, accountPrice } = this.getPrices().current;
    const prices = version > FIRST_PROTOCOL_VERSION ? { protocol_version: version, fee: String(fee), account_price: String(accountPrice) } : {};
    return { ...this.verifier.getCheckpoint(), ...prices };
  }

  /** Returns the newest root block of this client's session. Every proof that it has accepted is of that block or of an ancestor. */
  getRootBlock(): string | undefined {
    return this.verifier.getRootBlock();
  }

  /** Takes a result of getRootBlock, or a read token. Throws ForkedError if the live chain is proved not to contain that block. */
  async checkRootBlock(text: string, options: CallOptions = {}): Promise<void> {
    const signal = getSignal(options);
    const reference = parseRootReference(text);
    await this.retryCall((connection) => this.verifier.checkRootBlocks(connection, [reference], signal), signal);
    this.session.raiseRootHeight(reference.height);
  }

  /**
   * Returns a verified balance that reflects every transfer that this client has seen committed, and every root block that it has verified.
   * It tries other nodes while the root block is over maxAgeMs from the local clock, and then throws StaleError.
   */
  async getBalance(address: string, options: CallOptions = {}): Promise<Balance> {
    return (await this.readAccount(address, undefined, getSignal(options))).payer;
  }

  /** Reads a hold as getBalance reads an account. If another client may just have opened it, the read waits for a root block from after the call. */
  async getHold(hold: Hold, options: CallOptions = {}): Promise<HoldState> {
    const callTimeMs = Date.now();
    for (let readCount = 1; ; readCount++) {
      const state = await this.readAccount(hold.payer, hold, getSignal(options));
      const { timestampMs, blockTimeMs, rootHeight } = state.payer;
      if (state.isOpen || timestampMs > callTimeMs || blockTimeMs > hold.openTimeMs + EXECUTION_WINDOW_MS || readCount > MAX_HOLD_READS) return state;
      this.session.raiseRootHeight(rootHeight + 1n);
    }
  }

  private async readAccount(address: string, hold: Hold | undefined, signal: AbortSignal, needsCredits = true): Promise<HoldState> {
    const request = { address: normalizeAddress(address), hold: hold && formatHold(hold), timeoutMs: NODE_WAIT_MS, maxAgeMs: UNLIMITED_AGE_MS };
    const fetchBalance = async (connection: Connection, answers: StaleAnswers) => {
      const assertReflected = this.session.createCheck(needsCredits);
      const after = [`t1.${this.session.getRootHeight()}.0.0.0`];
      const { proof } = await connection.ledger.getBalance({ ...request, after }, { signal, timeoutMs: 2 * NODE_WAIT_MS });
      const { balance, hold: record, final } = verifyBalance(proof, address, hold && computeHoldHash(hold));
      assertReflected(final);
      await this.verifyRecentHeader(connection, final, signal, answers);
      this.session.recordProof(final);
      return { ...record, payer: balance };
    };
    return this.retryCall(fetchBalance, signal);
  }

  /** @internal */
  raiseRootHeight(height: bigint): void {
    this.session.raiseRootHeight(height);
  }

  /**
   * Makes later reads reflect what the verified source has sent to the shards in destinationMask.
   * @internal
   */
  recordCredits(source: HeaderProof, destinationMask: bigint): void {
    this.session.recordProof(source, destinationMask);
  }

  /**
   * Returns the verified head of each shard, at or after minRootHeight and every root block that this client has verified.
   * @internal
   */
  readHeads(signal: AbortSignal, minRootHeight = 0n): Promise<HeaderProof[]> {
    return this.retryCall((connection, answers) => this.fetchHeads(connection, signal, answers, minRootHeight), signal);
  }

  /** Is signTransfer, except that it follows block time. It throws StaleError if the local clock is over maxAgeMs from that. */
  async createTransfer(key: Signer, options: Pick<TransferOptions, "payments" | "reference" | "maxCharge">, callOptions: CallOptions = {}): Promise<Transfer> {
    checkKeys("options", options, ["payments", "reference", "maxCharge"]);
    const signal = getSignal(callOptions);
    const { id, ...head } = await this.createHead(parsePayments(options.payments).length, options.maxCharge, signal);
    return signBody(key, buildBody(key.address, id, { ...options, ...head }), signal);
  }

  /** Is createTransfer for the payment that a `salvora:` URI asks for. Show parsePaymentRequest(uri) to the user first. */
  async createRequestedTransfer(key: Signer, uri: string, options: { maxCharge?: bigint } & CallOptions = {}): Promise<Transfer> {
    checkCallOptions(options, "maxCharge");
    const { maxCharge, signal } = options;
    const { networkId, payee, amount, reference } = parsePaymentRequest(uri);
    const expected = this.initialCheckpoint.network_id.toLowerCase();
    if (networkId !== expected) throw new RangeError(`the request is for network ${networkId}, expected ${expected}`);
    return this.createTransfer(key, { payments: [{ payee, amount }], reference, maxCharge }, { signal });
  }

  /** Is createTransfer for the transfer that opens a hold. Once that commits, formatHold(transfer.hold.terms) is the id for the payee. */
  async createOpen(key: Signer, options: HoldOptions, callOptions: CallOptions = {}): Promise<Transfer & { hold: { terms: Hold } }> {
    const signal = getSignal(callOptions);
    const head = await this.createHead(1, undefined, signal);
    const body = buildOpenBody(head, key.address, head.validUntilMs - BigInt(DEFAULT_VALIDITY_MS), options);
    return (await signBody(key, body, signal)) as Transfer & { hold: { terms: Hold } };
  }

  /** Is createTransfer for a capture. key must be the hold's capture key. A capture that the hold does not cover expires. */
  async createCapture(key: Signer, hold: Hold, options: CaptureOptions, callOptions: CallOptions = {}): Promise<Transfer> {
    const signal = getSignal(callOptions);
    return signBody(key, buildCaptureBody(await this.createHead(parsePayments(options.payments).length, options.maxCharge, signal), hold, options), signal);
  }

  /** Is createTransfer for the transfer that releases the rest of a hold. key must be the hold's capture key. */
  async createVoid(key: Signer, hold: Hold, callOptions: CallOptions = {}): Promise<Transfer> {
    const signal = getSignal(callOptions);
    return signBody(key, buildVoidBody(await this.createHead(0, undefined, signal), hold), signal);
  }

  private async createHead(feeCount: number, chargeLimit: bigint | undefined, signal: AbortSignal): Promise<TransferHead> {
    const { clock } = this.verifier;
    const checkLimit = () => {
      const required = computeCharge(this.getPrices().current, feeCount, 0);
      if (chargeLimit !== undefined && checkBigint("maxCharge", chargeLimit) < required) throw new ChargeError(required, chargeLimit);
    };
    checkLimit();
    this.verifier.assertNotFailed();
    if (clock.needsBlock() || this.arePricesStale()) await this.retryCall((connection, answers) => this.verifier.fetchTip(connection, signal, answers), signal);
    checkLimit();
    const fees = this.computeFees(feeCount);
    const maxCharge = chargeLimit ?? fees;
    // A faulty leader could prove a payee absent at any time from the anchor on, and charge its price (S23).
    const validUntilMs = BigInt(clock.getTimeMs()) + (maxCharge > fees ? EXECUTION_WINDOW_MS : BigInt(DEFAULT_VALIDITY_MS));
    return { networkId: this.initialCheckpoint.network_id, id: createTransferId(), validUntilMs, maxCharge };
  }

  /** Returns the prices by the newest verified block, and the limits that also cover a scheduled upgrade. */
  getPrices(): { current: Prices; limits: Prices } {
    return derivePrices(this.initialCheckpoint, this.verifier.light.newestHeader);
  }

  /**
   * Reads a recent block, unless one has shown the prices.
   * @internal
   */
  async refreshPrices(signal: AbortSignal): Promise<void> {
    if (!this.verifier.light.newestHeader || this.arePricesStale()) await this.retryCall((connection, answers) => this.verifier.fetchTip(connection, signal, answers), signal);
  }

  private arePricesStale(): boolean {
    const header = this.verifier.light.newestHeader;
    return header !== undefined && this.verifier.clock.getTimeMs() - Number(header.timestampMs) > MAX_PRICE_AGE_MS;
  }

  /** Returns the maxCharge that covers paymentCount payments to existing accounts. */
  computeFees(paymentCount: number): bigint {
    return computeCharge(this.getPrices().limits, paymentCount, 0);
  }

  /** Returns the maxCharge that payments need: the fees, and the account price of each payee that gets less than that price and is proved to have no account. */
  async getRequiredCharge(payments: Payment[], options: CallOptions = {}): Promise<bigint> {
    checkCallOptions(options);
    return this.getCharge(this.getPrices().limits, payments, options);
  }

  /**
   * Is getRequiredCharge up to limit. Throws ChargeError if the current prices already exceed limit.
   * @internal
   */
  async getLimitedCharge(payments: Payment[], limit: bigint, options: CallOptions): Promise<bigint> {
    const charge = await this.getRequiredCharge(payments, options);
    if (charge <= limit) return charge;
    const { current, limits } = this.getPrices();
    const required = limits.version === current.version ? charge : await this.getCharge(current, payments, options);
    if (required > limit) throw new ChargeError(required, limit);
    return limit;
  }

  private async getCharge(prices: Prices, payments: Payment[], options: CallOptions): Promise<bigint> {
    const payees = listSmallPayees(prices, parsePayments(payments)).filter((payee) => !this.knownPayees.has(payee));
    const balances = await Promise.all(payees.map((payee) => this.getBalance(payee, options)));
    const existing = payees.filter((_, index) => balances[index]?.exists);
    if (this.knownPayees.size >= MAX_KNOWN_PAYEES) this.knownPayees.clear();
    for (const payee of existing) this.knownPayees.add(payee);
    return computeCharge(prices, payments.length, payees.length - existing.length);
  }

  /**
   * Resends transfer until the state or a block proves a status.
   * @internal
   */
  fetchOutcome(transfer: Transfer, signal: AbortSignal): Promise<{ status: ProvenStatus; outcome?: Outcome; proof: PaymentProof; final: HeaderProof; destinationMask?: bigint }> {
    return this.retryCall((connection) => this.fetchStatus(connection, { method: "submit", transfer, waitFor: Status.COMMITTED }, signal), signal);
  }

  /** @internal */
  getRootHeight(): bigint {
    return this.session.getRootHeight();
  }

  /** @internal */
  createSegmentReader(signal?: AbortSignal): PrefetchSource {
    const createSignal = () => signal ?? AbortSignal.timeout(DEFAULT_TIMEOUT_MS);
    return {
      fetchSegment: (query) => this.fetchSegment(query, createSignal()),
      prefetchSegment: async (query, prefetchSignal) => {
        const { archive } = this.connections[Math.floor(Math.random() * this.connections.length)] as Connection;
        return verifySegment(await archive.getSegment({ ...query, transfersOnly: true }, { signal: prefetchSignal, timeoutMs: SEGMENT_TIMEOUT_MS }), query);
      },
      fetchHead: (shard, headSignal = createSignal()) => this.retryCall((connection) => this.fetchHead(connection, shard, headSignal), headSignal),
      fetchHeads: async () => (await this.readHeads(createSignal())).map(({ header }) => header),
    };
  }

  /** Resends transfer until its outcome is proven, which cannot pay twice (S7). Throws OutcomeUnknownError, or ChargeError if it can never execute. */
  submitTransfer(transfer: Transfer, options: SubmitOptions = {}): Promise<Receipt> {
    return addRefusal(options, (submitOptions) => this.resolveTransfer("submit", transfer, submitOptions));
  }

  /** Is submitTransfer, except that it waits for `settled`. It returns `committed` if signal aborts between the two. */
  settleTransfer(transfer: Transfer, options: SubmitOptions = {}): Promise<SettlementReceipt> {
    return addRefusal(options, (submitOptions) => this.resolveSettlement(transfer, submitOptions));
  }

  private async resolveSettlement(transfer: Transfer, options: SubmitOptions): Promise<SettlementReceipt> {
    const { signal = AbortSignal.timeout(DEFAULT_TIMEOUT_MS), onRefusal } = options;
    this.checkTransfer(transfer);
    this.checkCharge(transfer);
    let committed: Receipt | undefined;
    const fetchReceipt = async (connection: Connection): Promise<SettlementReceipt | undefined> => {
      const result = await this.fetchStatus(connection, { method: "submit", transfer, waitFor: Status.SETTLED, onRefusal }, signal);
      const { status, proof } = result;
      if (status !== "committed") return status === "pruned" ? undefined : { status };
      committed = { status, proof };
      if (!isSettled(result.final.header, result.destinationMask, result.heads)) throw new Error("the transfer is not yet settled");
      return { status: "settled", proof };
    };
    const receipt = await this.retryCall(fetchReceipt, signal).catch((error: unknown) => {
      if (!committed) throw new OutcomeUnknownError(transfer, error);
      return committed;
    });
    return receipt ?? this.settleArchivedTransfer(transfer, committed ?? (await this.resolveTransfer("awaitStatus", transfer, options)), { signal: options.signal });
  }

  /** Is submitTransfer, except that it never sends the transfer's signature. */
  async awaitOutcome(transfer: Transfer, options: CallOptions = {}): Promise<Receipt> {
    checkCallOptions(options);
    return this.resolveTransfer("awaitStatus", transfer, options);
  }

  /**
   * Is the offline verifyPayment, except that it downloads the epoch transitions. It throws RetiredProofError after 24 hours,
   * and ForkedError for a proof of a lost chain. Any other error but InvalidProofError, such as BehindError, says nothing about the proof.
   */
  async verifyPayment(proof: unknown, options: CallOptions = {}): Promise<Transfer> {
    const signal = getSignal(options);
    const { transfer, final, header, destinationMask } = verifyInclusion(proof);
    const verifyOnline = async (connection: Connection) => {
      let isInLiveEpoch = true;
      await this.verifier.verifyPastFinality(connection, final, signal).catch((error: unknown) => {
        if (isAncestryError(error) || error instanceof RetiredProofError || !this.isValidOffline(proof, final)) throw error;
        isInLiveEpoch = false;
      });
      await this.verifier.checkRootBlocks(connection, [getRootReference(final.root.header)], signal, isInLiveEpoch ? final.root.header : undefined);
    };
    await this.tryEachNode(verifyOnline, signal);
    this.session.raiseRootHeight(final.root.header.height); // An older read could name a payee's former owner.
    this.session.recordProof({ header, root: final.root }, destinationMask ?? (await this.payees.readDestinationMask(header, transfer, signal)));
    return transfer;
  }

  /** Returns proof with the epoch transitions that an offline check from this client's first checkpoint needs. */
  async addTransitions(proof: PaymentProof, options: CallOptions = {}): Promise<PaymentProof> {
    const signal = getSignal(options);
    const { final } = verifyInclusion(proof);
    // Each node starts again, because the previous one may have sent the transitions of a lost chain.
    return this.tryEachNode(async (connection) => {
      const light = new LightClient(this.initialCheckpoint, this.verifier.light.keys);
      const transitions: string[] = [];
      await connection.verifyPastHeader(light, final, signal, (data) => transitions.push(base64.encode(data)));
      return { ...proof, transitions };
    }, signal);
  }

  /** A proof of a lost chain may be of an epoch that the live chain has closed earlier, or has not reached. */
  private isValidOffline(proof: unknown, final: HeaderProof): boolean {
    return [this.verifier.light.findCheckpoint(final.root.header.epoch), this.initialCheckpoint].some((checkpoint) => {
      try {
        return checkpoint && verifyPayment(proof, checkpoint);
      } catch {
        return false;
      }
    });
  }

  /** A proof of absence says nothing about a transfer of another network, such as one from before a migration, or one that has changed. */
  private checkTransfer(transfer: Transfer): void {
    const expected = this.initialCheckpoint.network_id;
    if (transfer.networkId.toLowerCase() !== expected.toLowerCase()) {
      throw new OutcomeUnknownError(transfer, new Error(`the transfer's network id is ${transfer.networkId}, expected ${expected}`));
    }
    if (transfer.signature.some(Boolean) && !hasValidSignature(transfer)) {
      throw new OutcomeUnknownError(transfer, new Error("the transfer's signature does not match its body"));
    }
  }

  /** No block admits a transfer that does not allow its fees. After a change of prices, it may have executed at earlier prices. */
  private checkCharge(transfer: Transfer): void {
    if (this.getPrices().limits.version > LAST_VERSION_WITH_GENESIS_PRICES) return;
    const fees = this.computeFees(countFees(transfer));
    if (transfer.maxCharge < fees) throw new ChargeError(fees, transfer.maxCharge);
  }

  private async resolveTransfer(
    method: StatusQuery["method"],
    transfer: Transfer,
    options: SubmitOptions,
  ): Promise<Receipt> {
    const { signal = AbortSignal.timeout(DEFAULT_TIMEOUT_MS), onRefusal } = options;
    this.checkTransfer(transfer);
    if (method === "submit") this.checkCharge(transfer);
    try {
      const query = { method, transfer, waitFor: Status.COMMITTED, onRefusal };
      const result = await this.retryCall((connection) => this.fetchStatus(connection, query, signal), signal);
      if (result.status === "pruned") return await this.searchArchive(transfer, result.final, result.watermarkMs, options);
      const { status, proof } = result;
      return status === "committed" ? { status, proof } : { status };
    } catch (error) {
      throw new OutcomeUnknownError(transfer, error);
    }
  }

  private async searchArchive(transfer: Transfer, pruned: HeaderProof, watermarkMs: bigint, options: CallOptions): Promise<Receipt> {
    const readSignal = options.signal && AbortSignal.any([options.signal]); // Adding a listener takes longer on a signal that many calls share.
    const findOutcome = (queue: SegmentQueue) => {
      const fetchSegment = (query: SegmentQuery) => queue.fetchSegment(query, readSignal);
      return new ArchiveSearch(transfer, pruned.header, { ...this.createSegmentReader(options.signal), fetchSegment }).findOutcome(watermarkMs);
    };
    // The first search passes over the unavailable segments, such as those of a stalled shard. The second waits for them.
    const { receipt, header } = await findOutcome(this.availableSegments).catch((error: unknown) => {
      if (error instanceof UnavailableSegmentError) return findOutcome(this.awaitedSegments);
      throw error;
    });
    if (header && receipt.status === "committed") this.session.recordProof({ header, root: pruned.root }, await this.payees.readDestinationMask(header, transfer, readSignal));
    return receipt;
  }

  /** A balance reflects each commit that the client has seen, so one of each payee proves the settlement. */
  private async settleArchivedTransfer(transfer: Transfer, receipt: Receipt, options: CallOptions): Promise<SettlementReceipt> {
    if (receipt.status !== "committed") return receipt;
    try {
      for (const { payee } of transfer.payments) await this.getBalance(payee, options);
    } catch {
      return receipt;
    }
    return { ...receipt, status: "settled" };
  }

  private async fetchHead(connection: Connection, shard: number, signal: AbortSignal): Promise<ShardHeader> {
    const head = (await connection.ledger.getHeads({ maxAgeMs: UNLIMITED_AGE_MS }, { signal, timeoutMs: 2 * NODE_WAIT_MS })).heads[shard];
    const proof = head && decodeValue(head.proof, readHeaderProof);
    assertValid(proof?.header.shard === shard, `the node has no head of shard ${shard}`);
    await this.verifyRecentHeader(connection, proof, signal);
    return proof.header;
  }

  /** Returns the head of each shard at one root height. They reflect the session's root height and the blocks before cursor. */
  private async fetchHeads(connection: Connection, signal: AbortSignal, answers: StaleAnswers, minRootHeight: bigint): Promise<HeaderProof[]> {
    if (minRootHeight < this.session.getRootHeight()) minRootHeight = this.session.getRootHeight();
    const { heads, rootHeight } = await connection.ledger.getHeads({ minRootHeight, maxAgeMs: UNLIMITED_AGE_MS }, { signal, timeoutMs: 2 * NODE_WAIT_MS });
    const proofs = heads.map((head) => decodeValue(head.proof, readHeaderProof));
    assertValid(proofs.length === proofs[0]?.header.shardCount, `the node has ${proofs.length} heads, expected one for each shard`);
    for (const [shard, proof] of proofs.entries()) {
      const isHead = proof.header.shard === shard && proof.path.index === shard && proof.root.header.height === rootHeight;
      assertValid(isHead, `the header is not the head of shard ${shard} at root height ${rootHeight}`);
      await this.verifyRecentHeader(connection, proof, signal, answers);
    }
    assertCurrent(rootHeight >= minRootHeight, `the heads are of root height ${rootHeight}, expected at least ${minRootHeight}`);
    return proofs;
  }

  private async fetchStatus(connection: Connection, { method, transfer, waitFor, onRefusal }: StatusQuery, signal: AbortSignal) {
    const value = encodeTransfer(method === "submit" ? transfer : { ...transfer, signature: new Uint8Array(SIGNATURE_SIZE) });
    const request = { form: { case: "encodedTransfer", value }, waitFor, timeoutMs: NODE_WAIT_MS } as const;
    const { result } = await connection.ledger[method](request, { signal, timeoutMs: 2 * NODE_WAIT_MS });
    if (result?.status === Status.REFUSED || result?.status === Status.BUSY) onRefusal?.(result.reason);
    if (!result?.headerProof.length) throw new Error(result?.reason || "the node knows no outcome");
    const final = decodeValue(result.headerProof, readHeaderProof);
    const heads = result.heads.map((head) => decodeValue(head.proof, readHeaderProof));
    for (const proof of [final, ...heads]) await this.verifyRecentHeader(connection, proof, signal);
    const outcome = verifyStatus(result.transferProof, final.header, transfer);
    this.session.recordProof(final, outcome.destinationMask);
    return { ...outcome, final, heads, proof: buildPaymentProof(transfer, result.headerProof, result.transferProof) };
  }

  /** Checks that proof.header is final, by a committee that may prove the present. With answers, it must not be stale either. */
  private async verifyRecentHeader(connection: Connection, proof: HeaderProof, signal: AbortSignal, answers?: StaleAnswers): Promise<void> {
    const { epoch, height } = proof.root.header;
    await (answers ? this.verifier.verifyCurrentHeader(connection, proof, signal, answers) : this.verifier.verifyPastHeaders(connection, [proof], signal));
    assertCurrent(epoch >= this.verifier.light.getCheckpoint().epoch, `the answer is of retired epoch ${epoch}`);
    this.session.raiseRootHeight(height);
  }

  /**
   * Returns undefined for a segment from before the checkpoint, unless the hash in query.child proves it.
   * With endsIfUnavailable, it throws UnavailableSegmentError instead of waiting for an unavailable segment.
   */
  private async fetchSegment(query: SegmentQuery, signal: AbortSignal, endsIfUnavailable = false): Promise<Segment | undefined> {
    const request = { shard: query.shard, height: (query.child?.height ?? 1n) - 1n, timestampMs: query.timestampMs, transfersOnly: true };
    const fetchVerified = async (connection: Connection) => {
      const segment = verifySegment(await connection.archive.getSegment(request, { signal, timeoutMs: SEGMENT_TIMEOUT_MS }), query);
      try {
        await this.verifier.verifyPastHeaders(connection, [segment.final], signal);
      } catch (error) {
        if (!(error instanceof RetiredProofError)) throw error;
        if (segment.linked && segment.linked.epoch > this.initialCheckpoint.epoch) throw error;
        return segment.linked && segment;
      }
      this.session.raiseRootHeight(segment.final.root.header.height);
      return segment;
    };
    const refusals: Connection[] = [];
    let unavailableCount = 0;
    const countRefusal = (connection: Connection, error: unknown) => {
      const { code } = ConnectError.from(error);
      if (code === Code.NotFound) refusals.push(connection);
      if (endsIfUnavailable && code === Code.Unavailable && ++unavailableCount === MAX_REFUSALS) return new UnavailableSegmentError(String(error), { cause: error });
      if (refusals.length < MAX_REFUSALS || 2 * new Set(refusals).size <= this.connections.length) throw error;
      return new MissingSegmentError(String(error), { cause: error });
    };
    const result = await this.retryCall((connection) => fetchVerified(connection).catch((error: unknown) => countRefusal(connection, error)), signal);
    if (result instanceof MissingSegmentError) throw result;
    return result;
  }

  /** Repeats tryEachNode until signal aborts, or until no node can change the result. */
  private async retryCall<T>(call: (connection: Connection, answers: StaleAnswers) => Promise<T>, signal: AbortSignal): Promise<T> {
    const answers = new StaleAnswers();
    let failure: unknown;
    for (let failureCount = 0; !signal.aborted; await waitBeforeRetry(failureCount++)) {
      try {
        return await this.tryEachNode((connection) => call(connection, answers), signal, answers);
      } catch (error) {
        if (isAncestryError(error) || error === answers.finalError) throw error;
        if (!signal.aborted) failure = error;
      }
    }
    throw (this.verifier.isTipRecent() ? undefined : answers.newest) ?? failure ?? signal.reason;
  }

  /** Returns the first result, or throws the last error. A node that fails moves behind the others. */
  private async tryEachNode<T>(call: (connection: Connection) => Promise<T>, signal: AbortSignal, answers = new StaleAnswers()): Promise<T> {
    let failure: unknown;
    for (const connection of [...this.connections]) {
      try {
        return await call(connection);
      } catch (error) {
        if (isAncestryError(error)) throw error;
        await this.verifier.probeFork(connection, error, signal);
        answers.recordError(error, this.verifier.isTipRecent());
        failure = error;
        this.connections.push(...this.connections.splice(this.connections.indexOf(connection), 1));
        if (signal.aborted) break; // The others would fail untried, which restores the order.
      }
    }
    throw failure;
  }
}

/** Gives an `expired` result of submit the reason of the last refusal. */
async function addRefusal<T extends SettlementReceipt>(options: SubmitOptions, submit: (options: SubmitOptions) => Promise<T>): Promise<T> {
  checkCallOptions(options, "onRefusal");
  let reason: string | undefined;
  const onRefusal = (text: string) => {
    // The window's end follows every other cause, and explains nothing.
    if (!text.includes("the execution window has passed")) reason = text;
    options.onRefusal?.(text);
  };
  const receipt = await submit({ ...options, onRefusal });
  return receipt.status === "expired" && reason ? { ...receipt, reason } : receipt;
}
