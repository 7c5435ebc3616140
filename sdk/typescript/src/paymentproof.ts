import { base64 } from "@scure/base";

import { assertValid, decodeValue, InvalidProofError } from "./encoding.js";
import { readHeaderProof, type HeaderProof } from "./headers.js";
import { LightClient, type Checkpoint } from "./lightclient.js";
import { verifyStatus } from "./status.js";
import { decodeTransfer, encodeTransfer, type Transfer } from "./transfer.js";

const PAYMENT_PROOF_VERSION = 2;

/** The JSON that `salvora pay --proof` writes and `salvora verify` reads. Strings are base64. */
export interface PaymentProof {
  payment_proof_version: number;
  transfer: string;
  header_proof: string;
  transfer_proof: string;
  transitions?: string[];
}

export function buildPaymentProof(transfer: Transfer, headerProof: Uint8Array, transferProof: Uint8Array): PaymentProof {
  return {
    payment_proof_version: PAYMENT_PROOF_VERSION,
    transfer: base64.encode(encodeTransfer(transfer)),
    header_proof: base64.encode(headerProof),
    transfer_proof: base64.encode(transferProof),
  };
}

/**
 * Returns the transfer that proof shows to be committed, or throws InvalidProofError. It contacts no node.
 * A proof stays valid, so a payee must accept each body hash only once.
 */
export function verifyPayment(proof: unknown, checkpoint: Checkpoint): Transfer {
  const { transfer, final, transitions } = verifyInclusion(proof);
  const light = new LightClient(checkpoint);
  for (const transition of transitions) light.applyTransition(transition);
  light.verifyHeader(final);
  return transfer;
}

/** Checks that the transfer is committed under final.header. The caller must verify that the header is final. */
export function verifyInclusion(proof: unknown): { transfer: Transfer; final: HeaderProof; transitions: Uint8Array[] } {
  const fields = Object(proof) as Record<keyof PaymentProof, unknown>;
  const { payment_proof_version: version, transitions = [] } = fields;
  assertValid(version === PAYMENT_PROOF_VERSION, `payment_proof_version is ${JSON.stringify(version)}, expected ${PAYMENT_PROOF_VERSION}`);
  assertValid(Array.isArray(transitions), "transitions is not an array");
  const transfer = decodeTransfer(decodeField(fields.transfer, "transfer"));
  const final = decodeValue(decodeField(fields.header_proof, "header_proof"), readHeaderProof);
  const status = verifyStatus(decodeField(fields.transfer_proof, "transfer_proof"), final.header, transfer);
  assertValid(status === "committed", `the transfer is ${status}`);
  return { transfer, final, transitions: transitions.map((transition) => decodeField(transition, "a transition")) };
}

function decodeField(value: unknown, name: string): Uint8Array {
  try {
    return base64.decode(value as string);
  } catch (cause) {
    throw new InvalidProofError(`${name} is not a base64 string`, { cause });
  }
}
