# Faults with no test yet

Models saw each of these once, or found it by reading. They are where to look next. Bugs with a test are in the README.

## Could lose data or answer wrongly

- Two of seven upgrades under load lost a write or two across a `recover`. Nobody traced them. [consent.md](consent.md) closes four plausible causes.
- `recover` gives a member that doesn't vote one try of 3 s, and names none that it missed. With 7 of 8 relays silent it went on without a running member's commit in one run of 15.
- After two recoveries, voters that joined since call only those that the second lost. The first's are told only by devices that followed it.
- In a strand of mixed versions: strands' names can still swap under an old leader.

## Could stop a strand or a device

- A leader of an earlier release can still fill its voters' disks by refilling free pages.
- If `ANALYZE` last saw a table with a row or two, SQLite plans a scan for each 100 rows that a `restore` deletes from it.

## Tests

- `FuzzFrames` and `TestAStrandWhoseOnlyRelayIsGoneCanBeMended` each failed once, and left no record. They have since passed 300,000 inputs, and some 400 runs on a loaded machine.
- Two runs of `strandlab faults` lost a volume to EIO after a power cut, probably because another mount namespace held it.

## Wrong refusals and messages

- The `libsql` package sends no named arguments.
