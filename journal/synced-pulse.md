# A second sync, to record the first

**Decision:** after each sync of the node's log, Pebble's log or its manifest, the `pulse` file is overwritten and synced. Only then does anyone hear of the first sync.

## The problem

After a power cut, nothing said whether the last write had been synced. [A start could misjudge it](bugs/last-write-of-the-log-is-misjudged.md) both ways, and [hide one that it had shown](bugs/position-falls-after-failed-sync.md).
A roll call doesn't make up for that. If two of three voters have a commit and one forgets it, that one and the third can elect a leader without it.

## Options

Only the last was built.

| Option | Why not |
|---|---|
| Take any ragged end for damage | A power cut under load would cost every voter its seat at once. A write that rots to zeros leaves no ragged end |
| Record the write's end elsewhere, in the same sync | The record may reach the disk before the write, so a torn write would pass for damage |
| Write each record twice, in one sync | It mends rot with no added wait, but doubles the bytes, needs a new format, and doesn't say what was shown |
| An empty write after each, in the log itself | It shares a sector with what it vouches for, and goes with a lost end |
| Sync the pulse a moment later | The window is shorter, but a voter has acknowledged by then |
| **Sync the pulse first** | No new format, since a start has always checked it. Either file may rot, and the other is still enough |

The log, the batches and the manifest each have their own descriptor of the file. So their syncs overlap, and Linux reports a failure to each.

## The cost

A commit waits for two syncs on each voter where it waited for one, and so does a queued write. The second overwrites one sector. Commits that arrive meanwhile share the next pair, so a busy node's batches grow.
On a disk that takes 10 ms to sync, that adds 10 ms to a lone commit, and up to 20 ms under load. The figures in the manual were measured before this.

## What no order of writes can do

Let a commit be shown after some writes, each with its sync. A start whose syncs fail must still serve stale reads, and goes by what it reads.
If it finds all those writes, it must show the commit, which may have been shown. If it finds none, it can't. So there is a first write with which it shows the commit, and without which it doesn't.

Let just that write's sync fail, and all later ones. A restart reads the write from the cache, and shows the commit. A power cut takes the write, and the next start hides the commit until syncs work. Here that write is the pulse's. Nothing is lost, since the commit itself is on the disk.

The start would have to know whether it reads the disk or the cache:

- The boot's id doesn't say. A container can get a new one and keep the cache, and a volume can lose power beneath a machine that keeps it.
- A read that bypasses the kernel's cache still sees the drive's own, and says nothing of whether the file's size and blocks are recorded. Some file systems serve it from the cache anyway.

We first called that a permanent limit. A second model showed that the argument holds only for a start that has nothing but the files, and a run that does nothing about the failure:

- A run whose sync of the pulse fails now writes the former pulse back, so a restart hides the commit (`TestAPositionOutlastsAFailedSyncOfThePulse`).
- If the run is killed before that, [the machine's memory says what was told](bugs/kill-during-a-failed-sync-of-the-pulse.md), and the next start writes the former pulse back.
- It stayed open where there is no such memory, as on any system but Linux.

## Refusing instead

The argument assumes that a start whose syncs fail must serve stale reads. It need not. If the pulse ends just before the log's last write, and that can't be synced, the strands whose commits it holds show nothing until it can. Other strands are read as before.
So a start shows the commit or refuses, and never gives the state before it (`TestAPositionOutlastsAKillDuringAFailedSyncOfThePulse`).

The cost is those strands' stale reads, on a disk that failed in mid-write and still fails after a restart. Giving the older state when the machine's memory says that nobody was told was left out: a start after a power cut writes that same note, so the next would believe it.

## Can the second sync be made cheaper?

It is part of [what `density` lost](cost-of-fixes.md): 3.4% of the hosts' time there at 1,500 payments a second, without the wakings that it causes. It stays.

- **Overlapping it with the first** is the second row of the options: the pulse may land first, and a power cut then looks like damage.
- **Letting the next write's sync carry it** saves nothing, since they are two files. In one file, it is the fourth row.
- **Other ways to write it** cost about the same. In three rounds of 500, a write and `fdatasync` took 62, 32 and 30 µs of processor time. `O_DSYNC` took 56, 30 and 39, and with `O_DIRECT` as well 40, 26 and 28. That disk has no forced writes.
