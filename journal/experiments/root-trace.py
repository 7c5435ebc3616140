#!/usr/bin/env python3
"""Prints the hops of a root view from the debug logs of a cluster (`cluster up --debug-log`).

Usage: root-trace.py [--first-epoch N] LOG_FILE...   (plain or gzip)

Each step is in milliseconds after the leader began to build the block, so the clocks of the machines must agree.
"""
import argparse
import collections
import gzip
import re

MEMBER_STEPS = "entered fragment received check applied checked voted notarization finalize_voted finalization final".split()
LOCAL_HOPS = [("fragment", "received"), ("received", "check"), ("check", "applied"), ("applied", "checked"), ("check", "voted"),
              ("last_vote", "certified"), ("notarization", "finalize_voted"), ("finalization", "final"), ("proof", "final")]


def read_logs(paths):
    """Returns the steps by (epoch, view) and validator, and the hardware class by validator."""
    views, classes = collections.defaultdict(dict), {}
    for path in paths:
        for line in (gzip.open if path.endswith(".gz") else open)(path, "rt", errors="replace"):
            if match := re.search(r'validator=(\d+) limits="{Class:(\w+)', line):
                classes[int(match[1])] = match[2]
            elif 'msg="root view"' in line:
                steps = {key: int(value) if value.isdigit() else value for key, value in re.findall(r'(\w+)=("[^"]*"|\S+)', line)}
                earlier = views[steps["epoch"], steps["view"]].setdefault(steps["validator"], {})
                earlier.update({**steps, **earlier})
    return views, classes


def get_percentile(values, fraction):
    return sorted(values)[min(int(fraction * len(values)), len(values) - 1)]


def print_rows(title, rows):
    print(f"\n{title:44} {'count':>7} {'p10':>6} {'p50':>6} {'p90':>6} {'p99':>6}")
    for name, values in rows.items():
        print(f"{name:44} {len(values):7}", *(f"{get_percentile(values, fraction):6}" for fraction in (0.1, 0.5, 0.9, 0.99)))


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--first-epoch", type=int, default=1)
    parser.add_argument("--min-bytes", type=int, default=0, help="ignore smaller blocks")
    parser.add_argument("paths", nargs="+")
    arguments = parser.parse_args()
    views, classes = read_logs(arguments.paths)
    timeline, hops, causes, previous_start = collections.defaultdict(list), collections.defaultdict(list), {}, None
    for position, validators in sorted(views.items()):
        if position[0] < arguments.first_epoch:
            continue
        if counts := collections.Counter(steps["cause"] for steps in validators.values() if "cause" in steps):
            causes[position] = dict(counts)
        leader = next((steps for steps in validators.values() if "build" in steps and "proposed" in steps), None)
        if leader is None or leader["bytes"] < arguments.min_bytes:
            continue
        start = leader["build"]
        if previous_start:
            timeline["interval between blocks"].append(start - previous_start)
        previous_start = start
        timeline["headers"].append(leader["headers"])
        timeline["bytes"].append(leader["bytes"])
        for step in ("built", "proposed"):
            timeline[f"leader: {step}"].append(leader[step] - start)
        members = [steps for steps in validators.values() if "entered" in steps or "received" in steps]
        followers = [steps for steps in validators.values() if "entered" not in steps and "received" not in steps]
        selections = [(f"member at 2/3: {step}", members, step, 2 / 3) for step in MEMBER_STEPS]
        selections += [(f"first collector: {step}", members, step, 0) for step in ("first_vote", "last_vote", "certified", "final_certified")]
        selections += [(f"median follower: {step}", followers, step, 0.5) for step in ("proof", "final")]
        for name, group, step, fraction in selections:
            if times := sorted(steps[step] - start for steps in group if step in steps):
                timeline[name].append(times[min(int(fraction * len(group)), len(times) - 1)])
        for validator, steps in validators.items():
            for first, last in LOCAL_HOPS:
                if first in steps and last in steps:
                    hops[f"{first} to {last}, {classes.get(validator, 'all')}"].append(steps[last] - steps[first])
    print_rows("Over views, ms after the build began", timeline)
    print_rows("Within one validator, ms", dict(sorted(hops.items())))
    print("\nTimeouts by epoch and view:", *(f"{position} {counts}" for position, counts in causes.items()), sep="\n")


if __name__ == "__main__":
    main()
