import { Code, ConnectError } from "@connectrpc/connect";
import { hex } from "@scure/base";

import { assertAge, DEFAULT_MAX_AGE_MS, getMaxAgeMs, isWithinAge, StaleError, UNLIMITED_AGE_MS, type AgeOptions, type StaleAnswers } from "./age.js";
import { ANCESTRY_HORIZON, BeyondHorizonError, ForkedError, isAncestryError, MAX_ANCESTOR_PROOFS } from "./ancestry.js";
import { formatRootReference, getRootId, getRootReference, parseRootReference, verifyAncestor, type RootHeader, type RootReference } from "./ancestry.js";
import { assertCurrent, BehindError } from "./behind.js";
import { NetworkClock } from "./clock.js";
import type { Connection } from "./connection.js";
import { assertValid, decodeValue, InvalidProofError } from "./encoding.js";
import { verifyPath } from "./hashing.js";
import { readCommittee, readHeaderProof, type HeaderProof } from "./headers.js";
import { KeyCache } from "./keycache.js";
import { LightClient, type Checkpoint } from "./lightclient.js";

const CALL_TIMEOUT_MS = 8_000;
const REFUSAL_CODES = [Code.Unavailable, Code.DataLoss, Code.NotFound, Code.OutOfRange];
/** A chain whose tip is this recent has not been lost, so a node's refusal needs no search for a fork. */
const RECENT_TIP_MS = 3_000;
/** Bounds the known ancestors, which are discarded when it is reached. */
const MAX_KNOWN_ANCESTORS = 2 ** 15;

/**
 * Checks that a proof is final, and of the one chain that the client accepts (S10, S25).
 *
 * The tip moves only to a block that is not stale, and an older block must be an ancestor of a tip that is not stale. So a
 * node that replays a lost chain gets its proof refused, and can neither hide the fork nor cause a ForkedError.
 */
export class Verifier {
  light: LightClient;
  readonly clock = new NetworkClock();
  private readonly maxAgeMs: number;
  private tip?: RootHeader;
  /** That of tip, or else the block of the checkpoint. */
  private newest?: RootReference;
  private readonly ancestors = new Map<bigint, string>();
  /** Ends every later call, once the client's own chain is lost. */
  private failure?: Error;

  constructor(
    private readonly initial: Checkpoint,
    options: AgeOptions = {},
    keys = new KeyCache(),
  ) {
    this.light = new LightClient(initial, keys);
    this.maxAgeMs = getMaxAgeMs(options);
    if (initial.root_block !== undefined) this.newest = parseRootReference(initial.root_block);
  }

  assertNotFailed(): void {
    if (this.failure) throw this.failure;
  }

  getRootBlock(): string | undefined {
    return this.newest && formatRootReference(this.newest);
  }

  /** Returns that of this.light with the newest root block. A committee after the tip's epoch may be of a lost chain. */
  getCheckpoint(): Checkpoint {
    const confirmed = (this.tip && this.light.findCheckpoint(this.tip.epoch)) ?? this.initial;
    const checkpoint = confirmed.epoch < this.light.getCheckpoint().epoch ? confirmed : this.light.getCheckpoint();
    return this.newest ? { ...checkpoint, root_block: formatRootReference(this.newest) } : checkpoint;
  }

  /** Reports whether the chain is known to have advanced within maxAgeMs. */
  isTipRecent(maxAgeMs = this.maxAgeMs): boolean {
    return this.tip !== undefined && isWithinAge(this.tip.timestampMs, maxAgeMs);
  }

  /** Checks that each header is final, at most a day old, and of the live chain. That takes one request for all of them. */
  async verifyPastHeaders(connection: Connection, proofs: HeaderProof[], signal?: AbortSignal): Promise<void> {
    // The light client discards a committee a day after its epoch, and the proofs can span more.
    const sorted = [...proofs].sort((first, second) => Number(first.root.header.timestampMs - second.root.header.timestampMs));
    for (const proof of sorted) await this.verifyPastFinality(connection, proof, signal);
    await this.linkRoots(connection, sorted, sorted.at(-1), signal);
  }

  /**
   * Checks that each header is final, because its root block is an ancestor of the tip. That needs no retired committee,
   * and one signature at most, for a new tip.
   */
  async verifyAncestralHeaders(connection: Connection, proofs: HeaderProof[], signal?: AbortSignal): Promise<void> {
    let newTip: HeaderProof | undefined;
    for (const proof of proofs) {
      const { epoch, timestampMs, headersRoot } = proof.root.header;
      verifyPath(proof.path, proof.leaf, headersRoot);
      if (epoch < this.light.getCheckpoint().epoch) continue; // However recent it is, its committee proves no tip.
      if (timestampMs > (newTip?.root.header ?? this.tip ?? { timestampMs: 0n }).timestampMs && isWithinAge(timestampMs, RECENT_TIP_MS)) newTip = proof;
    }
    if (newTip) await this.verifyFinality(connection, newTip, signal);
    await this.linkRoots(connection, proofs, newTip, signal);
  }

