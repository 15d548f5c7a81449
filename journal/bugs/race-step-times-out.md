# Tests on the real clock timed out under the race detector

CI found it, and a model traced it. Part: tests.

**How it showed.** In three runs in a row, a different test of the root package got "0 of 1 storage members answered" in its first join. One of `internal/interfaces/api` got the same in a write of 24 MB. None failed alone.

**Causes.** There were two.

- Under the detector, `bubble.Test` takes the whole process down to one core. A new helper of three tests called `t.Parallel` before it, so 32 tests on the real clock shared that core for seconds at a time. A comment forbade that, and nothing enforced it.
- `go test` ran 32 packages at once, and each ran 32 tests at once. In `internal/interfaces/api`, several of those allocate tens of megabytes, and the process spent 12 of its 17 minutes of processor time in the kernel. The write of 24 MB and its test took 97 s beside them, and 28 s in a process of its own at a higher load. That they contend for the detector's shadow memory is inferred.

**A wrong guess.** The first failure came at a load near 100, and was put down to that. The second came at a modest load, which should have ended the guess at once.

**Fix.** The helper is no longer parallel. CI's race step gives every test a process of its own, as it did for `internal/device/node`, and runs half as many at once as there are cores. So breaking the rule again can't fail CI. No test's limits, timing, workload or seed changed.

As many processes as cores were tried first. At a load of 330, four tests that move megabytes in real time then still timed out. With half as many, at a load of 120, none did, and one test showed a real fault: `Restore` could give SQLite's bare "interrupted".

**Cost.** Under the detector, a race between two tests over a package's variables can no longer show. Every test that runs several nodes or goroutines still shares those.

**Test.** The race step itself.
