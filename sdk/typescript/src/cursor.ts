import { assertCurrent } from "./behind.js";
import { assertValid } from "./encoding.js";
import type { HeaderProof } from "./headers.js";

const INDEX_BITS = 16n;

function computeOffset(height: bigint | string, index: number | string): bigint {
  return (BigInt(height) << INDEX_BITS) + BigInt(index);
}

function parseOffsets(text: string): bigint[] {
  assertValid(/^(c1|c2\.[0-9a-f]{32})(\.\d{1,15}-\d{1,5})+$/.test(text), `invalid cursor ${JSON.stringify(text.slice(0, 80))}`);
  return [...text.matchAll(/\.(\d+)-(\d+)/g)].map(([, height = "", index = ""]) => computeOffset(height, index));
}

/** Returns the cursor after the head of each shard. It names no network, so it is only for comparisons. */
export function formatCursorAfter(heads: HeaderProof[]): string {
  return `c1.${heads.map(({ header }) => `${header.height + 1n}-0`).join(".")}`;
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
