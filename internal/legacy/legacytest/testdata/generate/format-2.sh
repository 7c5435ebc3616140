#!/bin/bash
# Usage: format-2.sh PROGRAM_DIRECTORY load|move|membership|continued OUTPUT_DIRECTORY
# Writes one fixture of format 2. PROGRAM_DIRECTORY holds salvora, salvora-lab and generate, built at commit b671b9f.
set -eu
salvora=$1/salvora testdata=$(realpath "$(dirname "$0")/..") directory=$3/format-2-$2
export XDG_CONFIG_HOME=$directory/config
pay() { $salvora pay --dir cluster --key payer.json --to "$@"; }
kill_validators() { kill -KILL $(cat cluster/validators/*/pid) $(jobs -p) || true; }

case $2 in
load) "$1/generate" "$salvora" load "$directory" --account-price 50 ;;
move) "$1/generate" "$salvora" move "$directory" ;;
continued)
	mkdir "$directory" && cd "$directory"
	tar --zstd -xf "$testdata/load.tar.zst" ./cluster ./payer.json ./proof.json
	$salvora migrate --dir cluster
	rm -r cluster/predecessor*
	$salvora cluster up --dir cluster
	pay "$($salvora key generate --out payee.json)" --amount 9
	kill_validators
	;;
membership) # A validator joins, validator 1 exits, validator 2 is banned, and no join claims the last deposit.
	mkdir "$directory" && cd "$directory"
	$salvora cluster up --dir cluster --validators 12 --committees 2 --accounts 20 --epoch 4s --fee 100 --bond 1000 --root-size 7
	$salvora key development --index 0 --out payer.json
	$salvora validator init --out joiner --genesis cluster/genesis.json
	pay "$($salvora key show joiner/validator.json | grep -o 'sal1[0-9a-z]*' | head -1)" --amount 1500
	$salvora validator join --config joiner/config.toml --timeout 20s || true
	$salvora validator --config joiner/config.toml 2>/dev/null &
	$salvora validator exit --config cluster/validators/1/config.toml --timeout 20s || true
	kill "$(cat cluster/validators/2/pid)" && sleep 2
	"$1/salvora-lab" validator --config cluster/validators/2/config.toml --behaviors forge-signatures,equivocate-shard,equivocate-root 2>/dev/null &
	sleep 70
	pay sal12dskcan0wfsjqanpd35kgct5daezqcn0dejzcgrxdaex6ct5yqcsnxp9cp --amount 1000
	kill_validators
	;;
esac
cd "$directory" && sleep 1
$salvora ledger export --genesis cluster/genesis.json --out expected.ledger --root-height 1 cluster/validators/*/data
tar --sort=name --owner=0 --group=0 --exclude={log,pid,LOCK,'*.lock',config} -c . | zstd -19 --long=23 >"$directory.tar.zst"
