#!/usr/bin/env bash
# Runs the mobile package's tests as built for android/arm64. It needs Debian's qemu-user and libc6-arm64-cross.
set -euo pipefail
cd "$(dirname "$0")/.."

# The program names Android's loader. Without cgo it loads no library, so Debian's will do.
system=$(mktemp -d)
trap 'rm -r "$system"' EXIT
install -D /usr/aarch64-linux-gnu/lib/ld-linux-aarch64.so.1 "$system/system/bin/linker64"

# Only the tests get a temporary folder. An app can't write to the one that Go picks on Android.
GOTMPDIR=$system TMPDIR='' CGO_ENABLED=0 GOOS=android GOARCH=arm64 go test -count 1 -exec "qemu-aarch64 -L $system" .