  /** Is verifyPastHeaders for a read of the present, and also throws StaleError. */
  async verifyCurrentHeader(connection: Connection, proof: HeaderProof, signal: AbortSignal | undefined, answers: StaleAnswers): Promise<void> {
    await this.verifyFinality(connection, proof, signal);
    answers.assertAge(proof.root.header.timestampMs, this.maxAgeMs);
    await this.linkRoots(connection, [proof], proof, signal);
  }

  /** Checks that proof.header is final, in any chain. */
  async verifyFinality(connection: Connection, proof: HeaderProof, signal?: AbortSignal): Promise<void> {
    this.assertNotFailed();
    try {
      await connection.verifyPastHeader(this.light, proof, signal);
    } catch (error) {
      if (error instanceof ConnectError || !(await this.verifyBranch(connection, proof, signal))) throw error;
    }
  }

  /** Is verifyFinality for an old block. The light client may have followed a lost chain, which only a new tip replaces. */
  async verifyPastFinality(connection: Connection, proof: HeaderProof, signal?: AbortSignal): Promise<void> {
    const { light } = this;
    try {
      await this.verifyFinality(connection, proof, signal);
    } catch (error) {
      if (error instanceof ConnectError || (this.tip?.epoch ?? this.initial.epoch) >= light.getEpoch()) throw error;
      await Promise.allSettled([this.fetchTip(connection, signal)]);
      this.assertNotFailed();
      if (this.light === light) throw error;
      await this.verifyFinality(connection, proof, signal);
    }
  }

  /** Throws ForkedError unless the live chain contains each of references. final is a verified header that may save a request. */
  async checkRootBlocks(connection: Connection, references: RootReference[], signal?: AbortSignal, final?: RootHeader): Promise<void> {
    this.assertNotFailed();
    const isCovered = () => this.isTipRecent() && references.every(({ timestampMs }) => timestampMs <= (this.tip?.timestampMs ?? 0n));
    if (final && isWithinAge(final.timestampMs, this.maxAgeMs) && final.epoch >= this.light.getCheckpoint().epoch) await this.advanceTip(connection, final, signal);
    if (!isCovered()) await this.fetchTip(connection, signal);
    const { tip } = this;
    assertCurrent(tip && isCovered(), "the node's newest root block is older than one that the client has seen");
    const unknown = references.filter(({ height, id }) => this.ancestors.get(height) !== id);
    await this.checkAncestors(connection, tip, unknown, signal);
    for (const reference of unknown) this.addAncestor(reference);
  }

  /** Verifies the node's newest root block. */
  async fetchTip(connection: Connection, signal?: AbortSignal, answers?: StaleAnswers): Promise<void> {
    const [head] = (await connection.ledger.getHeads({ maxAgeMs: UNLIMITED_AGE_MS }, { signal, timeoutMs: CALL_TIMEOUT_MS })).heads;
    let header;
    try {
      const proof = decodeValue(head?.proof ?? new Uint8Array(), readHeaderProof);
      await this.verifyFinality(connection, proof, signal);
      header = proof.root.header;
    } catch (cause) {
      // That says nothing about the proof that needs the tip, which may come from another source.
      throw cause instanceof InvalidProofError ? new BehindError(`the node has no valid head: ${cause.message}`, { cause }) : cause;
    }
    assertCurrent(header.epoch >= this.light.getCheckpoint().epoch, `the answer is of retired epoch ${header.epoch}`);
    assertAge(header.timestampMs, this.maxAgeMs);
    answers?.assertAge(header.timestampMs, this.maxAgeMs);
    await this.advanceTip(connection, header, signal);
  }

  /**
   * Takes the error of a call, and throws if the client's chain is lost. A node of a shorter chain refuses each request that
   * names the session's heights, so it would never send the proof of the fork by itself.
   */
  async probeFork(connection: Connection, error: unknown, signal?: AbortSignal): Promise<void> {
    const isRefusal = error instanceof ConnectError ? REFUSAL_CODES.includes(error.code) : error instanceof BehindError && !(error instanceof StaleError);
    if (isRefusal && !this.isTipRecent(RECENT_TIP_MS)) await Promise.allSettled([this.fetchTip(connection, signal)]);
    this.assertNotFailed();
  }

  /** final is the newest of proofs, if its certificate is verified. */
  private async linkRoots(connection: Connection, proofs: HeaderProof[], final?: HeaderProof, signal?: AbortSignal): Promise<void> {
    const headers = proofs.map(({ root }) => root.header);
    try {
      if (headers.length > 0) await this.checkRootBlocks(connection, headers.map(getRootReference), signal, final?.root.header);
    } catch (cause) {
      if (cause instanceof ForkedError && cause !== this.failure) throw new InvalidProofError("a root block is not in the live chain", { cause });
      throw cause;
    }
  }

