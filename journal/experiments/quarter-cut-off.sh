#!/bin/bash
# Runs one simulated case of quarter-cut-off.md with a salvora-lab that has the patch which that page names for the case.
# Usage: quarter-cut-off.sh CASE OPTIONS SEED, where OPTIONS is "base" or a comma-separated list of trial names.
# It prints a "window" line for each 10 s of send time, with p50/p99 in seconds; a transfer that has not settled counts as 99 s.
# The patched program caches the accounts' addresses in addresses.bin.
one_committee="--validators 10 --committees 1 --root-size 10 --accounts 20000 --warm-up 35s"
hot_committee="--validators 75 --committees 3 --root-size 48 --rate 4200"
hot_setup=hot_rate=3000,cold_weight=10,hot_fast=10
cpu_factor=2.4
case $1 in
hot) setup=$hot_setup flags="$hot_committee --accounts 2250000 --warm-up 80s --duration 120s --drain-timeout 5s --fault silence:25%@10s+60s" ;;
ordinary) setup=$hot_setup flags="$hot_committee --accounts 150000 --warm-up 75s --duration 80s --drain-timeout 20s" ;;
random) setup=hot_rate=3000,cold_weight=20,root_weight=5
	flags="--validators 200 --committees 8 --root-size 132 --accounts 1600000 --rate 11200 --warm-up 65s --duration 140s --fault silence:25%@10s+70s" ;;
full) setup=cold_weight=10
	flags="--validators 1000 --committees 40 --accounts 200000 --rate 60000 --warm-up 75s --duration 50s --drain-timeout 5s --fault silence:25%@10s+30s" ;;
root) setup=cold_weight=10,root_weight=5
	flags="--validators 100 --committees 4 --root-size 100 --accounts 20000 --rate 5600 --warm-up 70s --duration 60s --drain-timeout 5s --fault silence:29%@10s+30s" ;;
slow) setup=hot_rate=3000,root_weight=5,cores=0.5,slow_cores=0.15 flags="$one_committee --rate 1400 --duration 80s" ;;
overload) setup=root_weight=5,cores=0.12,overload_rate=5400 cpu_factor=2 flags="$one_committee --rate 900 --duration 60s --round-trip 20ms --drain-timeout 30s" ;;
*) echo "case is '$1', expected hot, ordinary, random, full, root, slow or overload" >&2; exit 2 ;;
esac
TRIAL=$setup,$2 salvora-lab simulate-scale --hardware mixed --workload uniform --cpu-factor $cpu_factor --seed "$3" $flags
