import { equalBytes } from "@noble/curves/utils.js";
import { base64 } from "@scure/base";

import { verifyAncestry, verifyGroup } from "./blocks.js";
import { assertValid, decodeValue, InvalidProofError } from "./encoding.js";
import { readHeaderProof } from "./headers.js";
import { LightClient, type Checkpoint } from "./lightclient.js";
import { convertResult, verifyStatus } from "./status.js";
import { computeBodyHash, decodeTransfer, encodeTransfer, getSigner, hasValidSignature, type Transfer } from "./transfer.js";

const PAYMENT_PROOF_VERSION = 4;

/** The JSON that `salvora pay --proof` writes and `salvora verify` reads. Strings are base64. */
export interface PaymentProof {
  payment_proof_version: number;
  transfer: string;
  header_proof?: string;
  transfer_proof?: string;
  /** With transfer_group, it replaces the two fields above in a proof from the archive. */
  block_proof?: string;
  transfer_group?: string;
  transitions?: string[];
}

/**
 * A proven outcome. `committed` is irrevocable. After `rejected` or `expired`, a new transfer cannot pay twice. After
 * `conflict`, this transfer never pays, but another one with its id may have paid. The reason of `expired` is a node's last
 * refusal, without proof.
 */
export type Receipt = { status: "committed"; proof: PaymentProof } | { status: "rejected" | "expired" | "conflict"; reason?: string };

type ProofFields = Record<keyof PaymentProof, unknown>;

export function buildArchivedPaymentProof(transfer: Transfer, blockProof: Uint8Array, group: Uint8Array): PaymentProof {
  return {
    payment_proof_version: PAYMENT_PROOF_VERSION,
    transfer: base64.encode(encodeTransfer(transfer)),
    block_proof: base64.encode(blockProof),
    transfer_group: base64.encode(group),
  };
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

/** Checks that the transfer is committed in or before header, which is final.header or its ancestor. The caller must verify final. An archived proof has no destinationMask. */
export function verifyInclusion(proof: unknown) {
  const fields = Object(proof) as ProofFields;
  const { payment_proof_version: version, transitions = [] } = fields;
  assertValid(version === PAYMENT_PROOF_VERSION, `payment_proof_version is ${JSON.stringify(version)}, expected ${PAYMENT_PROOF_VERSION}`);
  assertValid(Array.isArray(transitions), "transitions is not an array");
  const transfer = decodeTransfer(decodeField(fields.transfer, "transfer"));
  const { status, ...inclusion } = (fields.block_proof ? verifyArchivedFields : verifyOutcomeFields)(fields, transfer);
  assertValid(status === "committed", `the transfer is ${status}`);
  assertValid(hasValidSignature(transfer), `transfer ${transfer.id} is not signed by ${getSigner(transfer)}`);
  return { transfer, ...inclusion, transitions: transitions.map((transition) => decodeField(transition, "a transition")) };
}

function verifyOutcomeFields(fields: ProofFields, transfer: Transfer) {
  const final = decodeValue(decodeField(fields.header_proof, "header_proof"), readHeaderProof);
  return { final, header: final.header, ...verifyStatus(decodeField(fields.transfer_proof, "transfer_proof"), final.header, transfer) };
}

function verifyArchivedFields(fields: ProofFields, transfer: Transfer) {
  const { header, final } = verifyAncestry(decodeField(fields.block_proof, "block_proof"));
  const { transfers, debits } = verifyGroup(decodeField(fields.transfer_group, "transfer_group"), header);
  const offset = transfers.findIndex((other) => equalBytes(computeBodyHash(other), computeBodyHash(transfer)));
  assertValid(offset >= 0, "transfer_group does not hold the transfer");
  return { final, header, destinationMask: undefined, status: convertResult(debits[offset]?.result) };
}

function decodeField(value: unknown, name: string): Uint8Array {
  try {
    return base64.decode(value as string);
  } catch (cause) {
    throw new InvalidProofError(`${name} is not a base64 string`, { cause });
  }
}
