# Noticing a disk that went back in time

**Decision:** a seal file that no copy can reproduce, and a pulse file that no restore can leave consistent.

## The problem

A voter restored from a backup has forgotten votes and entries that it acknowledged, yet passes every checksum. If it carries on, a commit can be lost.
Treating every start as suspect is no answer: an ordinary restart must need only a majority. So a false alarm after a power cut is as bad as a miss,
because a power cut can hit all voters at once.

A changed seal no longer costs the seat by itself, and relays now witness rollbacks: see [voters-in-doubt.md](voters-in-doubt.md).

## Options

| Idea | What gets past it |
|---|---|
| A random id in the folder | Every copy |
| A flag for a clean shutdown | Any backup of a stopped node; and it calls a crash a restore |
| The inode of a file | `cp -a backup/. data`, which overwrites in place |
| Inode and change time of a file written once | `rsync`, which skips the file because it hasn't changed |
| The same, of a file that is rewritten | Nothing, but a crash between the write and recording its time looks like a restore |

The fourth row is the seal, and the plan at first was to stop there. The pulse closes its gap without ever recording a time. It holds a count that is written after each sync.
A restore that skips it leaves it ahead of the data. One that replaces it changes its inode. One that overwrites it and sets its modification time makes that differ
from its change time, which a plain write never does. A crash can only leave it behind. It costs one unsynced write of 128 bytes for each group of commits.

The price is that `chown -R` looks like a restore in place, since both change only the change time. That is the safe direction, but a tool that does it at every mount
needs to be told not to. A rollback of the whole block device is invisible here, and is left to the other voters' memories.

## What the tests found

Twelve ways of restarting, moving and restoring run on a real file system. Another test cuts the power before every write of a random history, keeps a random part of
what was unsynced, and demands the same id. It has passed 300 seeds of about 350 cuts each. A third flips a bit in each of Pebble's files. Three findings were about Pebble:

- It creates a manifest and then the marker that names it, without syncing the directory in between. A power cut that kept only the marker looked like damage. The store adds the sync.
- It takes a rotted last record of its manifest for a torn one. It then opens without complaint, lacks a table whose log it has already deleted, and deletes that table too.
  Half the keys vanished. The count of commits didn't show it, because the newest log survived. The pulse now also holds a hash of the manifest, and everything is checked read-only first.
- When a block fails its checksum, it sums the block 320,000 times more to see whether one bit flipped. With log entries of 1 MB, a damaged voter didn't start within 90 s.
  This one was found with real processes. Splitting large values would have needed a tombstone for every write, so the store checks large blocks itself, underneath Pebble.

## Salvage

Pages are in their own files, and survive. From a damaged Pebble only keys that are safe on their own are kept: memberships, and queued writes, which can always be sent again.
They are read from the raw tables and logs, so that a bad block costs only itself. Votes and log entries are never salvaged, since an arbitrary subset of them is no state that ever existed.

## Mending while running

Damage found after the start first closed a channel, on which the program had to reopen its node. The command did; the phone package and any program that overlooked the channel ran on damaged.
Swapping Pebble beneath open strands would have left each with a log and a vote in memory that the disk no longer has. So the public `Node` closes and reopens the one inside it,
which is the path that every start tests, and its `Strand`s look their successors up. Calls under way may fail; waits and live queries start again by themselves.
