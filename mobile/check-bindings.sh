#!/usr/bin/env bash
# Generates this package's Java and Objective-C bindings, and fails if gobind had to leave anything out.
# It needs no Android or iOS tools. Give it a folder to keep the bindings.
set -euo pipefail

gobind=golang.org/x/mobile/cmd/gobind@v0.0.0-20261011034528-197770444867
root=$(cd "$(dirname "$0")/.." && pwd)
work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT
mkdir -p "${1:-$work/out}"
out=$(cd "${1:-$work/out}" && pwd)

# gobind must be a dependency of the module that runs it. A module made for the purpose keeps it out of Strandline's.
module=github.com/strandline/strandline
cd "$work"
cp "$root/go.mod" "$root/go.sum" .
go mod edit -module bindings -require "$module@v0.0.0" -replace "$module=$root"
go get -tool "$gobind"
go tool gobind -lang=go,java,objc -javapkg=org.strandline -outdir="$out" "$module/mobile"

if grep -rh 'skipped .* with unsupported' "$out"; then
	echo "gobind can't bind the declarations above" >&2
	exit 1
fi
test -s "$out/java/org/strandline/mobile/Node.java"
test -s "$out/src/gobind/Mobile.objc.h"
echo "bindings generated for $(find "$out/java/org" -name '*.java' | wc -l) Java types, and for Objective-C"
