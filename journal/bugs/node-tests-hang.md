# The node's tests hung once

A model saw this under load, and lost the test's name. Another traced it. The fault was a test's.

**How it showed.** `go test ./internal/device/node` stood still in a virtual clock's bubble.

**Cause.** `TestAwaitDoesNotDenyAWriteThatAHungDiskIsStillTaking` hung the disk while a record was still to be written in the background. That waited for Pebble's mutex, behind a write that slept on the virtual clock. A wait for a mutex stops that clock, so neither ever went on.
At the commit before cd49e0de, which was the newest when the hang was seen, that test hung 5 times in 136 runs. The hang's own stacks were lost, so the match is by time and kind alone.

**Fix.** Since cd49e0de the test lets background work settle first. It has then passed 900 runs of 900. The 21 tests that inject faults into a disk passed 240 runs each, and the whole package ran 13 times with no hang, at up to four times the machine's load.

**Cost.** None.
