import { bls12_381 } from "@noble/curves/bls12-381.js";
import { bytesToNumberLE, concatBytes } from "@noble/curves/utils.js";
import { hex } from "@scure/base";

import { assertEqualBytes, assertValid, decodeValue, encodeUint, InvalidProofError } from "./encoding.js";
import { verifyPath } from "./hashing.js";
import { readTransition, RootKind, type HeaderProof, type RootProof, type Transition } from "./headers.js";
import { KeyCache, sumPoints, type KeyPoint } from "./keycache.js";

/** The security assumption covers a committee for 5 epochs; after that it proves only past blocks. */
const RECENT_EPOCHS = 4;
/** The root time for which it does so. No root quorum's keys may be taken over within this time of its retirement. */
const HISTORY_RETENTION_MS = 25n * 3_600_000n;
const MAX_AGE_STEP_MS = 3_600_000;

type RootPosition = Pick<RootProof["header"], "height" | "timestampMs">;

/** Returns the length of an epoch without a long halt: at most MAX_AGE_STEP_MS, or a second per root block if that is more. */
export function measureEpoch(opening: RootPosition, closing: RootPosition): bigint {
  const [duration, limit] = [closing.timestampMs - opening.timestampMs, BigInt(Math.max(MAX_AGE_STEP_MS, Number(closing.height - opening.height) * 1000))];
  return duration < limit ? duration : limit;
}
const ROOT_CACHE_SIZE = 2048;
const SIGNATURE_TAG = "BLS_SIG_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_";
/** The message type of a root vote, and the vote kind. */
const FINALIZE_VOTE = Uint8Array.of(7, 3);

/** A root of trust: the root committee of one epoch, as `salvora checkpoint` prints it. */
export interface Checkpoint {
  network_id: string;
  epoch: number;
  root_committee: { members: number[]; keys: string[] };
  /** A block that the chain must contain. Otherwise a client throws ForkedError. */
  root_block?: string;
  /** The hash of the root committee of epoch 0, from which a client proves a fork that began in an earlier epoch. */
  genesis_committee?: string;
  /** Unset for version 4. */
  protocol_version?: number;
  /** The prices of that version, as decimal integers. */
  fee: string;
  account_price: string;
  /** By shard. They prove opening balances. */
  genesis_state_roots: string[];
  /** The shards that own slots at genesis, if not all do. */
  initial_shard_count?: number;
  genesis_timestamp_ms: number;
  /** Payments before this time had no idempotency keys. */
  keyed_since_ms?: number;
}

/** The proof may be genuine, but is over a day old, or older than the checkpoint. */
export class RetiredProofError extends InvalidProofError {
  override name = "RetiredProofError";
}

/** Verifies finality by following the root committees from a checkpoint (S10). */
export class LightClient {
  /** The verified shard header with the highest block time. */
  newestHeader?: HeaderProof["header"];
  private newest: Checkpoint;
  /** The earlier committees, oldest first, with the headers that closed their epochs. */
  private retired: { checkpoint: Checkpoint; closing: RootProof["header"]; ageMs: bigint }[] = [];
  /** The latest ROOT_CACHE_SIZE verified certificates. The blocks of all shards share one, but nodes can have different ones for a root block. */
  private readonly verifiedRoots = new Set<string>();

  constructor(
    checkpoint: Checkpoint,
    readonly keys = new KeyCache(),
  ) {
    this.newest = checkpoint;
    keys.addCommittee(checkpoint.root_committee);
  }

  getEpoch(): number {
    return this.newest.epoch;
  }

  /** Returns the oldest trusted committee, from which another client accepts every proof that this one does. */
  getOldestCheckpoint(): Checkpoint {
    return this.retired[0]?.checkpoint ?? this.newest;
  }

  /** Returns the oldest committee that may prove the present. */
  getCheckpoint(): Checkpoint {
    return this.retired.at(1 - RECENT_EPOCHS)?.checkpoint ?? this.getOldestCheckpoint();
  }

  findCheckpoint(epoch: number): Checkpoint | undefined {
    return [...this.retired.map(({ checkpoint }) => checkpoint), this.newest].find((checkpoint) => checkpoint.epoch === epoch);
  }

  /** Takes over the committees of previous that precede its own. Both must be of one chain up to that epoch. */
  adoptEarlierEpochs(previous: LightClient): void {
    const { epoch } = this.getOldestCheckpoint();
    if (previous.findCheckpoint(epoch)) this.retired = [...previous.retired.filter(({ checkpoint }) => checkpoint.epoch < epoch), ...this.retired];
  }

  /** Ignores a transition of an earlier epoch, which a concurrent caller may have applied. */
  applyTransition(data: Uint8Array): void {
    this.applyTransitions([decodeValue(data, readTransition)]);
  }

  /** Is applyTransition for each of transitions, except that it applies all or none. It checks their signatures together, in a third of the time. */
  applyTransitions(transitions: Transition[]): void {
    const { retired, newest } = this;
    try {
      const certificates = transitions.filter(({ proof }) => proof.header.epoch >= newest.epoch).map((transition) => this.advanceEpoch(transition));
      verifyCertificates(certificates);
    } catch (error) {
      [this.retired, this.newest] = [retired, newest];
      throw error;
    }
  }

