import { ed25519 } from "@noble/curves/ed25519.js";
import { hmac } from "@noble/hashes/hmac.js";
import { sha256 } from "@noble/hashes/sha2.js";
import { bech32m, hex } from "@scure/base";

import { checkString, copyBytes } from "./arguments.js";
import { awaitWithSignal } from "./cancellation.js";
import type { Reader } from "./encoding.js";

const ADDRESS_PREFIX = "sal";
export const ADDRESS_SIZE = 32;
export const SIGNATURE_SIZE = 64;
/** Of a network id and of a transfer id. */
export const ID_SIZE = 16;

/** The payee of a bond deposit. */
export const BOND_ADDRESS = formatAddress(new TextEncoder().encode("Salvora validator bond, format 1"));

export function formatAddress(publicKey: Uint8Array): string {
  return bech32m.encodeFromBytes(ADDRESS_PREFIX, publicKey);
}

/** Returns the public key of an address, ignoring letter case and surrounding whitespace. */
export function parseAddress(address: string): Uint8Array {
  // The library's error holds the matching checksum, which would make a mistyped key payable.
  const decoded = bech32m.decodeUnsafe(checkString("address", address).trim().toLowerCase());
  const publicKey = decoded && decoded.prefix === ADDRESS_PREFIX && bech32m.fromWordsUnsafe(decoded.words);
  if (!publicKey || publicKey.length !== ADDRESS_SIZE) {
    throw new RangeError(`invalid address ${JSON.stringify(address)}: wrong prefix, length or checksum`);
  }
  return publicKey;
}

export function normalizeAddress(address: string): string {
  return formatAddress(parseAddress(address));
}

export function readAddress(reader: Reader): string {
  return formatAddress(reader.readFixed(ADDRESS_SIZE));
}

/** Accepts a byte order mark. The error of JSON.parse is dropped, because it quotes part of the secret text. */
function parseKeyFile(text: string): Record<string, unknown> {
  try {
    return Object(JSON.parse(text.trim())) as Record<string, unknown>;
  } catch {
    throw new SyntaxError("the key file is not valid JSON");
  }
}

/** Signs for one account, with a key that may be in WebCrypto, a hardware wallet or a key management service. */
export interface Signer {
  /** The result of formatAddress for the public key. */
  readonly address: string;
  /** Returns the Ed25519 signature of message, without a further hash. */
  signMessage(message: Uint8Array): Uint8Array | Promise<Uint8Array>;
}

/** An account's Ed25519 key. Neither logging nor JSON shows its seed. */
export class SigningKey implements Signer {
  readonly address: string;
  readonly #seed: Uint8Array;

  constructor(seed: Uint8Array) {
    this.#seed = copyBytes("seed", seed);
    this.address = formatAddress(ed25519.getPublicKey(seed));
  }

  static generate(): SigningKey {
    return new SigningKey(ed25519.utils.randomSecretKey());
  }

  /** Parses the text of a file from `salvora key generate`. */
  static fromKeyFile(text: string): SigningKey {
    const { version, signing_seed: seed } = parseKeyFile(text);
    if (version !== 1 || typeof seed !== "string" || !/^[0-9a-f]{64}$/i.test(seed)) {
      throw new TypeError("expected a key file with version 1 and a signing_seed of 64 hexadecimal digits");
    }
    return new SigningKey(hex.decode(seed));
  }

  /** Returns the secret text of a key file, for fromKeyFile and for the `salvora` command. */
  toKeyFile(): string {
    return `${JSON.stringify({ version: 1, signing_seed: hex.encode(this.#seed) }, undefined, 2)}\n`;
  }

  /** @internal */
  getSeed(): Uint8Array {
    return this.#seed;
  }

  signMessage(message: Uint8Array): Uint8Array {
    return ed25519.sign(message, this.#seed);
  }
}

/** Returns the signature of key, or throws the reason of signal. */
export async function requestSignature(key: Signer, message: Uint8Array, signal?: AbortSignal): Promise<Uint8Array> {
  const signature = key.signMessage(message);
  return signature instanceof Uint8Array ? signature : awaitWithSignal(Promise.resolve(signature), signal);
}

/** Returns a secret that only the holder of key can compute. The ledger accepts no signature of label, which is not a hash. */
export async function deriveSecret(key: Signer, label: string): Promise<Uint8Array> {
  const message = new TextEncoder().encode(label);
  return hmac(sha256, key instanceof SigningKey ? key.getSeed() : await key.signMessage(message), message);
}

/** Applies the validators' rule, ZIP-215. */
export function isSignedBy(address: string, message: Uint8Array, signature: Uint8Array): boolean {
  return ed25519.verify(signature, message, parseAddress(address), { zip215: true });
}

/** Reports a key from whose account anyone could spend. */
export function hasSmallOrder(publicKey: Uint8Array): boolean {
  return ed25519.utils.isValidPublicKey(publicKey, true) && ed25519.Point.fromBytes(publicKey, true).isSmallOrder();
}
