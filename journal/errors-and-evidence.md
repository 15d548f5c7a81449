# An error is not evidence

Four losses had one shape: code that empties, trims or sets aside was reached by an error that said nothing about the data.
The rule now is that only a checksum that fails, a record that doesn't parse, or a file that doesn't exist may lead there.
Any other error fails the operation, which is tried again.

## Which way round the test goes

The old test was `store.MayPass`: an error with an errno may pass, and all others are damage. It fails open. Each library that
formats an error with `%v`, each panic and each refusal of our own became damage. The replica now lists what *is* proof.

Pebble's read-only open is the exception, because Pebble marks only some of its findings as corruption: a table of the wrong size
is a plain error. There an error with no errno is still damage. The sweep fails each of that open's calls, and each keeps its errno.

## A write that fails while Pebble opens

| Option | Why not |
|---|---|
| Return the error, as before | A failed write of the manifest belongs to a background flush. Pebble repeats the flush, skips moving its marker, and deletes tables that the old manifest lists. An error later in the open leaves compactions running on freed memory |
| Wait it out, as when running | A start on a disk with one free inode would hang, where it should serve stale reads |
| Open twice, first with no compactions or statistics | Not built. My guess was that the second open would have nothing to flush, but a torn, empty log doesn't outlive a start, so every open may flush |
| **Cut Pebble off** | Chosen |

At the first failed write, every later write and deletion is dropped and reported as done. To the disk that is a power cut, which
the store already survives at every write. The open ends normally, so Pebble stops its own goroutines, and we return the true error.
The same mechanism already served a node that stops while its disk refuses writes. There it covered only the write-ahead log, so
the manifest's hole was open at a stop too.

Tables are still written for real, because Pebble reads them back and calls a missing one corruption. No manifest on disk lists
them, and the next open deletes them.

## The sweeps

`internal/disk/store/passing_test.go` fails each call of a start, some flushes and a stop, and of a salvage. `internal/device/node/sweep_test.go`
does that for a whole node, through a replay, a copy and a checkpoint, as an only voter and as one of three. On the old code the
store's sweeps lose records, one of the node's panics in Pebble, and the other doesn't end within 100 s.
The node's sweep hung once on the new code. A write waited out its 100 ms with a mutex held, and a goroutine that waits for a mutex
stops the virtual clock. The first repeat of a failed write now comes at once, which is also kinder to a real disk's hiccup.
Under the race detector the node's sweeps fail every seventh call, for time. The sweeps fail one call at a time. They don't fail the calls that go round the file system's interface, such as `statx` and hole punching.

## What remains

- If the pages of an only voter's own recovery can't be loaded just after they are installed, it stays out of service until a restart.
- A node that salvages its records and then fails in the same start doesn't know at the next that they were salvaged.
