/** @import { GatewayStatus, LoadSample, NetworkStatus, ShardStatus } from "./api.js" */
/** @import { Content } from "./elements.js" */
import { MAX_GATEWAY_LAG_MS } from "./api.js";
import { SAMPLE_MS, describeMissingCommittees, renderChart } from "./chart.js";
import { createBadge, createElement, createErrorNotice, createExplained, createFields, createLookupLink, createTable, getElement, updateChildren } from "./elements.js";
import { MAX_TRUST, formatBytes, formatCapacity, formatDecimal, formatDuration, formatInteger, formatTrust } from "./format.js";

const MIN_ROUNDED_RATE = 10;

/**
 * @param {number} value
 * @param {number} max
 * @param {string} label
 * @returns {HTMLElement}
 */
function createBar(value, max, label) {
  return createElement("label", {}, createElement("progress", { max, value }), label);
}

/**
 * @param {boolean} isStale
 * @param {Record<string, string>} figures
 * @returns {Record<string, string>}
 */
function hideIfStale(isStale, figures) {
  return isStale ? Object.fromEntries(Object.keys(figures).map((name) => [name, "unknown"])) : figures;
}

/**
 * @param {ShardStatus} shard
 * @returns {HTMLElement}
 */
function createHandover({ incoming_count: count, incoming_ready_count: readyCount }) {
  if (count === 0) return createElement("span", { className: "muted" }, "no movers");
  return createBar(readyCount, count, `${readyCount} of ${count} ready`);
}

/**
 * @param {NetworkStatus} network
 * @returns {HTMLTableElement}
 */
function createCommitteeTable(network) {
  const maxCapacity = Math.max(1, ...network.health.map((health) => health.quorum_capacity));
  /** @type {Record<string, Content>[]} */
  const rows = network.health.flatMap((health) => {
    const shard = network.shards[health.committee];
    if (!shard) return [];
    return {
      Committee: String(health.committee),
      Condition: createBadge(network.stale ? "unknown" : health.condition),
      ...hideIfStale(network.stale, {
        "Transfers/s": formatInteger(health.transfers_per_second),
        ...hideIfStale(health.condition === "stalled", {
          "Commit p99": health.commit_p99_ms ? formatDuration(health.commit_p99_ms) : "no report",
          Queued: formatInteger(health.queued_payments),
        }),
        "Credit backlog": formatInteger(health.credit_backlog),
      }),
      Members: String(shard.members.length),
      Leader: createLookupLink(String(shard.leader)),
      "Mean trust": createMeanScore(network, shard.members, "trust"),
      "Mean work share": createMeanScore(network, shard.members, "work_share"),
      Capacity: network.stale ? "unknown" : createBar(health.quorum_capacity, maxCapacity, formatCapacity(health.quorum_capacity)),
      Handover: createHandover(shard),
    };
  });
  return createTable(rows, "Committee");
}

/**
 * @param {NetworkStatus} network
 * @param {number[]} members
 * @param {"trust" | "work_share"} score
 * @returns {Content}
 */
function createMeanScore(network, members, score) {
  if (network.validators.length === 0) return "unknown";
  const mean = members.reduce((sum, id) => sum + (network.validators[id]?.[score] ?? 0), 0) / Math.max(members.length, 1);
  return createBar(mean, MAX_TRUST, formatTrust(mean));
}

/**
 * @param {NetworkStatus} network
 * @returns {string[]}
 */
function describeChanges({ upgrade, seats }) {
  const changes = seats?.committee_change ? [`Change in progress: ${seats.committee_change}`] : [];
  if (upgrade?.signaled_rules) {
    changes.push(`Upgrade: ${upgrade.signal_count} seats signal version ${upgrade.signaled_rules.version}, and ${upgrade.required_signal_count} are needed`);
  }
  if (upgrade?.scheduled_rules) {
    const time = new Date(Number(upgrade.activation_time_ms)).toLocaleString();
    changes.push(`Version ${upgrade.scheduled_rules.version} activates at the first end of an epoch after ${time}`);
  }
  return changes;
}

