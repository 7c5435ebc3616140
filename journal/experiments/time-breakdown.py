#!/usr/bin/env python3
"""Prints where the time of a run goes. The build needs time-breakdown.patch, and the cluster --debug-log.

Usage: time-breakdown.py --timeline FILE --samples FILE... --logs FILE...

The timeline is the file that SALVORA_TIMELINE names for `bench`, with gzip. The samples come from time-samples.py, with gzip,
and the logs have xz. The clocks of the machines must agree.
"""
import argparse
import bisect
import collections
import gzip
import json
import lzma
import re
import statistics

CLASSES = ("rack", "desktop", "home", "weak")
FRACTIONS = (0.5, 0.9, 1.0)
LOOPS = ("root", "shard", "query")
PAYMENT_PHASES = ("until its block", "build", "certificate", "until a root block", "root finality", "proof to the client", "credit")
Steps = dict[str, int | str]


def get_percentile(values: list[float], fraction: float) -> float:
    return sorted(values)[min(int(fraction * len(values)), len(values) - 1)] if values else float("nan")


def print_row(*cells: object) -> None:
    print("|", " | ".join(f"{cell:.0f}" if isinstance(cell, float) else str(cell) for cell in cells), "|")


def read_logs(paths: list[str]) -> dict[str, list[Steps]]:
    """Returns the step lines by message."""
    lines = collections.defaultdict(list)
    for path in paths:
        for line in lzma.open(path, "rt", errors="replace"):
            if match := re.search(r'msg="(\w+ step|root view)"', line):
                lines[match[1]].append({key: int(value) if key != "hash" and value.lstrip("-").isdigit() else value for key, value in re.findall(r"(\w+)=(\S+)", line)})
    return lines


def read_machines(paths: list[str], start: float, end: float) -> dict[int, dict]:
    """Returns each validator's counters per second between start and end, with its limits and its host's shares."""
    validators = {}
    for path in paths:
        samples = [sample for sample in map(json.loads, gzip.open(path)) if start <= sample["time"] * 1000 <= end]
        if len(samples) < 2:
            continue
        ticks = [last - first for first, last in zip(samples[0]["ticks"], samples[-1]["ticks"])]
        host = {"host": samples[0]["host"], "idle": (ticks[3] + ticks[4]) / sum(ticks), "steal": ticks[7] / sum(ticks)}
        for index in {index for sample in samples for index in sample["validators"]}:
            own = [sample["validators"][index] for sample in samples if index in sample["validators"]]
            if len(own) > 1:
                first, last = own[0], own[-1]
                rates = {key: (value - first[key]) / (last["time"] - first["time"]) for key, value in last.items() if isinstance(value, float) and key in first}
                validators[int(index)] = rates | host | {key: last.get(key) for key in ("class", "cpu_cores", "upload_mbps", "download_mbps", "ready", "light")}
    return validators


def print_machines(validators: dict[int, dict]) -> None:
    hosts = {v["host"]: (round(100 * v["idle"]), round(100 * v["steal"])) for v in validators.values()}
    print("\nHosts, percent (idle, stolen):", sorted(hosts.values()), "\nCores of all validators:", round(sum(v["cpu"] for v in validators.values()), 1))
    print("\nPercent of the time, at the median validator and at the 90th percentile")
    measures = {
        "CPU quota in use": lambda v: v["cpu"] / v["cpu_cores"],
        "runnable, but waiting for the host's cores (sum of threads)": lambda v: v["runnable"],
        "uplink in use": lambda v: v["peer_sent_bytes"] * 8e-6 / v["upload_mbps"],
        "downlink in use": lambda v: v["peer_received_bytes"] * 8e-6 / v["download_mbps"],
        "fsync": lambda v: v.get("fsync", 0),
    }
    for index, loop in enumerate(LOOPS):
        measures[f"{loop} loop: running"] = lambda v, i=index: v.get(f"busy{i}", 0) - v.get(f"throttled{i}", 0) - v.get(f"yielded{i}", 0)
        measures[f"{loop} loop: waiting for its CPU quota"] = lambda v, i=index: v.get(f"throttled{i}", 0) + v.get(f"yielded{i}", 0)
        measures[f"{loop} loop: waiting for a message or timer"] = lambda v, i=index: 1 - v.get(f"busy{i}", 0)
    groups = [[v for v in validators.values() if v["class"] == name] for name in CLASSES]
    print_row("", *(f"{name} ({sum(v['ready'] for v in group):.0f} of {len(group)} ready)" for name, group in zip(CLASSES, groups)))
    for name, measure in measures.items():
        print_row(name, *(", ".join(f"{100 * get_percentile(list(map(measure, group)), fraction):.0f}" for fraction in (0.5, 0.9)) for group in groups))


def print_spread(name: str, rounds: list[list[tuple[int, int]]], validators: dict[int, dict]) -> None:
    """Takes (milliseconds, validator) for each machine that has finished the phase in each round."""
    rounds = [sorted(times) for times in rounds if times]
    columns = [[get_percentile(times, fraction)[0] for times in rounds] for fraction in FRACTIONS]
    last = collections.Counter(validators.get(index, {}).get("class", "?") for times in rounds for _, index in times[int(0.9 * len(times)):])
    print_row(name, statistics.median(map(len, rounds)), *(f"{get_percentile(column, 0.5)} ({get_percentile(column, 0.99)})" for column in columns),
              ", ".join(f"{100 * count / last.total():.0f}% {name}" for name, count in last.most_common(3)))


