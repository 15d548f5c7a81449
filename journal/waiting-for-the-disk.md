# Calls that wait for the disk

Pebble can't survive a failed write to its log, so the store makes such a write wait and tries it again. That is right for background work, and it made an application's call hang on a disk that was full or frozen.

| Option | Why not, or why |
|---|---|
| Ask whether the disk is full before each write | It misses a disk that hangs, and one that fills in between |
| Pass a context down to every commit | Nothing can interrupt a system call, and a commit that Pebble has can't be taken back |
| Make every commit fail at once on a full disk | Dozens of background writers would each need a retry, and some record facts that must not be lost |
| **Run the call's work on another goroutine, and stop waiting for it** | One mechanism covers both faults, and background work is unchanged |

The hard part is what to tell the caller. The work calls `begin` before it changes anything, and that and the caller's leaving are one atomic choice. So the answer is either final (`disk_full`, or `overloaded` for a hung disk) or `unknown_outcome`.

A call doesn't leave the moment that its context ends. Work that heeds the context has a better error of its own, and a sync that is about to finish shouldn't become a doubt. It leaves once some write has taken 300 ms, or else 2 s later.

"Under the last reserve" was the first guess at when to refuse. But that reserve exists so that verdicts can still be recorded and writes dismissed. Only a store that really takes no writes refuses those.

A doubt that the disk refuses used to hold its caller until there was room. Now the caller gets an id that ends in `-unrecorded`, which was rare before, and the simulation failed two seeds: its clients only listed the outbox. A device that restarts before it has room can't list what it could never write. So the clients of the simulation and of `strandlab faults` now await such an id, as its error says, and the checker still demands a true verdict for it.
