import { bls12_381 } from "@noble/curves/bls12-381.js";
import { bytesToNumberLE, concatBytes } from "@noble/curves/utils.js";
import { hex } from "@scure/base";

import { assertEqualBytes, assertValid, decodeValue, encodeUint, InvalidProofError } from "./encoding.js";
import { verifyPath } from "./hashing.js";
import { readTransition, RootKind, type HeaderProof, type RootProof } from "./headers.js";

/** The security assumption covers a committee for 5 epochs; after that its keys may be corrupted. */
const RETAINED_EPOCHS = 4;
const SIGNATURE_TAG = "BLS_SIG_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_";
/** The message type of a root vote, and the vote kind. */
const FINALIZE_VOTE = Uint8Array.of(7, 3);

/** A root of trust: the root committee of one epoch, as `salvora checkpoint` prints it. */
export interface Checkpoint {
  network_id: string;
  epoch: number;
  root_committee: { members: number[]; keys: string[] };
}

type VotingKey = typeof bls12_381.G2.Point.BASE;

/** Verifies finality by following the root committees from a checkpoint (S10). */
export class LightClient {
  private newest: Checkpoint;
  private retained: Checkpoint[];
  /** Holds only keys of verified committees, so the validator registry bounds it. */
  private readonly parsedKeys = new Map<string, VotingKey>();

  constructor(checkpoint: Checkpoint) {
    this.newest = checkpoint;
    this.retained = [checkpoint];
  }

  getEpoch(): number {
    return this.newest.epoch;
  }

  /** Returns the oldest trusted committee, from which another client accepts every proof that this one does. */
  getCheckpoint(): Checkpoint {
    return this.retained[0] ?? this.newest;
  }

  /** Ignores a transition of an earlier epoch, which a concurrent caller may have applied. */
  applyTransition(data: Uint8Array): void {
    const { proof, next } = decodeValue(data, readTransition);
    if (proof.header.epoch < this.newest.epoch) return;
    assertValid(proof.header.kind === RootKind.closing, `root height ${proof.header.height} does not close an epoch`);
    assertEqualBytes(next.hash, proof.header.nextCommittee, "the next committee");
    this.verifyRoot(proof);
    this.newest = { ...this.newest, epoch: proof.header.epoch + 1, root_committee: { members: next.members, keys: next.keys } };
    this.retained = [...this.retained, this.newest].slice(-RETAINED_EPOCHS);
  }

  /** Checks that proof.header is final. */
  verifyHeader(proof: HeaderProof): void {
    verifyPath(proof.path, proof.leaf, proof.root.header.headersRoot);
    this.verifyRoot(proof.root);
  }

  private verifyRoot(proof: RootProof): void {
    let last = proof.header;
    assertEqualBytes(last.networkId, hex.decode(this.newest.network_id), "the network id");
    assertValid(last.kind !== RootKind.filler, `root height ${last.height} is a filler`);
    const checkpoint = this.retained.find(({ epoch }) => epoch === last.epoch);
    assertValid(checkpoint, `the proof is of epoch ${last.epoch}, expected ${this.getCheckpoint().epoch} to ${this.newest.epoch}`);
    for (const child of proof.descendants) {
      assertValid(child.epoch === last.epoch, `a descendant is of epoch ${child.epoch}, expected ${last.epoch}`);
      assertEqualBytes(child.parent, last.hash, "a descendant's parent");
      last = child;
    }
    const message = concatBytes(proof.header.networkId, FINALIZE_VOTE, encodeUint(last.epoch), encodeUint(last.view), last.hash);
    verifySignature(proof.signature, message, this.sumSignerKeys(checkpoint.root_committee.keys, proof.signers));
  }

  private sumSignerKeys(keys: string[], signers: Uint8Array): VotingKey {
    assertValid(signers.length === Math.ceil(keys.length / 8), `the bitmap has ${signers.length} bytes for ${keys.length} seats`);
    const bitmap = bytesToNumberLE(signers);
    assertValid(bitmap >> BigInt(keys.length) === 0n, `the bitmap has a signer beyond ${keys.length} seats`);
    const signerKeys = keys.filter((_, seat) => (bitmap >> BigInt(seat)) & 1n);
    const quorum = Math.floor((2 * keys.length) / 3) + 1;
    assertValid(signerKeys.length >= quorum, `${signerKeys.length} signers, expected at least ${quorum}`);
    return signerKeys.reduce((sum, key) => sum.add(this.parseKey(key)), bls12_381.G2.Point.ZERO);
  }

  private parseKey(text: string): VotingKey {
    const key = this.parsedKeys.get(text) ?? bls12_381.G2.Point.fromHex(text);
    this.parsedKeys.set(text, key);
    return key;
  }
}

function verifySignature(signature: Uint8Array, message: Uint8Array, key: VotingKey): void {
  const scheme = bls12_381.shortSignatures;
  try {
    if (scheme.verify(signature, scheme.hash(message, SIGNATURE_TAG), key)) return;
  } catch (cause) {
    throw new InvalidProofError("the certificate's signature is malformed", { cause });
  }
  throw new InvalidProofError("the certificate's signature is invalid");
}
