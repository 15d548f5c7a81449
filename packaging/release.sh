#!/usr/bin/env bash
# Builds release archives, and their checksums, in dist/ (or $DIST).
# Usage: packaging/release.sh [OS/ARCH]...
set -euo pipefail
cd "$(dirname "$0")/.."

dist=$(mkdir -p "${DIST:-dist}" && cd "${DIST:-dist}" && pwd)
version=$(git describe --tags --match 'v*' --always --dirty)
targets=("$@")
[[ $# -gt 0 ]] || targets=(linux/amd64 linux/arm64 linux/arm darwin/amd64 darwin/arm64 windows/amd64)

stage=$(mktemp -d)
trap 'rm -rf "$stage"' EXIT

for target in "${targets[@]}"; do
	os=${target%/*} arch=${target#*/}
	name=strandline-$version-$os-$arch
	mkdir "$stage/$name"
	CGO_ENABLED=0 GOOS=$os GOARCH=$arch go build -trimpath -o "$stage/$name/" \
		-ldflags "-s -w -X github.com/strandline/strandline/internal/interfaces/cli.release=$version" ./cmd/strandline
	git archive HEAD -- $(git ls-files 'README*' 'CHANGELOG*' 'LICENSE*' docs) | tar -xC "$stage/$name"
	if [[ $os == linux ]]; then
		mkdir "$stage/$name/systemd"
		cp packaging/*.service "$stage/$name/systemd/"
	fi
	tar -czf "$dist/$name.tar.gz" -C "$stage" "$name"
	echo "$dist/$name.tar.gz"
done

cd "$dist"
sha256sum strandline-"$version"-*.tar.gz >SHA256SUMS
