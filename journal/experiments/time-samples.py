#!/usr/bin/env python3
"""Prints one JSON line every 10 s with the counters of this machine and of its validators.

Usage: time-samples.py CLUSTER_DIRECTORY SECONDS. time-breakdown.py reads the output.
"""
import concurrent.futures
import json
import pathlib
import re
import socket
import sys
import time
import urllib.request

INTERVAL_SECONDS = 10
METRICS = re.compile(r'^(?:salvora_activity_seconds_total{activity="(\w+)"}|salvora_(peer_sent_bytes|peer_received_bytes|light|ready)(?:_total)?) (\S+)', re.M)


def sample_validator(directory: pathlib.Path) -> dict | None:
    """Returns None for a validator that is stopped or does not answer in time."""
    try:
        process = pathlib.Path("/proc") / (directory / "pid").read_text().strip()
        threads = [path.read_text().split() for path in process.glob("task/*/schedstat")]
        port = re.search(r"admin_listen_address = '.*:(\d+)'", (directory / "config.toml").read_text())[1]
        sample = {"time": time.time(), "cpu": sum(int(thread[0]) for thread in threads) / 1e9, "runnable": sum(int(thread[1]) for thread in threads) / 1e9}
        metrics = urllib.request.urlopen(f"http://127.0.0.1:{port}/metrics", timeout=5).read().decode()
    except OSError:
        return None
    return sample | {activity or name: float(value) for activity, name, value in METRICS.findall(metrics)} | json.loads((directory / "limits.json").read_text())


def main() -> None:
    directories = [path.parent for path in pathlib.Path(sys.argv[1]).glob("validators/*/pid")]
    with concurrent.futures.ThreadPoolExecutor(8) as pool:
        for _ in range(int(sys.argv[2]) // INTERVAL_SECONDS + 1):
            start_time = time.time()
            ticks = [int(field) for field in pathlib.Path("/proc/stat").read_text().split()[1:9]]
            validators = {directory.name: sample for directory, sample in zip(directories, pool.map(sample_validator, directories)) if sample}
            print(json.dumps({"host": socket.gethostname(), "time": start_time, "ticks": ticks, "validators": validators}), flush=True)
            time.sleep(max(start_time + INTERVAL_SECONDS - time.time(), 0))


if __name__ == "__main__":
    main()
