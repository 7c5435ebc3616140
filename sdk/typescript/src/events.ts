// The events of one account, from their proofs.
import type { Effect } from "./accountcursor.js";
import { TRANSFER_GROUP_SIZE, verifyGroup, type Debit, type verifyAncestry } from "./blocks.js";
import { FIRST_PAYOUT_INDEX, verifyBody } from "./body.js";
import { computeOffset } from "./cursor.js";
import { assertValid, InvalidProofError } from "./encoding.js";
import type { PaymentEvent as EventMessage, PayoutEvent as PayoutMessage } from "./generated/salvora/v1/gateway_pb.js";
import type { ShardHeader } from "./headers.js";
import { convertResult, type ExecutionStatus } from "./status.js";
import { countFees, sumAmounts, sumPaymentsTo, type Transfer } from "./transfer.js";

export type ProvenBlock = ReturnType<typeof verifyAncestry> & { body?: ReturnType<typeof verifyBody> };

/** A verified transfer from or to the account. */
export interface PaymentEvent {
  transfer: Transfer;
  status: ExecutionStatus;
  /** The account's credit; 0 for a rejected transfer. */
  received: bigint;
  /** The account's debit, without fees; 0 for a rejected transfer, and for the open and the void of a hold. */
  sent: bigint;
  /** What the account also paid, if it is the payer. A rejection costs the fee. */
  fee: bigint;
  accountPrice: bigint;
  /** The number of payments for which it paid the fee. */
  feeCount: bigint;
  /** Counts the executed transfers of transfer.payer from 1. */
  debitIndex: bigint;
  timestampMs: bigint;
}

/** A verified credit from the treasury: a validator's reward, or a returned bond. */
export interface PayoutEvent {
  amount: bigint;
  timestampMs: bigint;
}

export type AccountEvent = Effect & { payment?: PaymentEvent; payout?: PayoutEvent };

/** A gateway's events do not account for the change between two proofs of the account. The last page's cursor is still valid, at any gateway. */
export class IncompleteError extends InvalidProofError {
  override name = "IncompleteError";
}

/** Takes a verified transfer of the block of header. */
export function createPaymentEvent(transfer: Transfer, debit: Debit, header: ShardHeader, address: string): PaymentEvent {
  const status = convertResult(debit.result);
  const received = status === "committed" ? sumPaymentsTo(transfer, address) : 0n;
  const event = { transfer, status, received, sent: 0n, fee: 0n, accountPrice: 0n, feeCount: 0n, debitIndex: debit.index, timestampMs: header.timestampMs };
  if (transfer.payer !== address) return event;
  const sent = status === "committed" ? sumAmounts(transfer.payments) : 0n;
  return { ...event, sent, fee: debit.fee, accountPrice: debit.accountPrice, feeCount: BigInt(countFees(transfer)) };
}

export function verifyEvent({ transferProof, index }: EventMessage, { header }: ProvenBlock, address: string): AccountEvent {
  const { transfers, debits, path } = verifyGroup(transferProof, header);
  const groupOffset = index - (path.index - 1) * TRANSFER_GROUP_SIZE;
  const [transfer, debit] = [transfers[groupOffset], debits[groupOffset]];
  assertValid(transfer && debit, `payload leaf ${path.index} does not hold transfer ${index}`);
  const payment = createPaymentEvent(transfer, debit, header, address);
  assertValid(payment.received > 0n || transfer.payer === address, `transfer ${transfer.id} is not an event of the account`);
  const balance = payment.received - payment.sent - payment.fee - payment.accountPrice;
  return { payment, header, offset: computeOffset(header.height, index), balance, debitCount: transfer.payer === address ? 1n : 0n };
}

/** bodyProof may be empty if an earlier payout has proved the body of block. */
export function verifyPayout({ bodyProof, index }: PayoutMessage, block: ProvenBlock, address: string): AccountEvent {
  const { header } = block;
  assertValid(block.body ?? bodyProof.length > 0, `body_proof of height ${header.height} is missing`);
  const credit = (block.body ??= verifyBody(bodyProof, header)).payouts[index];
  assertValid(credit?.payee === address, `payout ${index} is not an event of the account`);
  const payout = { amount: credit.amount, timestampMs: header.timestampMs };
  return { payout, header, offset: computeOffset(header.height, FIRST_PAYOUT_INDEX + index), balance: credit.amount, debitCount: 0n };
}