  /** Takes a final header that is not stale, and ignores one that is older than the tip. */
  private async advanceTip(connection: Connection, header: RootHeader, signal?: AbortSignal): Promise<void> {
    while (header.timestampMs > (this.newest?.timestampMs ?? 0n) || (!this.tip && header.timestampMs === this.newest?.timestampMs)) {
      const previous = this.newest;
      await this.checkDescent(connection, header, signal);
      if (this.newest !== previous) continue;
      [this.tip, this.newest] = [header, getRootReference(header)];
      this.addAncestor({ height: header.height - 1n, id: getRootId(header.parent) });
      this.addAncestor(this.newest);
      this.clock.observeBlock(header.timestampMs);
    }
  }

  /** Ends the client unless header, which is final and not older than this.newest, descends from it. */
  private async checkDescent(connection: Connection, header: RootHeader, signal?: AbortSignal): Promise<void> {
    try {
      if (this.newest) await this.checkAncestors(connection, header, [this.newest], signal);
    } catch (error) {
      if (isAncestryError(error)) this.failure = error;
      throw error;
    }
  }

  /** header must not be older than any of references: times rise with heights, so a higher block is then of another chain. */
  private async checkAncestors(connection: Connection, header: RootHeader, references: RootReference[], signal?: AbortSignal): Promise<void> {
    const oldest = references.find(({ height }) => height + ANCESTRY_HORIZON < header.height);
    if (oldest) throw new BeyondHorizonError(oldest);
    const ids = new Map([header.hash, header.parent].map((hash, index) => [header.height - BigInt(index), getRootId(hash)]));
    const remaining = [...new Set(references.map(({ height }) => height).filter((height) => height < header.height - 1n))];
    while (remaining.length > 0) {
      const request = { rootHeight: header.height, ancestorsRoot: header.ancestorsRoot, heights: remaining.splice(0, MAX_ANCESTOR_PROOFS) };
      try {
        const { proofs } = await connection.ledger.getRootAncestors(request, { signal, timeoutMs: CALL_TIMEOUT_MS });
        for (const [index, height] of request.heights.entries()) ids.set(height, verifyAncestor(proofs[index], header, height));
      } catch (cause) {
        // That says nothing about the proof, which may come from another source.
        throw new BehindError(`the node proves no ancestors of root height ${header.height}: ${String(cause)}`, { cause });
      }
    }
    const lost = references.find(({ height, id }) => ids.get(height) !== id);
    if (lost) throw new ForkedError(getRootReference(header), lost);
  }

  private addAncestor({ height, id }: Pick<RootReference, "height" | "id">): void {
    if (this.ancestors.size >= MAX_KNOWN_ANCESTORS) this.ancestors.clear();
    this.ancestors.set(height, id);
  }

  /**
   * Reports whether a proof that the light client has refused is valid with the node's own transitions. After a fork, the epochs
   * that the light client has followed may be those of the lost chain.
   *
   * From the epoch of the tip, which the client trusts anyway, they replace the light client's. From the genesis, whose keys
   * may have leaked since, they can show a fork but make no proof valid.
   */
  private async verifyBranch(connection: Connection, proof: HeaderProof, signal?: AbortSignal): Promise<boolean> {
    const { header } = proof.root;
    const isNewest = header.timestampMs > (this.newest?.timestampMs ?? 0n) && isWithinAge(header.timestampMs, Math.min(this.maxAgeMs, DEFAULT_MAX_AGE_MS));
    if (!isNewest || this.isTipRecent(RECENT_TIP_MS)) return false;
    const followBranch = async (origin: Checkpoint) => {
      const branch = new LightClient(origin, this.light.keys);
      await connection.verifyPastHeader(branch, proof, signal);
      await this.checkDescent(connection, header, signal);
      return branch;
    };
    const origin = this.tip ? this.light.findCheckpoint(this.tip.epoch) : this.initial;
    const branch = origin && (await followBranch(origin).catch(() => undefined));
    if (branch) {
      if (branch.findCheckpoint(origin.epoch)) branch.adoptEarlierEpochs(this.light);
      this.light = branch;
    } else if (this.newest && this.light.getEpoch() > 0 && !this.failure) await Promise.allSettled([this.fetchGenesisCheckpoint(connection, signal).then(followBranch)]);
    this.assertNotFailed();
    return Boolean(branch);
  }

  private async fetchGenesisCheckpoint(connection: Connection, signal?: AbortSignal): Promise<Checkpoint> {
    if (this.initial.epoch === 0) return this.initial;
    const { rootCommittee } = await connection.ledger.getGenesis({}, { signal, timeoutMs: CALL_TIMEOUT_MS });
    const { members, keys, hash } = decodeValue(rootCommittee, readCommittee);
    assertValid(hex.encode(hash) === this.initial.genesis_committee, "the root committee of epoch 0 is not that of the checkpoint");
    return { ...this.initial, epoch: 0, root_committee: { members, keys } };
  }
}
