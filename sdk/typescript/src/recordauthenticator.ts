// Shows that a journal's record is from the holder of the payer's key.
import { concatBytes, equalBytes } from "@noble/curves/utils.js";
import { hmac } from "@noble/hashes/hmac.js";
import { sha256 } from "@noble/hashes/sha2.js";
import { utf8 } from "@scure/base";

import { deriveSecret, isSignedBy, type Signer } from "./keys.js";

const LABEL = "salvora order journal";
const SIGNATURE_SIZE = 64;

export interface RecordAuthenticator {
  sealRecord: (encoding: Uint8Array) => Promise<Uint8Array> | Uint8Array;
  /** Returns the argument of sealRecord, or undefined for any other data. */
  openRecord: (data: Uint8Array) => Uint8Array | undefined;
}

/** Uses a MAC, unless the signatures of key differ on each call. No secret follows from those, so key then signs each record. */
export async function createRecordAuthenticator(key: Signer): Promise<RecordAuthenticator> {
  const secret = await deriveSecret(key, LABEL);
  if (equalBytes(secret, await deriveSecret(key, LABEL))) {
    const computeMac = (encoding: Uint8Array) => hmac(sha256, secret, encoding);
    return {
      sealRecord: (encoding) => concatBytes(encoding, computeMac(encoding)),
      openRecord: (data) => removeTag(data, sha256.outputLen, (encoding, tag) => equalBytes(tag, computeMac(encoding))),
    };
  }
  // The ledger accepts no signature of this message, which is longer than a hash.
  const getMessage = (encoding: Uint8Array) => concatBytes(utf8.decode(LABEL), sha256(encoding));
  return {
    sealRecord: async (encoding) => concatBytes(encoding, await key.signMessage(getMessage(encoding))),
    openRecord: (data) => removeTag(data, SIGNATURE_SIZE, (encoding, tag) => isSignedBy(key.address, getMessage(encoding), tag)),
  };
}

function removeTag(data: Uint8Array, tagSize: number, isValid: (encoding: Uint8Array, tag: Uint8Array) => boolean): Uint8Array | undefined {
  const encoding = data.subarray(0, -tagSize);
  return data.length > tagSize && isValid(encoding, data.subarray(-tagSize)) ? encoding : undefined;
}
