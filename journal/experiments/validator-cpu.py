#!/usr/bin/env python3
"""Fits a validator's CPU use to a fixed cost plus a cost per transfer, from two rates on one new cluster.

Usage: validator-cpu.py SALVORA LOW_RATE HIGH_RATE [flags of `cluster up`]
"""

import json
import subprocess
import sys
import tempfile

executable, low_rate, high_rate, *cluster_flags = sys.argv[1:]


def run_command(*arguments):
    result = subprocess.run([executable, *arguments], capture_output=True, text=True)
    if result.returncode != 0:
        sys.exit(result.stderr[-500:])
    return result.stdout


def measure_rate(directory, rate):
    """Returns the transfers per second of one committee, and the cores of one validator."""
    report = json.loads(run_command("bench", "--dir", directory, "--rate", rate, "--seed", rate, "--duration", "29s", "--json"))
    seconds = report["elapsed_seconds"]
    cores = report["validator_cpu_seconds"] / report["measured_validators"] / seconds
    print(f"{rate}/s: {cores:.4f} cores, {report['reshuffle_count']} reshuffles, worst p99 {report['worst_committee_settle_p99_ms']:.0f} ms")
    return report["settled"] / len(report["by_payer_committee"]) / seconds, cores


with tempfile.TemporaryDirectory() as cluster_directory:
    try:
        run_command("cluster", "up", "--dir", cluster_directory, "--network", "wan", "--round", "250ms", "--epoch", "30s", *cluster_flags)
        (low_load, low_cores), (high_load, high_cores) = (measure_rate(cluster_directory, rate) for rate in (low_rate, high_rate))
    finally:
        run_command("cluster", "down", "--dir", cluster_directory)
slope = (high_cores - low_cores) / (high_load - low_load)
print(f"fit: {low_cores - slope * low_load:.4f} cores + {1e6 * slope:.1f} us per transfer")
