#!/usr/bin/env python3
"""Prints the latencies of windows of one load. The load generator needs the bench part of time-breakdown.patch.

Usage: time-windows.py TIMELINE [--series FIRST-LAST] FIRST-LAST...

TIMELINE is the file that SALVORA_TIMELINE names. A window is a range of send times, in seconds from the first one.
Latencies come from every 29th payment, and count at least 30 s for one that did not settle. Expiries are exact.
"""
import argparse
import collections
from typing import NamedTuple

SAMPLE_INTERVAL = 29
MIN_FAILURE_MS = 30_000


class Payment(NamedTuple):
    sent: int
    payer_shard: int
    payee_shard: int
    latency: int
    send_lag: int
    payer: str
    status: str
    is_sampled: bool


def read_timeline(path: str) -> list[Payment]:
    payments = []
    for line in open(path):
        if line.endswith("\n"):
            sent, payer_shard, payee_shard, _, latency, send_lag, payer, status, is_sampled = line.split(",")
            latency = int(latency) if status in ("settled", "rejected") else max(int(latency), MIN_FAILURE_MS)
            payments.append(Payment(int(sent), int(payer_shard), int(payee_shard), latency, int(send_lag), payer, status, is_sampled == "true\n"))
    return payments


def get_percentile_seconds(values: list[int], fraction: float) -> float:
    return round(sorted(values)[int(fraction * len(values))] / 1000, 2) if values else float("nan")


def rank_committees(payments: list[Payment]) -> list[tuple[float, str]]:
    """Returns the p99 of the payments from each committee and of those to it, in descending order."""
    groups = collections.defaultdict(list)
    for payment in payments:
        groups[f"from {payment.payer_shard}"].append(payment.latency)
        groups[f"to {payment.payee_shard}"].append(payment.latency)
    return sorted(((get_percentile_seconds(values, 0.99), name) for name, values in groups.items()), reverse=True)


def print_window(name: str, payments: list[Payment], hot_payer: str, seconds: int) -> None:
    samples = [payment for payment in payments if payment.is_sampled and payment.status != "rejected"]
    if not samples:
        return
    others = [payment for payment in samples if payment.payer != hot_payer]
    latencies, ranking = [payment.latency for payment in samples], rank_committees(others)
    failures = collections.Counter(f"{p.status} {'hot payer' if p.payer == hot_payer else p.payer_shard}" for p in payments if p.status != "settled")
    print(f"{name}: {len(samples) * SAMPLE_INTERVAL / seconds / 1000:.1f}k/s p50 {get_percentile_seconds(latencies, 0.5)} p99 {get_percentile_seconds(latencies, 0.99)}",
          "worst", *rank_committees(samples)[0], "| hot payer", get_percentile_seconds([p.latency for p in samples if p.payer == hot_payer], 0.99),
          "| others: worst", *ranking[0], "median", ranking[len(ranking) // 2][0], "| lag", get_percentile_seconds([p.send_lag for p in samples], 0.99),
          *(["| failed", failures.total(), dict(failures.most_common(4))] if failures else []))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("timeline")
    parser.add_argument("windows", nargs="*")
    parser.add_argument("--series", help="range for which to print each 10 s, and the goodput")
    arguments = parser.parse_intermixed_args()
    payments = read_timeline(arguments.timeline)
    start = min(payment.sent for payment in payments)
    hot_payer = collections.Counter(payment.payer for payment in payments if payment.is_sampled).most_common(1)[0][0]
    by_second, goodput = collections.defaultdict(list), collections.Counter()
    for payment in payments:
        by_second[(payment.sent - start) // 1000].append(payment)
        if payment.status == "settled":
            goodput[(payment.sent + payment.latency - start) // 1000] += SAMPLE_INTERVAL
    windows = [tuple(map(int, window.split("-"))) for window in arguments.windows]
    series = range(*map(int, arguments.series.split("-")), 10) if arguments.series else []
    for first, last in windows + [(first, first + 10) for first in series]:
        print_window(f"{first}-{last}", [payment for second in range(first, last) for payment in by_second[second]], hot_payer, last - first)
    print("Start:", start / 1000, "Settled in each 10 s, k/s:", [round(sum(goodput[first + offset] for offset in range(10)) / 10_000) for first in series])


if __name__ == "__main__":
    main()
