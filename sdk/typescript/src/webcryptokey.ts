import { concatBytes } from "@noble/curves/utils.js";
import { hex } from "@scure/base";

import { formatAddress, parseAddress, type Signer, type SigningKey } from "./keys.js";

const ALGORITHM = "Ed25519";
/** The PKCS #8 encoding of an Ed25519 key, up to its seed (RFC 8410). */
const PKCS8_PREFIX = hex.decode("302e020100300506032b657004220420");

/** An account's key inside WebCrypto, from which no script can read it. A browser offers that only to secure contexts. */
export class WebCryptoKey implements Signer {
  private constructor(
    readonly address: string,
    /** IndexedDB can store it, for fromKeyPair. */
    readonly keyPair: CryptoKeyPair,
  ) {}

  /** Returns a new key that is not extractable, and so has no backup. */
  static async generate(): Promise<WebCryptoKey> {
    return WebCryptoKey.fromKeyPair(await crypto.subtle.generateKey(ALGORITHM, false, ["sign", "verify"]));
  }

  static async fromKeyPair(keyPair: CryptoKeyPair): Promise<WebCryptoKey> {
    const { name } = keyPair.privateKey.algorithm;
    if (name !== ALGORITHM) throw new TypeError(`the key's algorithm is ${name}, expected ${ALGORITHM}`);
    return new WebCryptoKey(formatAddress(new Uint8Array(await crypto.subtle.exportKey("raw", keyPair.publicKey))), keyPair);
  }

  /** Returns a copy of key that is not extractable. It also signs several times faster. */
  static async fromSigningKey(key: SigningKey): Promise<WebCryptoKey> {
    const privateKey = await crypto.subtle.importKey("pkcs8", Uint8Array.from(concatBytes(PKCS8_PREFIX, key.getSeed())), ALGORITHM, false, ["sign"]);
    return new WebCryptoKey(key.address, { privateKey, publicKey: await importPublicKey(key.address) });
  }

  async signMessage(message: Uint8Array): Promise<Uint8Array> {
    return new Uint8Array(await crypto.subtle.sign(ALGORITHM, this.keyPair.privateKey, Uint8Array.from(message)));
  }
}

function importPublicKey(address: string): Promise<CryptoKey> {
  return crypto.subtle.importKey("raw", Uint8Array.from(parseAddress(address)), ALGORITHM, true, ["verify"]);
}
