# A thin face, a smaller engine, and a missed cap on size

A review of a54737ec found 140,000 lines of Go, a public package that held logic, an engine that also handled files, and almost no assertions.
The aim was to mend those, and to stay under 148,000 lines with this release's features, by deleting and not by squeezing.

**The cap is missed by over 17,000 lines, and this work added 546.** It began at 164,399. Counts leave out tests, the lab and generated code.

| Step | Commit | Lines | What it gains by itself |
|---|---|--:|---|
| Delete what served earlier releases' restores and undos | 01e6eb74 | −120 | A restore states its origin in one step, not three, and no program may write `sqlite_schema` by `UPDATE` |
| Move restores, undos and files out of the engine | 238ec3c4 | +168 | The engine falls from 20,573 lines to 18,952 |
| Move the root package's logic to `internal/operations` | d304bd6c | +451 | The root falls from 6,722 lines to 4,986, with the same API |
| Assert invariants | 0f936f10 | +54 | 23 checks beside the 17 that there were, and 14 tests for three packages that had none |
| Rename | 21edefd7 | −7 | See [the words](#the-words) |

A move costs lines: each new file has its imports, and each exported name its comment.

## The search for something to delete

The guess was that the rebuilds had left thousands of lines behind. It was wrong.

| Search | Found |
|---|---|
| `deadcode`, over the commands, with and without tests | Nothing that no test reaches. Without tests, 21 functions outside the lab and the tests' kit. The phones, the browser or tests call each |
| A count of each internal name's uses, by type, since `deadcode` keeps any method that reflection could reach | One field that was never read. The rest of its list is interfaces' methods, keys of maps, and about 20 small helpers of the lab and tests |
| Runs of six equal lines, or of the same shape | 289 pairs. Most of the 60 longest are lists of imports, and the rest look like tables of constants, flags and fields. They were judged by their places, and not all read |
| What the ledger replaced | The review's `carried.go`, `exportedkeys.go`, `deferred.go`, `waited.go` and `anchor.go` had gone already |

So the growth of 24,000 lines is features. The largest parts, by package, are the engine with its window and overhauls (3,900), the mesh and letters (2,400),
the roster (1,500), local transactions with kept views and live queries (1,200), and the ledger (1,100).
To meet the cap, about two thirds of the release's work would have to be taken out again.

## Level 3's exceptions

Level 4's `form` refuses an earlier release's programs outside the core before they are read. So three paths could no longer be reached, and went:
the respelling of a renamed table, the reading of a restore that lacks some of its steps, and the mark that told an undo's footprint from a list of row ids.

| Kept | Why |
|---|---|
| `LacksLeaps`, about 30 lines | It guards queued writes and the changelog, which have no form. A strand may still have a voter of level 2 |
| The ledger's placing of old phones' writes, and its old rows | Plain queued writes are the core, and the rows are stored data |
| The quarantine, 660 lines | Stored data. Mending it as the level rises would take stale reads from a device that upgrades offline |
| The HTTP gate, 630 lines | [Its figures](api-admission.md#a-gate-before-package-http) are 40% with it and 16% without, and were not measured again |

## libSQL pipelines stay as they are

The review would compile every self-contained pipeline to a [request](../docs/formats/program.md#requests). That was judged by reading, and not built.

- A request is outside the frozen core, and a chain from `BEGIN` to `COMMIT` is a plain program. So an ordinary batch, which works throughout an upgrade today, would get `upgrade_required`.
- A request is one commit. Lone writes in a pipeline with no key would come to share a position, a limit on size and one `unknown_outcome`.
- Steps must still run one by one in an open transaction, and for reads of the local copy. So only the chain's 70 lines would go.

## The boundaries

To choose them, the names that would cross were listed by type.

| Part | Result |
|---|---|
| Undo | Package `undo`. It needs only a row's change |
| A restore's program, and the report of two files' differences | Package `restore`. It needs a connection to a plain file, the import, and the engine's mirror, which reads b-trees |
| Temporary space, spilled pages, and replacing a file whole | Package `dbfile`, beneath the engine. It runs no SQL |
| Import and export | **They stay.** With them outside too, over 60 private names would cross. An import applies the dialect's own rules on checks, defaults and quarantine, and shares the export's mark and checksum |

`engine.conn` still has 252 methods, of 253: the parts that left were never its own.

`Strand` has 87 methods. Grouping 72 of them under an `Admin()` handle would have doubled them, since the documented names must keep working.
Its comment and the package's list the 15 that an application needs. The public types stay in the root, so that `go doc` shows their fields.
So do `Tx`, the `database/sql` driver, live queries, and the steps of `Create` and `Join`, which are written in terms of those types.

## The words

| Word | Now | Still |
|---|---|---|
| Level | A program's or a strand's. `txn.Level` and `strand.Level` are one type, `txn.Freshness` | `jsonapi.Level`, and the lab's, name a read's freshness |
| History | In the names of internal functions, a line of commits. The kept record is the changelog | The public API, the manual and many comments call that a history |
| Claim | To a seat, or to memory. The others are a bid, a plea, a demand, a rumour, an allotment, a file's origin and an undo's footprint | It has those two meanings, and the formats' pages keep the old word for an undo's |

## Assertions

`invariant.Check` states a rule, and panics if it is broken. That closes one strand, or ends the process if it is in the network.
So each must follow from the program's own logic. Several were left out because a header, a roster or a saved grant could break them:
that a trunk of parked pages fits their count, that a write is placed no later than the strand's position, and that a grant is not zero.

That makes 0.24 in 1,000 lines, which is still far from Pebble's 13. None has found a bug.
One was first put where a test forges a first letter on purpose, and moved to the repeat, which is where the rule could be broken by mistake.

Each of the 14 new tests was seen to fail with a bug planted in its package. Nothing was planted for the assertions.

## What a second reader broke

Nothing.

- **The 23 assertions** were traced to every caller and every writer of what they read. None depends on a peer, a clock or a disk. The nearest is that of forgettings: a standing order acts only once the clock has passed the last one, and a strand below level 4 has none. None fired in `strandlab faults` with `large-migration`, `large-restore` or `wallets`, once each.
- **a54737ec's restores and undos** were tried as real processes. Between the two releases each gets `upgrade_required`, either way. One left in doubt is stored with no program, so after the upgrade it was settled as rejected, and had not run. A log holds pages and footprints, never programs: an old undo was undone, and a restore went back across an old restore.
- **The public API** still has all 653 of a54737ec's exported names and fields, with the same signatures and tags.
- **A pause of 3.8 s in an upgrade,** with 6 `no_quorum`, was put down to `--from b063cec2`. Three runs from that on a busy machine paused for at most 0.83 s, with none, and three of 5519feca for at most 0.23 s. The same figures are in a run from before this work, with `--from 81810f18`, whose wire differs from today's.
