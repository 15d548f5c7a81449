#!/usr/bin/env bash
# Builds release archives, Debian packages and their checksums, in dist/ (or $DIST). The packages need dpkg-deb.
# Usage: packaging/release.sh [OS/ARCH]...
set -euo pipefail
cd "$(dirname "$0")/.."

dist=$(mkdir -p "${DIST:-dist}" && cd "${DIST:-dist}" && pwd)
version=$(git describe --tags --match 'v*' --always --dirty)
targets=("$@")
[[ $# -gt 0 ]] || targets=(linux/amd64 linux/arm64 linux/arm darwin/amd64 darwin/arm64 windows/amd64)

stage=$(mktemp -d)
trap 'rm -rf "$stage"' EXIT

# debian_package DIR ARCH packs what an archive holds.
debian_package() {
	local root=$1.deb.d architecture=$2 number=${version#v}
	[[ $architecture != arm ]] || architecture=armhf
	[[ $version == v* ]] || number=0~$(git show -s --format=%ct).$version
	install -D -t "$root/usr/bin" "$1/strandline"
	install -D -m 644 -t "$root/lib/systemd/system" "$1"/systemd/*
	sed -i 's|/usr/local/bin/|/usr/bin/|' "$root"/lib/systemd/system/*
	install -D -m 644 -t "$root/usr/share/strandline" "$1"/monitoring/*
	install -D -m 644 -t "$root/usr/share/doc/strandline" "$1"/*.md
	cp -r "$1/docs" "$root/usr/share/doc/strandline/"
	install -D -m 600 -t "$root/etc/strandline" packaging/debian/*.env # a relay's address holds its pass
	install -D -t "$root/DEBIAN" packaging/debian/{postinst,prerm}
	install -m 644 -t "$root/DEBIAN" packaging/debian/{conffiles,control}
	sed -i "s/@VERSION@/$number/; s/@ARCHITECTURE@/$architecture/" "$root/DEBIAN/control"
	dpkg-deb -Zgzip --root-owner-group --build "$root" "$dist/$(basename "$1").deb"
}

for target in "${targets[@]}"; do
	os=${target%/*} arch=${target#*/}
	name=strandline-$version-$os-$arch
	mkdir "$stage/$name"
	CGO_ENABLED=0 GOOS=$os GOARCH=$arch go build -trimpath -o "$stage/$name/" \
		-ldflags "-s -w -X github.com/strandline/strandline/internal/interfaces/cli.release=$version" ./cmd/strandline
	git archive HEAD -- $(git ls-files 'README*' 'CHANGELOG*' 'LICENSE*' docs) | tar -xC "$stage/$name"
	if [[ $os == linux ]]; then
		mkdir "$stage/$name/systemd"
		cp packaging/*.{service,timer} "$stage/$name/systemd/"
		install -D -m 644 -t "$stage/$name/monitoring" packaging/monitoring/{alerts.yml,dashboard.json}
		debian_package "$stage/$name" "$arch"
	fi
	tar -czf "$dist/$name.tar.gz" -C "$stage" "$name"
	echo "$dist/$name.tar.gz"
done

cd "$dist"
sha256sum strandline-"$version"-* >SHA256SUMS
