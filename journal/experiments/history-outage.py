#!/usr/bin/env python3
"""Compares three gateways after an outage. Usage: history-outage.py BINARY_DIRECTORY WORK_DIRECTORY OUTAGE_SECONDS"""
import json, os, signal, subprocess, sys, time, urllib.request

binary_directory, work_directory, outage_seconds = os.path.abspath(sys.argv[1]), sys.argv[2], int(sys.argv[3])
ACCOUNT_COUNT, LYING, KILLED = 200, [3, 13, 23, 33], [6, 16, 26, 36]
os.makedirs(work_directory)
os.chdir(work_directory)
processes, urls = [], {}


def run_command(*arguments):
    return subprocess.run([f"{binary_directory}/salvora", *arguments], check=True, stdout=subprocess.PIPE, text=True).stdout


def start_process(name, program, *arguments):
    processes.append(subprocess.Popen([f"{binary_directory}/{program}", *arguments], stdout=open(f"{name}.log", "w"), stderr=subprocess.STDOUT))
    return processes[-1]


def start_gateway(name):
    process = start_process(name, "salvora", "gateway", "--dir", "c", "--data", name, "--listen", "127.0.0.1:0")
    while "url=" not in (log := open(f"{name}.log").read()):
        time.sleep(0.1)
    urls[name] = log.split("url=")[1].split()[0]
    return process


def kill_validator(index):
    os.kill(status["validators"][index]["pid"], signal.SIGKILL)


def is_ready(name):
    try:
        return urllib.request.urlopen(urls[name] + "/ready").status == 200
    except OSError:
        return False


def read_history(name, address):
    """Returns the verified entries, and their sum with the opening balance."""
    entries, total, cursor = [], 0, "now"
    while cursor:
        page = json.loads(run_command("history", "--dir", "c", "--gateway", urls[name], "--cursor", cursor, "--limit", "1000", "--json", address))
        for entry in page["events"] + page["payouts"]:
            entries.append(json.dumps(entry))
            total += int(entry["received"]) - sum(int(entry.get(key, 0)) for key in ("sent", "fee", "account_price"))
        cursor, total = page["cursor"], total + int(page.get("opening_balance", 0))
    return sorted(entries), total


try:
    run_command("cluster", "up", "--dir", "c", "--validators", "40", "--committees", "2", "--accounts", str(ACCOUNT_COUNT), "--fee", "1")
    status = json.loads(run_command("cluster", "status", "--dir", "c", "--json"))
    for index in LYING:
        kill_validator(index)
        start_process(f"liar-{index}", "salvora-lab", "validator", "--config", f"c/validators/{index}/config.toml", "--behaviors", "lie-to-peers")
    start_gateway("steady")
    interrupted = start_gateway("interrupted")
    load = start_process("load", "salvora", "bench", "--dir", "c", "--workload", "uniform", "--rate", "100", "--duration", f"{outage_seconds + 120}s")
    time.sleep(30)
    interrupted.kill()
    time.sleep(outage_seconds)
    for index in KILLED:
        kill_validator(index)
    start_time, waiting = time.time(), {"interrupted", "empty"}
    for name in waiting:
        start_gateway(name)
    while waiting:
        for name in list(filter(is_ready, waiting)):
            waiting.remove(name)
            print(f"{name}: ready after {time.time() - start_time:.0f} s", flush=True)
        time.sleep(0.5)
    print("load exit code", load.wait(), "epoch", json.loads(run_command("checkpoint", "--dir", "c"))["epoch"], flush=True)
    entry_count = 0
    for index in range(0, ACCOUNT_COUNT, 10):
        run_command("key", "development", "--index", str(index), "--out", f"{index}.key")
        address = json.loads(run_command("key", "show", f"{index}.key", "--json"))["address"]
        entries, total = expected = read_history("steady", address)
        assert read_history("interrupted", address) == read_history("empty", address) == expected, address
        assert total == int(json.loads(run_command("balance", "--dir", "c", "--json", address))["balance"]), address
        entry_count += len(entries)
    print(f"{entry_count} entries are equal at all gateways, and sum to the balances")
finally:
    for process in processes:
        process.kill()
    run_command("cluster", "down", "--dir", "c")
