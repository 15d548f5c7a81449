# An audit of the finished system

A model that had written none of the code tried each documented interface as a new user, through real processes, and read the
product's packages, except `consensus`, `witness`, the codecs of deltas and Hrana, and most of the command line. The tests were passing, so this is what they had missed.

## What it found, worst first

| Finding | How it showed | Now |
|---|---|---|
| **A migration deleted rows.** The manual and the shell say to put `PRAGMA foreign_keys = OFF` after `BEGIN`. Hrana ignored it there, as SQLite does, so `DROP TABLE` ran its cascades. The driver accepted it outside a transaction and forgot it at once | Following the manual over HTTP: the child table had 0 rows | It holds wherever it is accepted, and is refused where it could not |
| **One removed voter could capture a sleeping device,** by signing a recovery. The device followed that epoch for good | Reading `council.Advance` against the rule on ex-voters; then a test that forges one | A device with a roster believes only an admin |
| **A dead link cost a removed device its copy.** `join` deleted the replica before it tried the link, and then said that the copy stayed readable | Typing `join` twice | The link is redeemed first |
| **One reader could exhaust a voter,** with 256 remote reads of 256 MiB each | Multiplying two limits | 8 run at once, 2 for a device |
| **A recovery took any member's pages on trust,** and said nothing | Reading | It prefers a storage device, and otherwise names the member |
| **A write got `unknown_outcome` 4 s after the majority was lost.** A new commit in the feed spares the probe, and the last voter's backlog passed for one | `strandlab faults --seed 81413` | The source says whether a commit is new, and failing probes overrule it |
| `export` replaced any file, such as `device.key` | Typing it twice | It replaces only a database |
| A host had no limit on bytes unless given one | Rereading the defaults | Half the disk |
| Times didn't sort: `RFC3339Nano` puts `:05Z` after `:05.5Z` | Reading | Nine decimals always |
| `changes()` in a trigger could show an earlier transaction's count | Known | Reset first |
| A rejected write or failed read had no position or stale label | Known | It names the state on which it failed |
| An expiry at time zero meant never; a strand's name could hide another's id; a crashed import left its copy; `dev` hung on a node that had left; a mistyped data source made a new device | Trying them | Fixed |

Each has a regression test. The first three were in the seams: every package did what its own comments said, and two of them disagreed.

## Choices

**Whose recovery to believe.** Taking a known voter's word lets a device follow a recovery by someone who became an admin while it slept.
Now that device must join anew. It takes two rare events during one sleep, and loses nothing that was committed. The capture took one
dishonest ex-host, and gave false acknowledgements.

**Whose pages to recover from.** Refusing replicas without storage would be safe from forgery, but would lose acknowledged commits in the
usual case, where only phones are left. Nothing survives to check pages against, so the admin is told and decides.

**Remote reads.** A single queue would bound memory, but one member could fill it, so each device waits behind its own reads. The first version
let a read wait as long as its sender did, which then reported `no_quorum`; a wait now ends after 3 s as `overloaded`. With 200 endless reads sent at once from one
device, another's remote reads took 24 ms at the median and 45 ms at worst, and no voter passed 60 MB (one run on loopback, load average 168).

## The design

A payment goes `Update` → `engine.Tx` → `strand.Commit` → `courier` → `sequencer` → `consensus` → `replica`, and its verdict comes back through the
courier. A join goes `invite.Parse` → `node.Join` → `strand.Redeem` → `catchup.Fetch` → `feed`. No step only forwards. No file of the product is over 400 lines.

The table of layers was wrong in one place and lacked seven packages, so a test now reads it and checks every import. A search for repeated runs of
lines found none that mattered. Reading found small helpers written two or three times, which are now written once, and four methods that nothing called.

Left as they are:

- `strand` imports 22 of our packages. Wiring them together is its job, but it is the hardest package to read.
- `node.Unwrap` is a global through which the lab looks beneath the public API. The other way was to export what only the lab needs.
- `Staging.Discard` and `Store.Rebuilt` serve only tests of crashes and damage.
- The engine finds SQLite's clock by a symbol's name, and the store checks Pebble's blocks itself. Recheck both at each upgrade.

What is still open to a dishonest member is in [the security model](../docs/security.md).
