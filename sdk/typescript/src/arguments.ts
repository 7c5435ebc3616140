// Checks of the arguments that JavaScript callers pass without a compiler. A conversion could change what is signed.
import { isBytes } from "@noble/curves/utils.js";

function createTypeError(name: string, value: unknown, expected: string): TypeError {
  const type = Object.prototype.toString.call(value).slice("[object ".length, -1);
  return new TypeError(`${name} has type ${type}, expected ${expected}`);
}

export function checkBigint(name: string, value: unknown): bigint {
  if (typeof value !== "bigint") throw createTypeError(name, value, "a bigint");
  return value;
}

export function checkString(name: string, value: unknown): string {
  if (typeof value !== "string") throw createTypeError(name, value, "a string");
  return value;
}

export function copyBytes(name: string, value: unknown, expected = "a Uint8Array"): Uint8Array {
  if (!isBytes(value)) throw createTypeError(name, value, expected);
  return Uint8Array.from(value);
}

/** Refuses a misspelled key, whose value would be ignored. */
export function checkKeys(name: string, value: unknown, keys: string[]): void {
  if (typeof value !== "object" || value === null) throw createTypeError(name, value, "an object");
  const unknown = Object.keys(value).find((key) => !keys.includes(key));
  if (unknown !== undefined) throw new TypeError(`${name} has the key ${JSON.stringify(unknown)}, expected only ${keys.join(", ")}`);
}
