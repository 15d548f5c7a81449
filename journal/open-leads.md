# Faults with no test yet

Models saw each of these once, or found it by reading. They are where to look next. Bugs with a test are in the README.

## Could lose data or answer wrongly

- Two of seven upgrades under load lost a write or two across a `recover`. Nobody traced them. [consent.md](consent.md) closes four plausible causes.
- In a strand of mixed versions: strands' names can still swap under an old leader.

## Could stop a strand or a device

- While two copies of one of two voters both run, the other's messages may go to the one that has given way, and then nothing commits until one is stopped.
- An overload can outlast its cause by 15 s or more. See [overload-recovery.md](overload-recovery.md).
- A write of 490 MB kills a voter that is capped at 300 MB of memory, again at each start. Decoding would have to stream to the disk.
- A leader of an earlier release can still fill its voters' disks by refilling free pages. `status` and `doctor` don't warn when only refilling is refused.
- A catch-up that has chosen the log keeps to it when the disk refuses an entry, though the pages of a later state might fit.
- A voter that goes back to its seat from a copy, or restarts on a full disk, says that it votes until it has refused an entry.
- An index build or a migration holds up all payments, for up to two minutes.
- The database that an import or a `restore` makes of a SQL script can use the disk's reserves until it is deleted. On Windows a killed `export` leaves its partial file.
- While three or more copies of one relay run, a member may take up to 19 s to commit after a further move.
- A host deletes the strands that have removed it when its quota runs short, but when its disk does, only once a new strand comes.

## Tests

- `TestHubsOvertakeACrowdOnASlowLeg` took 1.08 s against its 1 s in one run of 500. Its link drops packets from a full queue in an order that goroutines decide, and this is the tail that [congestion.md](congestion.md) measured. `FuzzFrames` (20,000 runs) and `TestAStrandWhoseOnlyRelayIsGoneCanBeMended` (84, on a loaded machine) did not repeat their one failure each.
- Two runs of `strandlab faults` lost a volume to EIO after a power cut, probably because another mount namespace held it.
- The recoveries of `strandlab faults` always name the lost voters, so they never wait for one.

## Wrong refusals and messages

- A strand's only member can't delete it.
- The `libsql` package sends no named arguments.
