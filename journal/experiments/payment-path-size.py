"""Print the source lines, numeric constants and timer sites of the payment path at two commits.

Usage, from the repository's root: python3 journal/experiments/payment-path-size.py v0.1.0 HEAD
"""

import io
import re
import subprocess
import sys
import tarfile
from pathlib import PurePosixPath

# Each group lists the directory names of both layouts, so that moved code stays in one row.
PACKAGE_GROUPS = [
    "client retry",
    "api",
    "mempool query ingress shard shardvote proposer broadcast compute voting",
    "ledger receipt",
    "rootchain schedule assignment reputation",
    "simplex rootengine rootnode",
    "statesync",
    "transport",
]
CONSTANT_BLOCK = re.compile(r"^(\t*)const \(\n(.*?)^\1\)", re.M | re.S)
BLOCK_VALUE = re.compile(r"^\t+\w[^=\n]*= (.+)", re.M)
SINGLE_VALUE = re.compile(r"^\t*const \w[^=\n]*= (.+)", re.M)
NON_NUMERIC_VALUE = re.compile(r'["`]|\b(iota|true|false)\b')
TIMER_SITE = re.compile(
    r"\b[lL]oop\.After\(|\.startTimer\(|\bhost\.Repeat\("
    r"|\btime\.(?:After|AfterFunc|NewTimer|NewTicker|Tick|Sleep)\("
)


def count_source(source):
    """Return the counts of lines, numeric constants and timer sites in gofmt-formatted source."""
    code = re.sub(r"(^|[ \t])//.*", "", source, flags=re.M)
    values = SINGLE_VALUE.findall(code)
    for _, block in CONSTANT_BLOCK.findall(code):
        values += BLOCK_VALUE.findall(block)
    return (
        sum(1 for line in code.splitlines() if line.strip()),
        sum(1 for value in values if not NON_NUMERIC_VALUE.search(value)),
        len(TIMER_SITE.findall(code)),
    )


def count_commit(commit):
    """Return the counts of each package group at commit, followed by their total."""
    sources = dict.fromkeys(PACKAGE_GROUPS, "")
    with tarfile.open(fileobj=io.BytesIO(subprocess.check_output(["git", "archive", commit]))) as archive:
        for member in archive:
            path = PurePosixPath(member.name)
            if path.suffix != ".go" or path.stem.endswith("_test") or "lab" in path.parts:
                continue
            for group in PACKAGE_GROUPS:
                if path.parent.name in group.split():
                    sources[group] += archive.extractfile(member).read().decode()
    return [count_source(source) for source in [*sources.values(), "".join(sources.values())]]


if __name__ == "__main__":
    old_commit, new_commit = sys.argv[1:]
    print("| Packages | Lines | Numeric constants | Timer sites |\n|---|---|---|---|")
    for name, old, new in zip([*PACKAGE_GROUPS, "Total"], count_commit(old_commit), count_commit(new_commit)):
        cells = " | ".join(f"{before:,} -> {after:,}" for before, after in zip(old, new))
        print(f"| {name.replace(' ', ', ')} | {cells} |")
