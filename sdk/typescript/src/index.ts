export { Client, OutcomeUnknownError, type CallOptions, type SettlementReceipt } from "./client.js";
export { InvalidProofError } from "./encoding.js";
export { GapError, watchPayments, type FeedOptions, type PaymentEvent, type PaymentPage } from "./feed.js";
export { formatAddress, parseAddress, SigningKey } from "./keys.js";
export { RetiredProofError, type Checkpoint } from "./lightclient.js";
export { verifyPayment, type PaymentProof, type Receipt } from "./paymentproof.js";
export { computeBodyHash, decodeTransfer, encodeTransfer, signTransfer, sumPaymentsTo } from "./transfer.js";
export type { Payment, Transfer, TransferOptions } from "./transfer.js";
