#!/usr/bin/env python3
"""Cuts a quarter of a loaded cluster off for 70 s, and prints when each cut-off validator has caught up after the healing.

Usage: unshare --net member-return.py DIRECTORY SEED COMMITTEES EPOCH SALVORA SALVORA_A SALVORA_B

It needs root, iproute2 and nftables. Of 16 `desktop` validators, 12 run SALVORA. The cut-off ones are in a second network
namespace, and run SALVORA_A (12, 13) and SALVORA_B (14, 15). One committee carries 4,400 transfers/s.
"""

import datetime
import json
import os
import pathlib
import random
import re
import signal
import subprocess
import sys
import time

directory, seed, committees, epoch, *executables = sys.argv[1:]
HOSTS = [f"10.9.0.{index + 1}" for index in range(8)]
ACCOUNT_COUNT, HOT_RATE, OTHER_RATE = 750_000 * int(committees), 3000, 1400 * int(committees)
CUT_START, CUT_SECONDS, RECOVERY_SECONDS = 5 + int(seed) * 10 % 30, 70, 25
DESKTOP = {"cpu_cores": 0.5, "download_mbps": 200, "upload_mbps": 50, "network": "wan"}
root = pathlib.Path(directory)
root.mkdir()


def run_shell(command: str) -> None:
    subprocess.run(command, shell=True, check=True)


def start_host(index: int, *arguments: str) -> subprocess.Popen:
    prefix = ["nsenter", "--net", "--target", str(holder.pid)] if index >= 6 else []
    return subprocess.Popen([*prefix, executables[max(index - 5, 0)], *arguments, "--dir", root / f"host{index}"], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)


def write_trace() -> None:
    generator, rate = random.Random(int(seed)), HOT_RATE + OTHER_RATE
    with open(root / "trace.csv", "w") as trace:
        print("time_us,from,to,amount", file=trace)
        for index in range(rate * (CUT_START + CUT_SECONDS + RECOVERY_SECONDS)):
            payer = 0 if generator.random() < HOT_RATE / rate else generator.randrange(ACCOUNT_COUNT)
            print(f"{index * 1_000_000 // rate},{payer},{(payer + generator.randrange(1, ACCOUNT_COUNT)) % ACCOUNT_COUNT},1", file=trace)


holder = subprocess.Popen(["unshare", "--net", "sleep", "900"])
time.sleep(0.2)
inside = f"nsenter --net --target {holder.pid}"
run_shell(f"ip link set lo up && ip link add near type veth peer name far netns {holder.pid} && ip link set near up")
run_shell(f"{inside} ip link set lo up && {inside} ip link set far up")
for index, address in enumerate(HOSTS):
    run_shell(f"{inside} ip address add {address}/24 dev far" if index >= 6 else f"ip address add {address}/24 dev near")
try:
    flags = f"--validators 16 --committees {committees} --accounts {ACCOUNT_COUNT} --epoch {epoch} --network wan --seed {seed} --timeout 100s".split()
    flags += ["--hosts", ",".join(HOSTS), "--genesis-time", str(int(time.time()))]
    starts = [start_host(index, "cluster", "up", *flags, "--host-index", str(index)) for index in range(8)]
    write_trace()
    assert not any([start.wait() for start in starts]), "cluster up failed"
    validators = [pid_file.parent for pid_file in root.glob("host*/validators/*/pid")]
    for validator in validators:
        (validator / "limits.json").write_text(json.dumps(DESKTOP | {"network_seed": int(seed)}))
        os.kill(int((validator / "pid").read_text().split()[0]), signal.SIGWINCH)
    bench = subprocess.Popen([executables[0], "bench", "--dir", root / "host0", "--trace", root / "trace.csv", "--json"], stdout=open(root / "bench.json", "w"), stderr=open(root / "bench.log", "w"))
    time.sleep(8 + CUT_START)
    run_shell("nft 'add table inet cut; add chain inet cut input { type filter hook input priority 0; }; add rule inet cut input iifname near drop'")
    run_shell(f"{inside} nft 'add table inet cut; add chain inet cut input {{ type filter hook input priority 0; }}; add rule inet cut input iifname far drop'")
    time.sleep(CUT_SECONDS)
    run_shell(f"nft delete table inet cut && {inside} nft delete table inet cut")
    (root / "heal-time").write_text(str(time.time()))
    time.sleep(RECOVERY_SECONDS - 3)
    bench.kill()
finally:
    for stop in [start_host(index, "cluster", "down") for index in range(8)]:
        stop.wait()
    holder.kill()

heal_time = float((root / "heal-time").read_text())
for log in sorted(root.glob("host[67]/validators/*/log")):
    for timestamp, message in re.findall(r'time=(\S+) .*msg="(installed a root checkpoint|downloaded snapshot|caught up after a download)"', log.read_text()):
        if (delay := datetime.datetime.fromisoformat(timestamp).timestamp() - heal_time) > 0:
            print(f"validator {log.parent.name}: {delay:.1f} s, {message}")
