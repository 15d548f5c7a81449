#!/usr/bin/env bash
# Generates the Java and Objective-C bindings, builds gobind's Android JNI code for this machine's JVM, and has
# Phone.java join and pay through it. It needs a JDK, a C compiler and jq, but no Android or iOS tools.
set -euo pipefail

gobind=golang.org/x/mobile/cmd/gobind@v0.0.0-20261011034528-197770444867
module=github.com/strandline/strandline
root=$(cd "$(dirname "$0")/../.." && pwd)
work=$(mktemp -d)
trap 'jobs -p | xargs -r kill; wait; rm -rf "$work"' EXIT
go build -C "$root" -o "$work/strandline" ./cmd/strandline
cd "$work"

# gobind must be a dependency of the module that runs it. A module made for the purpose keeps it out of Strandline's.
cp "$root/go.mod" "$root/go.sum" .
go mod edit -module bindings -require "$module@v0.0.0" -replace "$module=$root"
go get -tool "$gobind"
go tool gobind -lang=go,java,objc -javapkg=org.strandline -outdir=out "$module/mobile"
if grep -rh 'skipped .* with unsupported' out; then
	echo "gobind can't bind the declarations above" >&2
	exit 1
fi
test -s out/src/gobind/Mobile.objc.h

# Of Android itself, that code needs only a log and the name of one class.
mkdir -p jni/android
cp out/src/gobind/*.{h,go} out/src/gobind/*_android.c jni
for file in jni/*_android.{c,go}; do
	mv "$file" "${file/_android/_linux}"
done
echo '#define __android_log_print(...) 0' >jni/android/log.h
ar rc liblog.a
echo 'package android.content; public class Context {}' >out/java/Context.java

jdk=$(dirname "$(readlink -f "$(command -v javac)")")/..
CGO_ENABLED=1 CGO_CFLAGS="-w -D__GOBIND_ANDROID__ -I$jdk/include -I$jdk/include/linux" LIBRARY_PATH=$work \
	go build -buildmode=c-shared -o libgojni.so ./jni
find out/java "$root/mobile/check" -name '*.java' -exec javac -nowarn -encoding UTF-8 -d classes {} +

mkfifo address
./strandline relay --data relay --listen 127.0.0.1:0 --json >address &
timeout 120 java -Djava.library.path="$work" -cp classes Phone "$work" "$(jq -rn input.address address)"