  /** Returns the certificate that the caller must verify. */
  private advanceEpoch({ proof, next }: Transition): Certificate {
    assertValid(proof.header.epoch === this.newest.epoch, `the transition closes epoch ${proof.header.epoch}, expected ${this.newest.epoch}`);
    assertValid(proof.header.kind === RootKind.closing, `root height ${proof.header.height} does not close an epoch`);
    assertEqualBytes(next.hash, proof.header.nextCommittee, "the next committee");
    const { message, committee } = this.checkRoot(proof);
    const certificate = { message, signature: proof.signature, key: this.sumSignerKeys(committee, proof.signers) };
    const epochMs = measureEpoch(this.retired.at(-1)?.closing ?? proof.header, proof.header);
    this.retired = this.retired.map((entry) => ({ ...entry, ageMs: entry.ageMs + epochMs })).filter(({ ageMs }) => ageMs <= HISTORY_RETENTION_MS);
    this.retired.push({ checkpoint: this.newest, closing: proof.header, ageMs: 0n });
    this.newest = { ...this.newest, epoch: proof.header.epoch + 1, root_committee: { members: next.members, keys: next.keys } };
    this.keys.addCommittee(next);
    return certificate;
  }

  /** Checks that proof.header is final. */
  verifyHeader(proof: HeaderProof): void {
    assertValid(proof.header.timestampMs <= proof.root.header.timestampMs, `block time ${proof.header.timestampMs} is after the time of its root block`);
    verifyPath(proof.path, proof.leaf, proof.root.header.headersRoot);
    const { signature, signers } = proof.root;
    const { message, committee } = this.checkRoot(proof.root);
    const certificate = hex.encode(concatBytes(message, signature, signers));
    if (!this.verifiedRoots.has(certificate)) verifyCertificates([{ message, signature, key: this.sumSignerKeys(committee, signers) }]);
    const [oldest = ""] = this.verifiedRoots;
    if (this.verifiedRoots.add(certificate).size > ROOT_CACHE_SIZE) this.verifiedRoots.delete(oldest);
    if (proof.header.timestampMs > (this.newestHeader?.timestampMs ?? -1n)) this.newestHeader = proof.header;
  }

  /** Checks all of proof but its certificate, and returns what that must sign. */
  private checkRoot(proof: RootProof) {
    let last = proof.header;
    assertEqualBytes(last.networkId, hex.decode(this.newest.network_id), "the network id");
    assertValid(last.kind !== RootKind.filler, `root height ${last.height} is a filler`);
    assertValid(last.epoch <= this.newest.epoch, `the proof is of epoch ${last.epoch}, expected at most ${this.newest.epoch}`);
    const { checkpoint = this.newest, closing = last } = this.retired.find((entry) => entry.checkpoint.epoch === last.epoch) ?? {};
    if (checkpoint.epoch !== last.epoch) throw new RetiredProofError(`the proof is of epoch ${last.epoch}, expected at least ${this.getOldestCheckpoint().epoch}`);
    assertValid(last.height <= closing.height && last.timestampMs <= closing.timestampMs, `root height ${last.height} is after the end of its epoch`);
    // Both chains of a fork can have the same committees, so certificates alone would let the client mix their transitions.
    const opening = this.retired.find((entry) => entry.checkpoint.epoch === last.epoch - 1)?.closing;
    if (opening) assertEqualBytes(last.opening, opening.hash, `the block that opened epoch ${last.epoch}`);
    for (const child of proof.descendants) {
      assertValid(child.epoch === last.epoch, `a descendant is of epoch ${child.epoch}, expected ${last.epoch}`);
      assertEqualBytes(child.parent, last.hash, "a descendant's parent");
      last = child;
    }
    const message = concatBytes(proof.header.networkId, FINALIZE_VOTE, encodeUint(last.epoch), encodeUint(last.view), last.hash);
    return { message, committee: checkpoint.root_committee };
  }

  private sumSignerKeys({ members, keys }: Checkpoint["root_committee"], signers: Uint8Array): KeyPoint {
    assertValid(signers.length === Math.ceil(keys.length / 8), `the bitmap has ${signers.length} bytes for ${keys.length} seats`);
    const bitmap = bytesToNumberLE(signers);
    assertValid(bitmap >> BigInt(keys.length) === 0n, `the bitmap has a signer beyond ${keys.length} seats`);
    const seats = [...keys.keys()].filter((seat) => (bitmap >> BigInt(seat)) & 1n);
    const quorum = Math.floor((2 * keys.length) / 3) + 1;
    assertValid(seats.length >= quorum, `${seats.length} signers, expected at least ${quorum}`);
    return sumPoints(seats.map((seat) => this.keys.getPoint(members[seat] ?? -1, keys[seat] ?? "")));
  }
}

interface Certificate {
  message: Uint8Array;
  signature: Uint8Array;
  /** The sum of the signers' keys. */
  key: KeyPoint;
}

/**
 * Checks that each key has signed its message. The messages must differ: the sum of the signatures then proves each of them,
 * whoever has chosen the other keys.
 */
function verifyCertificates(certificates: Certificate[]): void {
  if (certificates.length === 0) return;
  const scheme = bls12_381.shortSignatures;
  try {
    const items = certificates.map(({ message, key }) => ({ message: scheme.hash(message, SIGNATURE_TAG), publicKey: key }));
    if (scheme.verifyBatch(scheme.aggregateSignatures(certificates.map(({ signature }) => signature)), items)) return;
  } catch (cause) {
    throw new InvalidProofError("the certificate's signature is malformed", { cause });
  }
  throw new InvalidProofError("the certificate's signature is invalid");
}
