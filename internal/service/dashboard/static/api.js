// The JSON form of the calls that the page makes. 64-bit integers are decimal strings.

/**
 * @typedef {{ committee: number, condition: string, transfers_per_second: number, commit_p99_ms: number,
 *   queued_payments: number, credit_backlog: string, quorum_capacity: number }} CommitteeHealth
 * @typedef {{ leader: number, members: number[], incoming_count: number, incoming_ready_count: number }} ShardStatus
 * @typedef {{ id: number, committee: number, trust: number, capacity: string, api_url: string, unseated: boolean,
 *   leaving: boolean }} ValidatorStatus
 * @typedef {{ epoch: string, problems: string[], repairs: string[], health: CommitteeHealth[], shards: ShardStatus[],
 *   validators: ValidatorStatus[] }} NetworkStatus
 * @typedef {{ start_ms: string, transfers_per_second: number, commit_p99_ms: number, epoch: string }} LoadSample
 * @typedef {{ lag_ms: string, disk_bytes: string, samples: LoadSample[] }} GatewayStatus
 * @typedef {{ payee: string, amount: string }} Payment
 * @typedef {{ payer: string, id: string, reference: string, payments: Payment[] }} Transfer
 * @typedef {{ transfer: Transfer, status: string, shard: number, height: string, timestamp_ms: string }} PaymentEvent
 * @typedef {{ events: PaymentEvent[], next_cursor: string }} HistoryPage
 * @typedef {{ message: string, details?: { debug?: { resumeCursor?: string } }[] }} ErrorBody
 * @typedef {{
 *   "LedgerService/GetNetworkStatus": NetworkStatus,
 *   "LedgerService/GetBalance": { balance: string, exists: boolean, shard: number },
 *   "GatewayService/GetGatewayStatus": GatewayStatus,
 *   "GatewayService/GetHistory": HistoryPage,
 * }} Responses
 */

const TIMEOUT_MS = 15_000;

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
 * @returns {Promise<Responses[Method]>}
 */
export async function callMethod(method, request) {
  const response = await fetch(`salvora.v1.${method}`, {
    method: "POST",
    headers: { "Content-Type": "application/json" },
    body: JSON.stringify(request),
    signal: AbortSignal.timeout(TIMEOUT_MS),
  });
  /** @type {unknown} */
  const body = await response.json();
  if (response.ok) return /** @type {Responses[Method]} */ (body);
  const { message, details } = /** @type {ErrorBody} */ (body);
  const resumeCursor = details?.[0]?.debug?.resumeCursor;
  throw resumeCursor ? new GapError(message, resumeCursor) : new Error(message);
}
