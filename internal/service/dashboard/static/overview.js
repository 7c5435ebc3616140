/** @import { GatewayStatus, NetworkStatus, ShardStatus } from "./api.js" */
import { renderChart } from "./chart.js";
import { createBadge, createElement, createErrorNotice, createFields, createLookupLink, createTable, getElement } from "./elements.js";
import { MAX_TRUST, formatBytes, formatCapacity, formatDuration, formatInteger, formatTrust } from "./format.js";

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
  const rows = network.health.flatMap((health) => {
    const shard = network.shards[health.committee];
    if (!shard) return [];
    const trustSum = shard.members.reduce((sum, id) => sum + (network.validators[id]?.trust ?? 0), 0);
    const meanTrust = trustSum / Math.max(shard.members.length, 1);
    return {
      Committee: String(health.committee),
      Condition: createBadge(health.condition),
      "Transfers/s": formatInteger(health.transfers_per_second),
      "Commit p99": health.commit_p99_ms ? formatDuration(health.commit_p99_ms) : "no report",
      Queued: formatInteger(health.queued_payments),
      "Credit backlog": formatInteger(health.credit_backlog),
      Members: String(shard.members.length),
      Leader: createLookupLink(String(shard.leader)),
      "Mean trust": createBar(meanTrust, MAX_TRUST, formatTrust(meanTrust)),
      Capacity: createBar(health.quorum_capacity, maxCapacity, formatCapacity(health.quorum_capacity)),
      Handover: createHandover(shard),
    };
  });
  return createTable(rows);
}

/**
 * @param {NetworkStatus} network
 * @param {GatewayStatus} gateway
 * @returns {void}
 */
export function renderOverview(network, gateway) {
  const latest = gateway.samples.at(-1);
  const healthyCount = network.health.filter((health) => health.condition === "healthy").length;
  getElement("notices").replaceChildren(
    ...network.problems.map(createErrorNotice),
    ...network.repairs.map((repair) => createElement("p", { className: "notice" }, `Repair in progress: ${repair}`)),
  );
  getElement("summary").replaceChildren(
    ...createFields({
      "Transfers/s": formatInteger(latest?.transfers_per_second ?? 0),
      "Commit p99": latest?.commit_p99_ms ? formatDuration(latest.commit_p99_ms) : "idle",
      "Healthy committees": `${healthyCount} of ${network.health.length}`,
      Validators: formatInteger(network.validators.filter((validator) => !validator.unseated).length),
      Epoch: formatInteger(network.epoch),
      "Gateway lag": formatDuration(Number(gateway.lag_ms)),
      "History on disk": formatBytes(Number(gateway.disk_bytes)),
    }),
  );
  renderChart(getElement("throughput"), gateway.samples, "transfers_per_second", "transfers/s");
  renderChart(getElement("latency"), gateway.samples, "commit_p99_ms", "ms");
  getElement("committees").replaceChildren(createCommitteeTable(network));
}
