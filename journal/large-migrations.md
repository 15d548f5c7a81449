# Migrations as large as the strand

**This is a design. None of it is built.** A migration may change 500 MiB of pages, and a rebuild changes each twice. So a publisher's rebuild of a table of over 250 MB fails, and its strand can then take no later migration.

## What stands in the way

Measured on ledgers of 250 bytes a row with three indexes, once each, on three shared cores:

| | 200 MB | 2 GB |
|---|--:|--:|
| A rebuild takes | 21 s | `too_large`, after 5 s and 584 MB |
| Payments wait | 10 s | About 100 s, by proportion |
| The leader's memory rises to | 506 MB | About 5 GB, by proportion |
| Its delta, now that it [copies moved bytes](wide-commits.md#a-rebuilt-table-went-as-new-bytes) | 12 MB | About 120 MB, by proportion, where an entry holds 64 MiB |

By reading, each of these must give way:

1. A transaction's pages are a map in memory, from the engine's file through the batch, the encoder and the leader's own replica. Other replicas stream already.
2. SQLite's journal is a temporary file, and those end at 2,000 MiB.
3. A delta lists at most 131,072 pages, and the encoder holds both versions of each. Its index has 4 million places.
4. A new index is new information, so no matcher can keep every migration within one entry.
5. The program runs twice, and each run has two minutes.
6. A follower applies nothing else while it saves an entry, and nobody has tried that with 4 GB.
7. A history's record of the commit holds all the old pages, in the same entry.

## Options

| Option | Why not, or why |
|---|---|
| Raise the limits, and map the pages from a file | Little code changes. But 4 and 6 remain, a full disk becomes a signal, and every replica must be upgraded first |
| Run the migration in many commits, behind triggers, as tools for MySQL do | Payments hardly wait. But it serves only rebuilds that it can recognize, and not any SQL |
| Make a new file, and have replicas copy it | Each member fetches the whole strand, and the log would commit something that a majority may not hold |
| **Write the new pages beside the old in ordinary entries, and switch the roots in a last small one** | Replicas need nothing new, no entry is large, and the switch is atomic because it is one entry |

## The design

1. Keep other writes out, as a restore's last attempt does. Reads go on.
2. Run the program once, on the committed state, with its pages in an `engine.Spill`. Then the voters can be asked for exactly the disk that it needs, before anything is written.
3. Give each changed page a new number, beyond the size that SQLite's header states, and likewise each page that points to one. Only page 0 and the roots keep theirs. `walkPage` finds the pointers, as it does for a graft.
4. Commit those pages in entries of a few megabytes, at a stage's pace. Their count is the progress. SQLite can't see them. To copy from an old page, an entry lists it unchanged, which decoders accept already.
5. Commit page 0, the roots, the free list and the verdict in one entry, and let writes in.
6. Zero the freed pages in later entries. A joiner waits for that, as it does for a sweep.

A leader that finds pages beyond the header's size cuts them off, so a crash before step 5 leaves the old schema. A restore of any size is the same from step 3 on.

**Unsolved.**

- Payments are out from step 1 to step 5, which is minutes at 2 GB. Running step 2 beside them needs the rows that they change carried over, and `IndexBuild` can do that only because an index follows from its table.
- The pages of step 4 are readable by members even if the migration never commits. A parcel hides that, but only for one entry.
- A history needs the old pages kept, and not zeroed, for as long as it reaches back.
- The file doubles, which must fit 8 GiB, and a leader of an earlier release must not take over halfway. So it needs a level after all.
