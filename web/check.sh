#!/usr/bin/env bash
# Checks the package and the example wallet. It needs Go, Node.js 20 or later with npm, OpenSSL and Chromium, on Linux.
# The tests run in a project outside the checkout, against what `npm pack` makes.
# Usage: web/check.sh [TEST]...    as in: KILLS=1000 TIMEOUT_MS=3600000 web/check.sh kills
set -euo pipefail
cd "$(dirname "$0")"

outside=$(mktemp -d)
trap 'rm -rf "$outside"' EXIT

npm ci --no-audit --no-fund
npm pack --pack-destination "$outside"
npx tsc -p ../examples/tallyfield/web
(cd .. && web/node_modules/.bin/eslint --config web/eslint.config.js web/src web/test examples/tallyfield/web)
go build -o "$outside/bin/" ../cmd/strandline ../examples/tallyfield

# The packed file is all that a project needs.
mkdir -p "$outside/empty/bin"
ln -sf "$(command -v node)" "$(command -v npm)" "$outside/empty/bin"
(cd "$outside/empty" && echo '{}' > package.json && PATH=$PWD/bin npm install --offline --no-audit --no-fund ../strandline-*.tgz &&
	node --input-type=module -e "import { open } from 'strandline'" && test -s node_modules/strandline/dist/strandline.wasm)

# Earlier releases' packages, whose pages upgrade.test.ts visits first.
export WEB_RELEASES="b063cec2 a54737ec"
for release in $WEB_RELEASES; do
	mkdir "$outside/$release"
	git -C .. archive "$release" | tar -x -C "$outside/$release"
	cp -a node_modules "$outside/$release/web"
	ln -s .. "$outside/$release/web/node_modules/strandline"
	(cd "$outside/$release/web" && GOFLAGS=-trimpath npm run build)
done
(cd "$outside/a54737ec" && go run -trimpath ./examples/tallyfield -out site) # for migrating.test.ts

export CHECKOUT=$PWD/.. PATH=$outside/bin:$PATH
cp -a test/. package.json package-lock.json node_modules "$outside"
cd "$outside"
npm pkg set name=outside
npm pkg delete exports peerDependencies scripts
npm install --no-audit --no-fund --prefer-offline ./strandline-*.tgz
npx tsc
npx vite build --logLevel warn
for release in $WEB_RELEASES; do
	npx vite build "$release/web/test" --logLevel warn --emptyOutDir --base "/$release/" --outDir "$outside/dist/$release"
done

tests=()
for name in "$@"; do tests+=("out/$name.test.js"); done
[[ $# -gt 0 ]] || tests=(out/*.test.js)
node --enable-source-maps --test --test-concurrency 6 --test-timeout "${TIMEOUT_MS:-600000}" --test-reporter spec "${tests[@]}"
