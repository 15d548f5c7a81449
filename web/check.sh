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

# The last release's package, whose page upgrade.test.ts visits first.
mkdir "$outside/released"
git -C .. archive b063cec2 | tar -x -C "$outside/released"
cp -a node_modules "$outside/released/web"
ln -s .. "$outside/released/web/node_modules/strandline"
(cd "$outside/released/web" && GOFLAGS=-trimpath npm run build)

export CHECKOUT=$PWD/.. PATH=$outside/bin:$PATH
cp -a test/. package.json package-lock.json node_modules "$outside"
cd "$outside"
npm pkg set name=outside
npm pkg delete exports peerDependencies scripts
npm install --no-audit --no-fund --prefer-offline ./strandline-*.tgz
npx tsc
npx vite build --logLevel warn
npx vite build released/web/test --logLevel warn --emptyOutDir --base /released/ --outDir "$outside/dist/released"

tests=()
for name in "$@"; do tests+=("out/$name.test.js"); done
[[ $# -gt 0 ]] || tests=(out/*.test.js)
node --enable-source-maps --test --test-concurrency 6 --test-timeout "${TIMEOUT_MS:-600000}" --test-reporter spec "${tests[@]}"