def join_blocks(lines: dict[str, list[Steps]]) -> list[Steps]:
    """Returns the final blocks with the steps of their leaders and members."""
    blocks = {steps["hash"]: steps | {"voters": []} for steps in lines["leader step"]}
    finals = {(steps["validator"], steps["shard"], steps["height"]): steps for steps in lines["final step"]}
    for steps in lines["certificate step"]:
        blocks.get(steps["hash"], {}).update(steps)
    for steps in lines["member step"]:
        if steps["hash"] in blocks and steps["seated"] == "true":
            blocks[steps["hash"]]["voters"].append(steps)
    return [block | finals[key] for block in blocks.values() if "certified" in block and (key := (block["validator"], block["shard"], block["height"])) in finals]


def print_phases(lines: dict[str, list[Steps]], blocks: list[Steps], validators: dict[int, dict], start: int, end: int) -> None:
    print("\nms after the build began, in the median round (and the slowest 1%)")
    print_row("Phase", "Machines", "Half", "90%", "Last", "The last tenth")
    blocks = [block for block in blocks if start <= block["build"] <= end]
    for name, get_time in (("has the block", lambda s: s["start"] - s["wait"]), ("begins to check it", lambda s: s["start"]), ("has voted", lambda s: s["voted"])):
        print_spread(f"Shard member {name}", [[(get_time(s) - block["build"], s["validator"]) for s in block["voters"]] for block in blocks], validators)
    views = collections.defaultdict(dict)
    for steps in lines["root view"]:
        views[steps["epoch"], steps["view"]].setdefault(steps["validator"], {}).update(steps)
    builds = {position: steps["build"] for position, view in views.items() for steps in view.values() if "proposed" in steps and start <= steps.get("build", 0) <= end}
    for step in ("proposed", "received", "voted", "notarization", "finalization", "final"):
        print_spread(f"Root: {step}", [[(steps[step] - build, index) for index, steps in views[position].items() if step in steps] for position, build in builds.items()], validators)
    print("Per second: root blocks", round(1000 * len(builds) / (end - start), 2), "and shard blocks", round(1000 * len(blocks) / (end - start), 1))
    last_voters = collections.Counter(validators.get(block["last_voter"], {}).get("class") for block in blocks)
    print("Completed a shard's quorum:", dict(last_voters), "Led:", dict(collections.Counter(validators.get(block["validator"], {}).get("class") for block in blocks)))


def print_payments(payments: list[list[int]], blocks: list[Steps], validators: dict[int, dict]) -> None:
    """Assigns each payment to the first block after its send time among the last ones that became final before its commit."""
    by_shard, rows = collections.defaultdict(list), []
    for block in sorted(blocks, key=lambda block: (block["final"], block["height"])):
        by_shard[block["shard"]].append(block)
    for sent, shard, _, commit, settle in payments:
        end = bisect.bisect_right(by_shard[shard], sent + commit + 60, key=lambda block: block["final"])  # The entry node can learn it before the leader.
        candidates = [block for block in by_shard[shard][max(end - 12, 0):end] if block["build"] > sent and block["proposed"] == by_shard[shard][end - 1]["proposed"]]
        if commit and candidates:
            block = candidates[0]
            times = [sent, *(block[step] for step in ("build", "built", "certified", "proposed", "final")), sent + commit, sent + settle]
            rows.append((settle, shard, block["validator"], sent, [last - first for first, last in zip(times, times[1:])]))
    rows.sort()
    groups = {"typical": rows[int(0.45 * len(rows)):int(0.55 * len(rows))], "slowest 1%": rows[int(0.99 * len(rows)):]}
    print(f"\nMean ms of a payment; {len(rows)} of {len(payments)} samples have a block")
    print_row("", *PAYMENT_PHASES, "sum")
    for name, group in groups.items():
        print_row(name, *(statistics.fmean(row[4][index] for row in group) for index in range(len(PAYMENT_PHASES))), statistics.fmean(row[0] for row in group))
    counts = collections.Counter(row[1] for row in rows)
    for (shard, leader), count in collections.Counter(row[1:3] for row in groups["slowest 1%"]).most_common(8):
        v, own = validators.get(leader, {}), [row for row in groups["slowest 1%"] if row[1:3] == (shard, leader)]
        print(f"{100 * count / len(groups['slowest 1%']):.0f}% of the slowest: shard {shard} with {100 * counts[shard] / len(rows):.1f}% of the load, leader {leader} ({v.get('class')}, "
              f"host {v.get('idle', 0):.0%} idle, {v.get('steal', 0):.0%} stolen), sent at {(min(r[3] for r in own) - payments[0][0]) / 1000:.0f}-{(max(r[3] for r in own) - payments[0][0]) / 1000:.0f} s,",
              [round(statistics.fmean(row[4][index] for row in own)) for index in range(len(PAYMENT_PHASES))])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--timeline", required=True)
    parser.add_argument("--samples", nargs="+", required=True)
    parser.add_argument("--logs", nargs="*", default=[])
    parser.add_argument("--skip", type=int, default=0, help="seconds of warm-up to leave out")
    arguments = parser.parse_args()
    payments = sorted([int(field) for field in line.split(",")[:5]] for line in gzip.open(arguments.timeline, "rt") if line.endswith("settled,true\n"))
    payments = [payment for payment in payments if payment[0] >= payments[0][0] + 1000 * arguments.skip]
    start, end = payments[0][0], payments[-1][0]
    validators = read_machines(arguments.samples, start, end)
    print_machines(validators)
    if arguments.logs:
        lines = read_logs(arguments.logs)
        blocks = join_blocks(lines)
        print_phases(lines, blocks, validators, start, end)
        print_payments(payments, blocks, validators)


if __name__ == "__main__":
    main()
