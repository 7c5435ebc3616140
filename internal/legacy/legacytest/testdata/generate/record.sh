#!/bin/bash
# Usage: record.sh PROGRAM_DIRECTORY load|move|membership|continued|rules|carried|changes OUTPUT_DIRECTORY 2|3|4
# Writes one fixture of that format. PROGRAM_DIRECTORY holds salvora, salvora-lab, generate and rules, built at commit b671b9f
# for format 2, at eb550a5 for format 3 and at d197c9fd for format 4.
set -eu
salvora=$1/salvora testdata=$(realpath "$(dirname "$0")/..") format=$4 directory=$3/format-$4-$2
export XDG_CONFIG_HOME=$directory/config TMPDIR=$directory/tmp
pay() { $salvora pay --dir cluster --key payer.json --to "$@"; }
kill_validators() { kill -KILL $(cat cluster/validators/*/pid) $(jobs -p) || true; }
# interrupt_pay PATTERN FLAG... kills a payment soon after it has created a file that matches PATTERN.
interrupt_pay() {
	$salvora pay --dir cluster --key payer.json "${@:2}" &
	until compgen -G "$1" >/dev/null; do sleep 0.01; done
	sleep 0.1 && kill -KILL $!
}

case $2 in
load) "$1/generate" "$salvora" load "$directory" --account-price 50 ;;
move) "$1/generate" "$salvora" move "$directory" ;;
rules)
	mkdir "$directory" && cd "$directory"
	$salvora cluster up --dir cluster --validators 6 --committees 2 --accounts 200 --epoch 60s --root-size 4 --fee 1 --account-price 50
	"$1/rules" >outcomes.json
	until compgen -G 'cluster/validators/*/data/shards/0/*[1-9]*.snapshot' >/dev/null; do sleep 1; done # It holds the deferrals.
	kill_validators
	;;
carried) # Its genesis has a ban and an exit request.
	mkdir "$directory" && cd "$directory"
	tar --zstd -xf "$testdata/first-epoch.tar.zst" ./cluster
	$salvora migrate --dir cluster
	rm -r cluster/predecessor*
	$salvora cluster up --dir cluster
	kill_validators
	;;
continued)
	mkdir "$directory" && cd "$directory"
	tar --zstd -xf "$testdata/$([ "$format" = 2 ] || echo format-2-)load.tar.zst" ./cluster ./payer.json ./proof.json
	$salvora migrate --dir cluster
	rm -r cluster/predecessor*
	$salvora cluster up --dir cluster
	payee=$($salvora key generate --out payee.json)
	pay "$payee" --amount 59
	if [ "$format" = 3 ]; then # These have the default records.
		seq -f "$payee,10,row-%g" 150 | sed '1i to,amount,reference' >interrupted.csv
		interrupt_pay 'payer.json.payments/*.pending' --to "$payee" --amount 5
		interrupt_pay 'payer.json.payouts/*/*.payouts' --file interrupted.csv
	fi
	kill_validators
	;;
membership) # A validator joins, validator 1 exits, validator 2 is banned, and no join claims the last deposit.
	mkdir "$directory" && cd "$directory"
	$salvora cluster up --dir cluster --validators 12 --committees 2 --accounts 20 --epoch 4s --fee 100 --bond 1000 --root-size 7
	$salvora key development --index 0 --out payer.json
	$salvora validator init --out joiner --genesis cluster/genesis.json
	pay "$($salvora key show joiner/validator.json | grep -o 'sal1[0-9a-z]*' | head -1)" --amount 1500 --record pruned-payment.json
	$salvora validator join --config joiner/config.toml --timeout 20s || true
	$salvora validator --config joiner/config.toml 2>/dev/null &
	$salvora validator exit --config cluster/validators/1/config.toml --timeout 20s || true
	kill "$(cat cluster/validators/2/pid)" && sleep 2
	"$1/salvora-lab" validator --config cluster/validators/2/config.toml --behaviors forge-signatures,equivocate-shard,equivocate-root 2>/dev/null &
	sleep $((format == 2 ? 70 : 150))
	pay sal12dskcan0wfsjqanpd35kgct5daezqcn0dejzcgrxdaex6ct5yqcsnxp9cp --amount 1000
	kill_validators
	;;
changes) # Validator 0 replaces its keys, a validator joins, three exit, shard 1 retires, and a hold stays open.
	mkdir "$directory" && cd "$directory"
	has_status() { $salvora status --dir cluster --json | jq -e "$1" >/dev/null; }
	$salvora cluster up --dir cluster --validators 7 --committees 2 --committee-size 3 --max-committees 3 --accounts 200 --epoch 4s \
		--fee 1 --account-price 50 --bond 1000
	$salvora gateway --dir cluster --listen 127.0.0.1:0 2>/dev/null &
	$salvora key development --index 0 --out payer.json
	payee=$($salvora key generate --out payee.json)
	pay "$payee" --amount 70 --reference invoice-1 --idempotency-key invoice-1 --proof proof.json
	$salvora hold open --dir cluster --key payer.json --to "$payee" --amount 500 --duration 8000h --json >hold.json
	$salvora hold capture "$(jq -r .hold hold.json)" --dir cluster --key payee.json --amount 100
	config=cluster/validators/0/config.toml
	identities=$($salvora validator next-keys --config $config | grep -o -- '--identity [^ ]* --new-identity [^ ]*')
	$salvora validator replace-keys --config $config --approval "$($salvora validator approve --genesis cluster/genesis.json \
		--key cluster/validators/0/keys/validator.json $identities 2>/dev/null | tail -1)"
	$salvora cluster add --dir cluster --validators 1
	for index in 4 5 6; do $salvora validator exit --config cluster/validators/$index/config.toml; done
	until has_status '.seats.committee_count == 1'; do $salvora bench --dir cluster --rate 5 --duration 4s >/dev/null; done
	$salvora bench --dir cluster --rate 20 --duration 20s >/dev/null &
	sleep 8 && kill_validators
	;;
esac
cd "$directory" && sleep 1
$salvora ledger export --genesis cluster/genesis.json --out expected.ledger --root-height 1 cluster/validators/*/data
tar --sort=name --owner=0 --group=0 --exclude={log,pid,LOCK,'*.lock'} -c . | zstd -19 --long=23 >"$directory.tar.zst"
