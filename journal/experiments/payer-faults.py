#!/usr/bin/env python3
"""Runs concurrent, killed and repeated pay commands with disk errors and linked paths, and compares them with the ledger.

Usage: payer-faults.py SALVORA SEED. It needs strace, starts its own cluster, and exits with 1 after a violation.
"""
import collections, concurrent.futures, csv, glob, os, random, re, shutil, signal, subprocess, sys, tempfile, time

SALVORA, SEED = os.path.abspath(sys.argv[1]), sys.argv[2]
PAYER_COUNT, PAYEES_PER_PAYOUT, ROWS_PER_PAYEE = 3, 30, 9
DISK_ERRORS = ["fsync:error=EIO", "renameat:error=ENOSPC", "ftruncate:error=EIO", "unlinkat:error=EIO", "flock:error=ENOLCK",
               "mkdirat:error=ENOSPC", "getdents64:error=EIO", "openat:error=EIO", "newfstatat:error=EIO"]
results, violations = [], []


def run_salvora(*arguments):
    return subprocess.run([SALVORA, *arguments], capture_output=True, text=True, check=True).stdout.strip()


def get_balance(address):
    return int(run_salvora("balance", "--dir", "net", address))


def check(condition, description):
    if not condition:
        violations.append(description)
        print("VIOLATION", description, flush=True)


