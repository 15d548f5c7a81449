#!/usr/bin/env bash
# Runs unmodified libSQL clients against `strandline dev`. It needs Go, and Node.js 20 or later with npm.
set -euo pipefail
cd "$(dirname "$0")"

work=$(mktemp -d)
dev=
finish() {
	[[ -z $dev ]] || { kill "$dev" && wait "$dev"; } || true
	rm -rf "$work"
}
trap finish EXIT

(cd js && npm ci --no-audit --no-fund)
(cd .. && go build -o "$work/strandline" ./cmd/strandline)

"$work/strandline" dev --dir "$work/net" --relays 1 --devices 2 --relayed >"$work/dev.log" 2>&1 &
dev=$!
export STRANDLINE_NETWORK=$work/net/network.json
until [[ -e $STRANDLINE_NETWORK ]]; do
	if ! kill -0 "$dev" 2>/dev/null; then
		dev=
		cat "$work/dev.log"
		exit 1
	fi
	sleep 0.1
done

(cd js && npm test)
(cd go && go test -count=1 ./...)
