import { assertCurrent } from "./behind.js";
import { assertValid } from "./encoding.js";

const INDEX_BITS = 16n;

export const GENESIS_OFFSET = computeOffset(1n, 0);

export function computeOffset(height: bigint | string, index: number | string): bigint {
  return (BigInt(height) << INDEX_BITS) + BigInt(index);
}

export function parseOffsetList(text: string): bigint[] {
  return [...text.matchAll(/(?:^|\.)(\d+)-(\d+)/g)].map(([, height = "", index = ""]) => computeOffset(height, index));
}

export function formatOffsets(offsets: bigint[]): string {
  return offsets.map((offset) => `${offset >> INDEX_BITS}-${BigInt.asUintN(Number(INDEX_BITS), offset)}`).join(".");
}

function parseOffsets(text: string): bigint[] {
  const [, offsets] = /^(?:c1|c[23]\.[0-9a-f]{32})((?:\.\d{1,15}-\d{1,5})+)(?:~|$)/.exec(text) ?? [];
  assertValid(offsets, `invalid cursor ${JSON.stringify(text.slice(0, 80))}`);
  return parseOffsetList(offsets);
}

/** The lowest offset of each shard that a feed has not passed. It never moves back, so no event repeats. */
export class FeedCursor {
  /** A shard without an entry is at the genesis. */
  private offsets: bigint[];
  /** What precedes these offsets is a replayed response, not an invalid one. */
  private readonly startOffsets: bigint[];

  constructor(text: string) {
    this.offsets = text === "" ? [] : parseOffsets(text);
    this.startOffsets = [...this.offsets];
  }

  passEvent(shard: number, height: bigint, index: number): void {
    const offset = computeOffset(height, index);
    assertCurrent(offset >= (this.startOffsets[shard] ?? 0n), `transfer ${index} at height ${height} is repeated`);
    assertValid(offset >= (this.offsets[shard] ?? 0n), `transfer ${index} at height ${height} is repeated or out of order`);
    this.offsets[shard] = offset + 1n;
  }

  isSuccessor(text: string, offsets = this.offsets): boolean {
    const next = parseOffsets(text);
    return offsets.every((offset, shard) => offset <= (next[shard] ?? 0n));
  }

  checkSuccessor(text: string): void {
    assertCurrent(this.isSuccessor(text, this.startOffsets), `cursor ${text} would repeat earlier pages`);
    assertValid(this.isSuccessor(text), `cursor ${text} would repeat events`);
  }
}