/**
 * @param {LoadSample} sample
 * @returns {number} Transfers per second. A low rate is not rounded down.
 */
function getRate({ transfers_per_second: rate, transfer_count: count }) {
  return rate < MIN_ROUNDED_RATE && count > 0 ? (1000 * count) / SAMPLE_MS : rate;
}

/**
 * @param {LoadSample} sample
 * @returns {number | undefined} Undefined if a committee is missing, or no leader has reported on the transfers yet.
 */
function getLatency(sample) {
  return sample.missing_committee_count > 0 || (sample.commit_p99_ms === 0 && getRate(sample) > 0) ? undefined : sample.commit_p99_ms;
}

/**
 * @param {LoadSample[]} samples Oldest first.
 * @param {boolean} isCurrent Whether the last one describes the present.
 * @returns {Record<string, Content>}
 */
function describeLoad(samples, isCurrent) {
  const latest = samples.at(-1);
  if (!latest || !isCurrent) return { "Transfers/s": "unknown", "Commit p99": "unknown" };
  const [rate, note] = [formatDecimal(getRate(latest)), describeMissingCommittees(latest)];
  if (note) return { "Transfers/s": createExplained(rate, note), "Commit p99": "unknown" };
  if (getLatency(latest) === 0) return { "Transfers/s": rate, "Commit p99": "idle" };
  const latency = samples.slice(-2).map(getLatency).filter(Boolean).at(-1); // A report follows its transfers.
  return { "Transfers/s": rate, "Commit p99": latency ? formatDuration(latency) : "no report yet" };
}

/**
 * @param {NetworkStatus} network
 * @param {GatewayStatus} gateway
 * @returns {void}
 */
export function renderOverview(network, gateway) {
  const samples = [...gateway.partial_samples, ...gateway.samples].sort((first, second) => Number(first.start_ms) - Number(second.start_ms));
  const latest = samples.at(-1);
  const healthyCount = network.health.filter((health) => health.condition === "healthy").length;
  const lagMs = Number(gateway.lag_ms);
  const isLagging = lagMs >= MAX_GATEWAY_LAG_MS;
  // The gateway omits the samples around a halt, so the latest one can be old although its blocks are recent.
  const unknownMs = Math.max(latest?.missing_committee_count ? 0 : lagMs, Number(gateway.time_ms) - Number(latest?.start_ms ?? 0) - 2 * SAMPLE_MS);
  const problems = isLagging && network.problems.length === 0 ? ["The gateway is behind: charts and histories lack the newest transfers."] : network.problems;
  updateChildren(getElement("notices"), [
    ...problems.map(createErrorNotice),
    ...network.repairs.map((repair) => createElement("p", { className: "notice" }, `Repair in progress: ${repair}`)),
    ...describeChanges(network).map((change) => createElement("p", { className: "notice" }, change)),
  ]);
  updateChildren(
    getElement("summary"),
    createFields({
      ...describeLoad(samples, !network.stale && unknownMs < MAX_GATEWAY_LAG_MS),
      ...hideIfStale(network.stale, { "Healthy committees": `${healthyCount} of ${network.health.length}` }),
      Validators: formatInteger(network.shards.reduce((count, shard) => count + shard.members.length, 0)),
      Epoch: formatInteger(network.epoch),
      "Protocol version": String(network.upgrade?.rules?.version ?? "unknown"),
      "Fee per payee": formatInteger(network.fee),
      "Gateway lag": gateway.lag_ms ? formatDuration(lagMs) : "unknown",
      "History on disk": formatBytes(Number(gateway.disk_bytes)),
    }),
  );
  renderChart(getElement("throughput"), samples, unknownMs, getRate, "transfers/s");
  renderChart(getElement("latency"), samples, unknownMs, getLatency, "ms");
  updateChildren(getElement("committees"), [createCommitteeTable(network)]);
}
