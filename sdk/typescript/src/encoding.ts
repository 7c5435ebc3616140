// The canonical encoding of docs/protocol.md.
import { concatBytes, equalBytes } from "@noble/curves/utils.js";

export const MAX_UINT64 = 2n ** 64n - 1n;

/** Data from a node or a file is malformed, or does not prove what it claims. */
export class InvalidProofError extends Error {
  override name = "InvalidProofError";
}

export function assertValid(condition: unknown, message: string): asserts condition {
  if (!condition) throw new InvalidProofError(message);
}

export function assertEqualBytes(actual: Uint8Array, expected: Uint8Array, name: string): void {
  assertValid(equalBytes(actual, expected), `${name} does not match`);
}

export function encodeUint(value: bigint | number): Uint8Array {
  let remaining = BigInt(value);
  if (remaining < 0n || remaining > MAX_UINT64) throw new RangeError(`${value} is not an unsigned 64-bit integer`);
  const bytes = [];
  for (; remaining >= 0x80n; remaining >>= 7n) bytes.push(Number(remaining & 0x7fn) | 0x80);
  return Uint8Array.of(...bytes, Number(remaining));
}

export function encodeBytes(bytes: Uint8Array): Uint8Array {
  return concatBytes(encodeUint(bytes.length), bytes);
}

export function encodeList(encodings: Uint8Array[]): Uint8Array {
  return concatBytes(encodeUint(encodings.length), ...encodings);
}

export type Decoder<T> = (reader: Reader) => T;

/** Decodes exactly one value from data. */
export function decodeValue<T>(data: Uint8Array, decoder: Decoder<T>): T {
  const [value, encoding] = new Reader(data).readWithEncoding(decoder);
  assertValid(encoding.length === data.length, `${data.length - encoding.length} trailing bytes`);
  return value;
}

export class Reader {
  private offset = 0;

  constructor(private readonly data: Uint8Array) {}

  readFixed(length: number): Uint8Array {
    assertValid(length <= this.data.length - this.offset, `the input is truncated at byte ${this.data.length}`);
    return this.data.subarray(this.offset, (this.offset += length));
  }

  readHash(): Uint8Array {
    return this.readFixed(32);
  }

  readBytes(): Uint8Array {
    return this.readFixed(this.readNumber());
  }

  readEnum(limit: number): number {
    const [value = 0] = this.readFixed(1);
    assertValid(value <= limit, `enum value ${value} exceeds ${limit}`);
    return value;
  }

  readVersion(name: string, expected: number): void {
    const version = this.readEnum(0xff);
    assertValid(version === expected, `${name} version is ${version}, expected ${expected}`);
  }

  readUint(limit = MAX_UINT64): bigint {
    for (let value = 0n, shift = 0n; shift < 64n; shift += 7n) {
      const byte = this.readEnum(0xff);
      value |= BigInt(byte & 0x7f) << shift;
      if (byte < 0x80) {
        assertValid(byte > 0 || shift === 0n, `integer ${value} is not minimally encoded`);
        assertValid(value <= limit, `integer ${value} exceeds ${limit}`);
        return value;
      }
    }
    throw new InvalidProofError("an integer exceeds 64 bits");
  }

  /** Reads a count or an index, whose limit keeps number arithmetic exact. */
  readNumber(limit = 0xffff_ffff): number {
    return Number(this.readUint(BigInt(limit)));
  }

  skipUints(count: number): void {
    for (let index = 0; index < count; index++) this.readUint();
  }

  /** Each element takes at least one byte, so the input's length bounds the result. */
  readList<T>(decoder: Decoder<T>, limit?: number): T[] {
    const elements = [];
    for (let count = this.readNumber(limit); count > 0; count--) elements.push(decoder(this));
    return elements;
  }

  readWithEncoding<T>(decoder: Decoder<T>): [value: T, encoding: Uint8Array] {
    const start = this.offset;
    return [decoder(this), this.data.subarray(start, this.offset)];
  }
}
