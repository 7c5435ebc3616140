#!/usr/bin/env python3
"""Prints the CPU time of a shard leader and of the median other member, for each transfer of their shard.

Usage: role-cpu.py SALVORA RATE SECONDS [flags of `cluster up`]
"""

import datetime
import json
import os
import pathlib
import re
import statistics
import subprocess
import sys
import tempfile
import time

executable, rate, seconds, *cluster_flags = sys.argv[1:]
WARM_UP_SECONDS = 10


def read_cpu_seconds(validator):
    pid = re.search(r"\d+", (validator / "pid").read_text())[0]
    fields = pathlib.Path(f"/proc/{pid}/stat").read_text().split()
    return (int(fields[13]) + int(fields[14])) / os.sysconf("SC_CLK_TCK")


def list_term_starts(validators):
    """Returns the time, shard and validator index of each term, in order."""
    return sorted(
        (datetime.datetime.fromisoformat(start).timestamp(), shard, index)
        for index, validator in enumerate(validators)
        for start, shard in re.findall(r'time=(\S+) .*"leading a term".* shard=(\d+)', (validator / "log").read_text())
    )


with tempfile.TemporaryDirectory() as directory:
    try:
        subprocess.run([executable, "cluster", "up", "--dir", directory, *cluster_flags], check=True, capture_output=True)
        validators = list(pathlib.Path(directory, "validators").iterdir())
        with subprocess.Popen(
            [executable, "bench", "--dir", directory, "--rate", rate, "--seed", "1", "--duration", f"{seconds}s", "--json"],
            stdout=subprocess.PIPE, stderr=subprocess.DEVNULL,
        ) as bench:
            time.sleep(WARM_UP_SECONDS)
            samples, end = [], time.time() + int(seconds) - WARM_UP_SECONDS
            while time.time() < end:
                samples.append((time.time(), [read_cpu_seconds(validator) for validator in validators]))
                time.sleep(0.25)
            report = json.loads(bench.stdout.read())
        term_starts = list_term_starts(validators)
    finally:
        subprocess.run([executable, "cluster", "down", "--dir", directory], capture_output=True)

leader_totals, member_totals = [0, 0], [[0, 0] for _ in validators]
for (start, before), (end, after) in zip(samples, samples[1:]):
    leaders = {shard: index for term_start, shard, index in term_starts if term_start < (start + end) / 2}.values()
    for index in range(len(validators)):
        totals = leader_totals if index in leaders else member_totals[index]
        totals[0] += after[index] - before[index]
        totals[1] += end - start
scale = 1e6 * len(report["by_payer_committee"]) / float(rate)
member = statistics.median(cpu / duration for cpu, duration in member_totals if duration > 0)
print(
    f"member {scale * member:.1f} us, leader {scale * leader_totals[0] / leader_totals[1]:.1f} us, mean {report['cpu_us_per_transfer_per_member']:.1f} us,",
    f"{report['median_received_bytes_per_transfer']:.0f} B, p50 {report['settle_p50_ms']:.0f} ms, passed {report['passed']}",
)
