// The voting keys of root members, from which a client rebuilds each committee of a CompactTransition.
import { bls12_381 } from "@noble/curves/bls12-381.js";
import { bytesToHex, bytesToNumberBE, hexToBytes } from "@noble/curves/utils.js";
import { sha256 } from "@noble/hashes/sha2.js";

import { assertValid, decodeValue, encodeUint, InvalidProofError } from "./encoding.js";
import { Domain } from "./hashing.js";
import { BLS_KEY_SIZE, readCompactRootProof, type Transition } from "./headers.js";

const CACHE_VERSION = 1;
const KEY_TAG_SIZE = 4;
const MAX_KEY_TAGS = 16_384;
const MAX_COMMITTEE_SIZE = 4096;
const COORDINATE_SIZE = 48;
/** For fewer points, an inversion costs more than it saves. */
const MIN_AFFINE_SUM_COUNT = 24;
/** The flags in the first byte of a compressed point. */
const [FLAG_MASK, COMPRESSED, COMPRESSED_NEGATIVE] = [0xe0, 0x80, 0xa0];

const { Fp, Fp2 } = bls12_381.fields;
const G2 = bls12_381.G2.Point;

export type KeyPoint = typeof G2.BASE;

interface VotingKey {
  text: string;
  bytes: Uint8Array;
  /** The y coordinate from an earlier client, which saves a square root. It is checked before its use. */
  storedY?: Uint8Array;
  point?: KeyPoint;
}

function readFp2(data: Uint8Array) {
  return Fp2.fromBigTuple([Fp.create(bytesToNumberBE(data.subarray(COORDINATE_SIZE))), Fp.create(bytesToNumberBE(data.subarray(0, COORDINATE_SIZE)))]);
}

/** Omits the subgroup check, which costs twice the rest. The pairing checks each sum of keys instead. */
function decompressKey({ bytes, storedY }: VotingKey): KeyPoint {
  const flags = (bytes[0] ?? 0) & FLAG_MASK;
  assertValid(bytes.length === BLS_KEY_SIZE && (flags === COMPRESSED || flags === COMPRESSED_NEGATIVE), "a voting key is not a compressed point");
  const x = readFp2(bytes.with(0, (bytes[0] ?? 0) & ~FLAG_MASK));
  const square = Fp2.add(Fp2.mul(Fp2.sqr(x), x), G2.CURVE().b);
  let y = storedY && readFp2(storedY);
  try {
    if (!y || !Fp2.eql(Fp2.sqr(y), square)) y = Fp2.sqrt(square);
  } catch (cause) {
    throw new InvalidProofError("a voting key is not on the curve", { cause });
  }
  const isNegative = 2n * (y.c1 || y.c0) > Fp.ORDER;
  return G2.fromAffine({ x, y: isNegative === (flags === COMPRESSED_NEGATIVE) ? y : Fp2.neg(y) });
}

/** Takes results of KeyCache.getPoint, which are affine. A level of pairs shares one inversion, so an addition takes 6 multiplications instead of 14. */
export function sumPoints(points: KeyPoint[]): KeyPoint {
  let [level, rest] = [points.map(({ X: x, Y: y }) => ({ x, y })), G2.ZERO];
  while (level.length >= MIN_AFFINE_SUM_COUNT) {
    const pairs = [];
    for (let [first, second] = level.splice(-2); first; [first, second] = level.splice(-2)) {
      if (second && !Fp2.eql(first.x, second.x)) pairs.push({ first, second });
      else rest = rest.add(G2.fromAffine(first)).add(second ? G2.fromAffine(second) : G2.ZERO);
    }
    const inverses = Fp2.invertBatch(pairs.map(({ first, second }) => Fp2.sub(second.x, first.x)));
    level = pairs.map(({ first, second }, index) => {
      const slope = Fp2.mul(Fp2.sub(second.y, first.y), inverses[index] ?? Fp2.ZERO);
      const x = Fp2.sub(Fp2.sub(Fp2.sqr(slope), first.x), second.x);
      return { x, y: Fp2.sub(Fp2.mul(slope, Fp2.sub(first.x, x)), first.y) };
    });
  }
  return level.reduce<KeyPoint>((sum, point) => sum.add(G2.fromAffine(point)), rest);
}

