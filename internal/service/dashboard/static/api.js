// The JSON form of the calls that the page makes. 64-bit integers are decimal strings.

/**
 * @typedef {{ committee: number, condition: string, transfers_per_second: number, commit_p99_ms: number,
 *   queued_payments: number, credit_backlog: string, quorum_capacity: number }} CommitteeHealth
 * @typedef {{ leader: number, members: number[], incoming_count: number, incoming_ready_count: number }} ShardStatus
 * @typedef {{ id: number, committee: number, trust: number, work_share: number, capacity: string, api_url: string,
 *   unseated: boolean, leaving: boolean }} ValidatorStatus
 * @typedef {{ status: ValidatorStatus, address: string, bond: string, trust_reason: string, capacity_reason: string,
 *   sample_count: number, vote_count: number, led_term_count: number, failed_term_count: number,
 *   seated_epoch_count: number, window_epoch_count: number }} ValidatorDetails
 * @typedef {{ network_id: string, epoch: string, problems: string[], repairs: string[], health: CommitteeHealth[], shards: ShardStatus[],
 *   validators: ValidatorStatus[], validator_details?: ValidatorDetails, stale: boolean, fee: string,
 *   upgrade?: UpgradeStatus, seats?: { committee_change: string } }} NetworkStatus
 * @typedef {{ rules?: { version: number }, signaled_rules?: { version: number }, scheduled_rules?: { version: number },
 *   signal_count: number, required_signal_count: number, activation_time_ms: string }} UpgradeStatus
 * @typedef {{ start_ms: string, transfers_per_second: number, transfer_count: number, commit_p99_ms: number, epoch: string,
 *   missing_committee_count: number }} LoadSample
 * @typedef {{ cursor: string, lag_ms: string, disk_bytes: string, time_ms: string, samples: LoadSample[], partial_samples: LoadSample[],
 *   keeps_chosen_accounts: boolean }} GatewayStatus
 * @typedef {{ payee: string, amount: string }} Payment
 * @typedef {{ payer: string, id: string, reference: string, payments: Payment[], hold?: { kind: string } }} Transfer
 * @typedef {{ transfer: Transfer, status: string, shard: number, height: string, timestamp_ms: string, fee: string,
 *   account_price: string, reason: string, hold_amount: string, hold_capture_key: string }} PaymentEvent
 * @typedef {{ amount: string, timestamp_ms: string }} PayoutEvent
 * @typedef {{ events: PaymentEvent[], payouts: PayoutEvent[], next_cursor: string, opening_balance: string }} HistoryPage
 * @typedef {{ message: string, details?: { debug?: { resumeCursor?: string } }[] }} ErrorBody
 * @typedef {{
 *   "LedgerService/GetNetworkStatus": NetworkStatus,
 *   "LedgerService/GetBalance": { balance: string, held: string, exists: boolean, shard: number, root_height: string },
 *   "GatewayService/GetGatewayStatus": GatewayStatus,
 *   "GatewayService/GetHistory": HistoryPage,
 * }} Responses
 */

const TIMEOUT_MS = 15_000;
/** Bounds the calls whose answers describe the present. */
export const STATUS_TIMEOUT_MS = 3000;
/** From this lag on, the gateway's newest blocks do not describe the present. */
export const MAX_GATEWAY_LAG_MS = 6000;
const HEDGE_INTERVAL_MS = 200;
/** Browsers open at most 6 HTTP/1.1 connections to a host. */
const MAX_HEDGED_CALLS = 5;

/** The gateway lacks the next blocks of a history. */
export class GapError extends Error {
  /**
   * @param {string} message
   * @param {string} resumeCursor
   */
  constructor(message, resumeCursor) {
    super(message);
    this.resumeCursor = resumeCursor;
  }
}

/**
 * @template {keyof Responses} Method
 * @param {Method} method
 * @param {object} request
 * @param {AbortSignal} signal
 * @returns {Promise<Responses[Method]>}
 */
export async function callMethod(method, request, signal = AbortSignal.timeout(TIMEOUT_MS)) {
  /** @type {(problem: string) => (cause: unknown) => never} */
  const explainFailure = (problem) => (cause) => {
    throw signal.aborted ? cause : new Error(problem, { cause });
  };
  const options = { method: "POST", headers: { "Content-Type": "application/json" }, body: JSON.stringify(request), signal };
  const response = await fetch(`salvora.v1.${method}`, options).catch(explainFailure("the gateway is unreachable; the page keeps trying"));
  /** @type {unknown} */
  const body = await response.json().catch(explainFailure(`the answer has HTTP status ${response.status} and is not the gateway's; the page keeps trying`));
  if (response.ok) return /** @type {Responses[Method]} */ (body);
  const { message, details } = /** @type {ErrorBody} */ (body);
  const resumeCursor = details?.[0]?.debug?.resumeCursor;
  throw resumeCursor ? new GapError(message, resumeCursor) : new Error(message);
}

/**
 * Is callMethod, except that it repeats a slow call: the gateway forwards each one to a random validator, which may hang.
 * @template {keyof Responses} Method
 * @param {Method} method
 * @param {object} request
 * @returns {Promise<Responses[Method]>}
 */
export function callValidators(method, request) {
  const completion = new AbortController();
  const signal = AbortSignal.any([completion.signal, AbortSignal.timeout(STATUS_TIMEOUT_MS)]);
  const calls = Array.from({ length: MAX_HEDGED_CALLS }, async (_, index) => {
    await new Promise((resolve) => setTimeout(resolve, index * HEDGE_INTERVAL_MS));
    return callMethod(method, request, signal);
  });
  return Promise.race(calls).finally(() => completion.abort());
}
