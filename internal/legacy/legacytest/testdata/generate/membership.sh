#!/bin/bash
# Usage: membership.sh SALVORA_EXECUTABLE DIRECTORY EPOCH_DURATION
# Writes the fixture "membership" with epochs of 4s, and "first-epoch" with 1h.
set -eu
salvora=$1
mkdir "$2" && cd "$2"
$salvora cluster up --dir cluster --validators 10 --committees 2 --accounts 20 --epoch "$3" --fee 100 --bond 1000
trap 'kill -KILL $(cat cluster/validators/*/pid) $(jobs -p)' EXIT
$salvora key development --index 0 --out payer.json
pay() { $salvora pay --dir cluster --key payer.json --to "$@"; }

# A validator joins, validator 1 exits, and a second process with the keys of validator 2 gets it banned.
$salvora validator init --out joiner --genesis cluster/genesis.json
pay "$($salvora key show joiner/validator.json | grep -o 'sal1[0-9a-z]*' | head -1)" --amount 1500 --record pruned-payment.json
$salvora validator join --config joiner/config.toml --timeout 20s || true
$salvora validator --config joiner/config.toml 2>/dev/null &
$salvora validator exit --config cluster/validators/1/config.toml --timeout 20s || true
printf '%s\n' 'genesis_file = "cluster/genesis.json"' 'key_file = "cluster/validators/2/keys/validator.json"' \
	'data_directory = "duplicate"' 'peer_listen_address = "127.0.0.1:0"' >duplicate.toml
timeout 80 "$salvora" validator --config duplicate.toml 2>/dev/null || true
sleep 100 # The first payment's outcome is pruned.

# A deposit that no join claims.
pay sal12dskcan0wfsjqanpd35kgct5daezqcn0dejzcgrxdaex6ct5yqcsnxp9cp --amount 1000