function listBits(bitmap: Uint8Array): number[] {
  const indices = [];
  for (let index = 0; index < 8 * bitmap.length; index++) if (((bitmap[index >> 3] ?? 0) >> (index & 7)) & 1) indices.push(index);
  return indices;
}

/** Holds one key for each validator. Nothing trusts it: a root header commits to the keys of each committee. */
export class KeyCache {
  private readonly byValidator = new Map<number, VotingKey>();

  /** Takes a result of exportKeys, and ignores one that is damaged or of another version. */
  importKeys(data: Uint8Array): void {
    try {
      decodeValue(data, (reader) => {
        reader.readVersion("key cache", CACHE_VERSION);
        reader.readList(() => {
          const [id, bytes, storedY] = [reader.readNumber(MAX_KEY_TAGS), reader.readFixed(BLS_KEY_SIZE), reader.readBytes()];
          this.byValidator.set(id, { text: bytesToHex(bytes), bytes, ...(storedY.length === BLS_KEY_SIZE && { storedY }) });
        });
      });
    } catch {
      this.byValidator.clear();
    }
  }

  exportKeys(): Uint8Array {
    const entries = [...this.byValidator].filter(([id]) => id < MAX_KEY_TAGS);
    const parts = entries.flatMap(([id, { bytes, storedY = new Uint8Array(), point }]) => {
      const y = point ? Uint8Array.of(...Fp.toBytes(point.Y.c1), ...Fp.toBytes(point.Y.c0)) : storedY;
      return [...encodeUint(id), ...bytes, ...encodeUint(y.length), ...y];
    });
    return Uint8Array.from([CACHE_VERSION, ...encodeUint(entries.length)].concat(parts));
  }

  addCommittee({ members, keys }: { members: number[]; keys: string[] }): void {
    for (const [seat, id] of members.entries()) this.addKey(id, keys[seat] ?? "");
  }

  private addKey(id: number, text: string): VotingKey {
    let key = this.byValidator.get(id);
    if (key?.text !== text) this.byValidator.set(id, (key = { text, bytes: hexToBytes(text) }));
    return key;
  }

  /** Returns the point of a committee's key. */
  getPoint(id: number, text: string): KeyPoint {
    const key = this.addKey(id, text);
    return (key.point ??= decompressKey(key));
  }

  /** Returns the tags for a request, and the function that expands the transitions of its answer in order. */
  startExpansion(networkId: Uint8Array): { keyTags: Uint8Array; expandTransition: (data: Uint8Array) => Transition } {
    const known = new Map([...this.byValidator].filter(([id]) => id < MAX_KEY_TAGS)); // A concurrent call can change the cache.
    const keyTags = new Uint8Array(KEY_TAG_SIZE * (Math.max(-1, ...known.keys()) + 1));
    for (const [id, { bytes }] of known) keyTags.set(bytes.subarray(-KEY_TAG_SIZE), id * KEY_TAG_SIZE);
    return { keyTags, expandTransition: (data) => expandTransition(data, networkId, known) };
  }
}

function expandTransition(data: Uint8Array, networkId: Uint8Array, known: Map<number, VotingKey>): Transition {
  const { completeProof, members, keySeats, newKeys } = decodeValue(data, (reader) => ({
    completeProof: readCompactRootProof(reader),
    members: listBits(reader.readBytes()),
    keySeats: listBits(reader.readBytes()),
    newKeys: reader.readList(() => reader.readFixed(BLS_KEY_SIZE), MAX_COMMITTEE_SIZE),
  }));
  assertValid(members.length <= MAX_COMMITTEE_SIZE, `the committee has ${members.length} seats`);
  for (const [index, bytes] of newKeys.entries()) known.set(members[keySeats[index] ?? -1] ?? -1, { text: bytesToHex(bytes), bytes });
  const count = encodeUint(members.length);
  const hash = sha256.create().update(Uint8Array.of(Domain.Committee, ...count, ...members.flatMap((id) => [...encodeUint(id)]), ...count));
  const keys = members.map((id) => {
    const key = known.get(id);
    assertValid(key, `the transition lacks the key of validator ${id}`);
    hash.update(key.bytes);
    return key.text;
  });
  const next = { members, keys, hash: hash.digest() };
  return { proof: completeProof(networkId, next.hash), next };
}
