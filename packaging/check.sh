#!/usr/bin/env bash
# Installs the program outside the checkout in both ways that users do, and runs the demo from each.
set -euo pipefail
cd "$(dirname "$0")/.."
checkout=$PWD
module=$(go list -m)
scratch=$(mktemp -d)
trap 'chmod -R u+w "$scratch"; rm -rf "$scratch"' EXIT

from_archive() {
	DIST=$scratch/dist packaging/release.sh "$(go env GOOS)/$(go env GOARCH)"
	(cd "$scratch/dist" && sha256sum -c SHA256SUMS)
	mkdir "$scratch/archive"
	tar -xzf "$scratch"/dist/*.tar.gz -C "$scratch/archive" --strip-components=1
}

# from_git has git answer for the module's public address with a copy of this checkout's HEAD.
from_git() {
	git init -q --bare -b main "$scratch/origin.git"
	git -C "$scratch/origin.git" fetch -q --update-shallow "$checkout" HEAD:main
	go mod download
	local downloaded proxies
	downloaded=$(go env GOMODCACHE)/cache/download proxies=$(go env GOPROXY)
	# A module cache of its own keeps this copy from ever being taken for the published module.
	(cd "$scratch" && GIT_CONFIG_COUNT=1 GIT_CONFIG_KEY_0="url.file://$scratch/origin.git.insteadOf" GIT_CONFIG_VALUE_0="https://$module" \
		GOPRIVATE=$module GOPROXY="file://$downloaded,$proxies" GOMODCACHE=$scratch/modules GOBIN=$scratch/git \
		go install -trimpath "$module/cmd/strandline@main")
}

for way in archive git; do
	"from_$way"
	(cd "$scratch/$way" && ./strandline --version && timeout 60 ./strandline demo | tail -n 2)
done

# The Debian package is installed over a throwaway layer, so that the machine keeps nothing of it. That takes root.
from_package() {
	local dir
	mount -t tmpfs none /run # so that its scripts find no systemd to talk to
	mount -t tmpfs none "$1/layers"
	for dir in etc usr var; do
		mkdir "$1/layers/$dir"{,.work}
		mount -t overlay none -o "lowerdir=/$dir,upperdir=$1/layers/$dir,workdir=$1/layers/$dir.work" "/$dir"
	done
	dpkg -i "$1"/dist/*.deb
	dpkg -i "$1"/dist/*.deb # as an upgrade
	systemd-analyze verify /lib/systemd/system/strandline-{node,relay,backup}.service /lib/systemd/system/strandline-backup.timer
	runuser -u strandline -- /usr/bin/strandline --version
	dpkg --purge strandline
	[[ ! -e /usr/bin/strandline ]]
}
export -f from_package
mkdir "$scratch/layers"
unshare --mount bash -ec 'from_package "$1"' - "$scratch"
