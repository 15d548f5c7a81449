# Checking the phone bindings without a phone

## The problem

The third release's Android binding didn't compile. `Create` and `Invite` named a parameter `o`, and gobind's C code declares another.
CI only generated that code, so it passed.

## Options

- **An emulator, or the NDK.** The packages that CI can install have neither.
- **A list of names that parameters may not have.** Not built: it would catch this fault and no other.
- **Compile and run what can be.** Chosen, as the step `phones`. gobind's JNI code needs only a log and one class name from Android, so it builds for a desktop JVM, where a Java program joins and pays.
  With `o` put back, that fails at the C compiler. The package's tests also run as built for `android/arm64`, under qemu-user, in 45 s. The two run side by side, in 46 to 68 s with Go's cache partly filled.

The first run under qemu failed because Go's temporary folder on Android is `/data/local/tmp`. Setting `TMPDIR` would have hidden any need that the product has of one, so only the tests are given a folder, by `GOTMPDIR`. They pass.

## `Node.Call`

React Native and Flutter would each have had to wrap every method. `Call` runs the JSON API's own routes in process, so a new route needs no binding.

- Serving on loopback was not tried: other apps can reach that, and a suspended phone is to have no socket.
- A failure is the same coded error as from any other call, and not a JSON body, so that an app can't take one for a result. It lacks the body's `statement` and `retry_after_ms`.
- A reply that isn't JSON ends its request at the first write. That refuses `watch` and `pages`, and any later route that streams, with no list of them.
- It adds 1.5 MB to a stripped program for `android/arm64`, which was 29.6 MB.