def run_pay(generator, arguments, has_faults=True):
    """Returns the exit code and the output of one command."""
    fault = generator.choice(["none", "kill", "kill", "terminate", "disk", "disk", "disk", "full"]) if has_faults else "none"
    prefix = ["prlimit", f"--fsize={generator.choice([0, 100, 400, 5000])}"] if fault == "full" else []
    if fault == "disk":
        error = generator.choice(DISK_ERRORS)
        first_call = generator.randint(6, 30) if error.startswith(("openat", "newfstatat")) else generator.randint(1, 4)
        prefix = ["strace", "-f", "-qq", "-o", "/dev/null", "-e", "trace=" + error.split(":")[0],
                  "-e", f"inject={error}:when={first_call}{generator.choice(['', '+'])}"]
    process = subprocess.Popen([*prefix, SALVORA, "pay", "--genesis", "net/genesis.json", *arguments],
                               stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    if fault in ("kill", "terminate"):
        time.sleep(generator.random() ** 2 * 0.5)
        process.send_signal(signal.SIGKILL if fault == "kill" else signal.SIGTERM)
    output = process.communicate()[0]
    results.append(("payout" if "--file" in arguments else "payment", fault, process.returncode))
    check("panic" not in output, output)
    return process.returncode, output


def run_concurrently(generator, argument_lists):
    with concurrent.futures.ThreadPoolExecutor(len(argument_lists)) as pool:
        return list(pool.map(run_pay, [random.Random(generator.random()) for _ in argument_lists], argument_lists))


def choose_key(generator, payer):
    return ["--key", generator.choice([f"key{payer}", f"copies/key{payer}", f"current/../../key{payer}"])]


def choose_record(generator, name):
    return ["--record", generator.choice([f"releases/{name}", f"current/../{name}", f"links/{name}", os.path.abspath(f"releases/{name}")])]


def test_named_record(generator, name, payer):
    payee = run_salvora("key", "generate", "--out", f"payees/{name}")
    order, path, saved = ["--to", payee, "--amount", "7"], f"releases/{name}", b""
    for _ in range(3):
        commands = [order + choose_key(generator, payer) + choose_record(generator, name) for _ in range(generator.randint(1, 4))]
        exits = run_concurrently(generator, commands)
        balance = get_balance(payee)
        for code, output in exits:
            check(code != 1 or not saved and (len(exits) > 1 or balance == 0), f"{name}: exit code 1 with a recorded payment: {output}")
            check("Status: settled" not in output or balance == 7, f"{name}: settled, but the balance is {balance}")
        saved = open(path, "rb").read() if os.path.exists(path) else b""
    arguments = order + choose_key(generator, payer) + choose_record(generator, name)
    code, output = run_pay(generator, arguments, False)
    check(code == 0, f"{name}: a command without a fault failed: {output}")
    generator.choice([os.remove, lambda path: os.truncate(path, 0)])(path)
    code, output = run_pay(generator, arguments)
    check(code != 0, f"{name}: exit code 0 with a lost record: {output}")
    return {payee: 7}


def test_default_record(generator, name, payer):
    """Repeats the command, as a user would, until it prints a final status."""
    payee, record = run_salvora("key", "generate", "--out", f"payees/{name}"), []
    for attempt in range(12):
        _, output = run_pay(generator, ["--to", payee, "--amount", "7", *choose_key(generator, payer), *record], attempt < 10)
        if re.search("Status: (settled|committed)", output):
            break
        if match := re.search('pass --record "([^"]+)"', output):
            record = ["--record", match[1]]
    return {payee: 7}


def test_payout(generator, name, payer):
    """Each row is one bit of its payee's balance."""
    payees = [run_salvora("key", "generate", "--out", f"payees/{name}-{index}") for index in range(PAYEES_PER_PAYOUT)]
    with open(f"{name}.csv", "w") as file:
        file.write("to,amount\n" + "".join(f"{payee},{1 << bit}\n" for payee in payees for bit in range(ROWS_PER_PAYEE)))
    for command_count in (3, 1, 3, 1):
        outcomes = ["--outcomes", f"{name}.outcomes"] if command_count == 1 else []
        records = [generator.choice([choose_record(generator, name)] * 2 + [["--record", f"copies/{name}"]]) for _ in range(command_count)]
        exits = run_concurrently(generator, [["--file", f"{name}.csv", *choose_key(generator, payer), *record, *outcomes] for record in records])
        time.sleep(2)  # Credits settle.
        balances = {payee: get_balance(payee) for payee in payees}
        check(all(code != 0 for code, _ in exits) or set(balances.values()) == {2 ** ROWS_PER_PAYEE - 1}, f"{name}: exit code 0 with {balances}")
        if outcomes and os.path.exists(outcomes[1]):
            for row in csv.DictReader(line for line in open(outcomes[1]) if line.endswith("\n")):
                check(row["status"] in ("unknown", "paid" if balances[row["to"]] & int(row["amount"]) else "unpaid"), f"{name}: {row}: {exits}")
            os.remove(outcomes[1])
    record = f"copies/{name}" if glob.glob(f"copies/{name}/*/*.payouts") else f"links/{name}"
    code, output = run_pay(generator, ["--file", f"{name}.csv", *choose_key(generator, payer), "--record", record], False)
    check(code == 0, f"{name}: a command without a fault failed: {output}")
    return dict.fromkeys(payees, 2 ** ROWS_PER_PAYEE - 1)


def run_order(index):
    name = f"order-{index}"
    os.symlink(f"../releases/{name}", f"links/{name}")
    test = [test_named_record, test_default_record, test_named_record, test_default_record, test_payout][index % 5]
    return test(random.Random(f"{SEED}-{index}"), name, index % PAYER_COUNT)


with tempfile.TemporaryDirectory() as work_directory:
    os.chdir(work_directory)
    os.environ.update(XDG_CONFIG_HOME=work_directory + "/config", XDG_CACHE_HOME=work_directory + "/cache", TMPDIR=work_directory)
    for directory in ("releases/v1", "links", "copies", "payees"):
        os.makedirs(directory)
    os.symlink("releases/v1", "current")
    run_salvora("cluster", "up", "--dir", "net", "--validators", "4", "--committees", "1", "--accounts", "10")
    try:
        for payer_index in range(PAYER_COUNT):
            run_salvora("key", "development", "--index", str(payer_index), "--out", f"key{payer_index}")
            shutil.copy(f"key{payer_index}", "copies")
        with concurrent.futures.ThreadPoolExecutor(8) as order_pool:
            expected_balances = collections.ChainMap(*order_pool.map(run_order, range(200)))
        time.sleep(35)  # Every transfer has executed or expired.
        for address, expected in expected_balances.items():
            check((actual := get_balance(address)) == expected, f"{address} has {actual}, expected {expected}")
    finally:
        run_salvora("cluster", "down", "--dir", "net")
for column, label in enumerate(("kind", "fault", "exit code")):
    print(f"by {label}:", dict(collections.Counter(result[column] for result in results)))
print(f"{len(results)} commands, {len(violations)} violations")
sys.exit(bool(violations))
