# Levels, and the last break of the wire

## The problem

No node knew another's release. So a fix that touched the wire had to look like an old message, and each program had to guess what an old peer meant.
A question travelled as a cancellation. A leader ran a conflicting transaction a second time with the old `pow`, in case its device had that.
Three known issues existed only among mixed releases, one of them a payment made twice, and three more had such a half. None could be fixed, since the faulty program was the one already in the field.

A trial that only raised `session.Version` showed a second problem. Both sides then said "0 of 3 storage members answered", and `doctor` advised `recover` for a strand that had lost nothing.

## Options

| Option | For | Against |
|---|---|---|
| Go on disguising | No flag day | The bugs above stay, and each release adds to the guesses |
| A new program behaves as the old one until every voter is upgraded, as Kafka's brokers do | Anyone may lead at any time | Every change is written twice, and the old bugs are kept on purpose. One absent voter holds the upgrade up |
| **Only a program of the strand's level leads.** The others store, vote and hand over | Nothing is imitated. A majority is enough | An election can cost a handover more |

The second was not built. The third works here because followers run no SQL: they apply page deltas, which mean the same to every program.
Released programs know no levels, so it takes one more break of the wire. [docs/formats/levels.md](../docs/formats/levels.md) has the rules.

## Decisions within it

**A voter that may not lead must still stand.** It may have the only whole log in a majority. Once elected it can hand over or step down, and both were tried.
These are 80 failovers each on a virtual clock, with 20 ms each way, where the leader stops and only such a voter has the last commit:

| The elected voter | Median | Worst |
|---|--:|--:|
| Hands over to one that may lead | 0.97 s | 1.0 s |
| Steps down | 1.29 s | 2.5 s |

A wrong guess: I expected stepping down never to end, since the heir would stay behind. But a leader learns that it is barred only after its first entry has committed, and by then the heir has the log. It is only slower.

**An old leader yields.** Otherwise nothing makes it stop, and the strand stays old until that very voter is restarted. Without this rule five of the tests fail.

**A request carries its form, though the handshake has the level.** An old leader can't know which later levels changed a request, so by levels alone it would refuse every newer phone.
Also a message can wait in an inbox while its sender restarts as another program. `form` is the last level that changed the requests, so one comparison serves both directions, and a level that changes none refuses nobody. It is 0 today, and takes no bytes.
There is one form for all requests outside the core. One for each kind would refuse less, but would be a table to keep right for ever.

**After a change of SQLite, storage gets the pages and reads none.** "A voter of another level votes" and "an older device gets no such pages" can't both hold for an old voter.
Withholding them would leave two of three with no margin until the last was upgraded. So only devices that don't store are cut off, which leaves them a copy that they can read. Every reader also checks the pages' own `read_level`, so no answer rests on the sender's check.

**`upgrade_required` replaces `no_quorum` whenever a search fails and some voter speaks another version,** even if that voter would not make a majority. It may hold the newest commits, so `recover` must not go on without it.
That news is not authenticated, so a relay could forge it. It decides only an error's words and that refusal, and is forgotten once the peer is heard, leaves its relays or stops answering.

**The folder's format is raised in the seal.** All three releases refuse a seal of another format. Without that, the third release started without a word in a folder that this one had used.
But the seal is also how a copy is noticed, and a new one would make every upgraded folder pass for a restored backup. So it is overwritten in place, and fingerprinted without its format.
A crash between that and its record leaves the folder as a `chown` does. Each of the three released programs was then started in such a folder: each refused, and changed no file but `lock`.

**Relays have no level.** Their protocol did not change, and the runs below upgrade them at any point.

**Left as it was:** an invitation's deadlines behind its secret, and the odd rows of the table of sessions. They began as disguises, but are stored data now. Moving them would add a migration and a second reader.

## Measured

`strandlab upgrade` has two relays, three voters, a till, and a phone that sleeps with six queued writes, three of them under keys. They are real processes on loopback, on a machine that was busy with other work.
Each is stopped or killed, and upgraded, in a seeded order: from 81810f18, and then to a trial level that migrates, changes the requests and stands for a new SQLite.
Seeds 1 to 20 ran with `--gap 1s`. Each made 7,000 to 12,000 commits, and every audit was clean.

| Upgrade | The longest time with no commit |
|---|---|
| From 81810f18 | 2.5 to 13 s: from the second voter's stop until the last is back, with whatever the order puts between them |
| The same, before a restarted voter needed proof of its disk (seeds 1 to 4) | 0.3 to 1.5 s |
| Across levels | 25 to 402 ms |

`strandlab sim --upgrades` puts an upgrade among the simulator's other faults. Its trial level changes no request, so refusals are tested only in `internal/device/node/levels_test.go` and above.
None of its failures was about levels:

| Sweep | Failed | Cause |
|---|---|---|
| 400 seeds | 6 | The new fault restarted a machine during a calm. It now waits, as the others do |
| | 1 | An only voter refused a fresh link after restarts |
| 600 seeds | 8 | The same link, which has since been timed by its maker's uptime |
| | 1 | The simulator wanted a new seat for a restored voter that all the others had confirmed in its old one |
| 600 seeds, after the links' fix | 2 | The same expectation. A later sweep had three such reports, which were not traced |
| 600 seeds at 482ffb5c, with that corrected | 1 | In seed 47 a roll call took its floor from a learner's log, which no voter could reach, so nobody was ever elected |

## What a review found

Another model read the code, and wrote a test for each find that failed before its fix.

| Find | Fix |
|---|---|
| One voter of another version, or a relay's word that there was one, blocked `recover` for good, even with `--lost` | Those that the admin gives up don't count |
| Any relay of a device could make a peer with a live session seem old, and so without a path, until it was next heard | Such a call says nothing against a peer that has been heard |
| `upgrade_required` hid `no_quorum` from callers that act on it. A copying voter never went back to give the vote that was needed, and `relays add` didn't try the new relay | They ask `courier.Unreached`. The line for contended rows, `relays remove`, `members` and `export` were changed likewise, by reading and with no test |
| The last upgraded voter, once told to give up storage, had no heir. It called the old voter again at each answer, about 2,200 messages a second for ever, and seated nobody new | Its own removal waits for an heir. A search for one calls only the absent |
| An old voter reads the roster with its own SQLite, which parses the whole schema first. One table in a later syntax would have stopped it. The trial level has the same SQLite, so no test saw that | The project's own tables are read on a connection that passes over such definitions. It is tested in the engine alone |

`histories` and the report on a saved copy still ran an old voter's SQLite over a newer one's pages. Both now refuse until it is upgraded: `TestAnOlderSQLiteComparesNoHistoryThatANewerOneWrote`.

What held: a barred leader hands over to an heir that comes an hour late. By reading, a crash or a failed write while the seal is raised leaves the folder at worst touched.
Each of the three releases made strands of one, two and three or four voters, with hosts, unused links, keyed and queued writes and, from the second on, a recovery key and a device with no copy.
Every process was stopped, or killed, and upgraded. In all six runs each key gave its first outcome, each queued write committed once, and the links and keys worked.

## What it costs

- One flag day, in which an old node still says `no_quorum` and suggests `recover`. Its `recover` does refuse beside two upgraded voters, unless it is given `--lost`.
- After a level that changes requests, an old phone can only read, and pay by one-shot or queued writes. It can't change members, even as an admin.
- An old voter that lost its disk got no new seat until it was upgraded. That [also stopped one that had only rebooted](bugs/old-voter-of-five-loses-its-vote-at-a-reboot.md), and has been changed.
- Voters of three levels can have a majority and no leader. So can two, if upgraded voters are removed after the strand has risen. The error then names the levels.

## Level 4's form

Level 4 answers more queries of the catalog otherwise, so a recorded transaction with one would conflict at every try between it and level 3.
Level 3 had met that by [noting each statement that might differ](bugs/mixed-releases-always-conflict.md), in four packages, and that list had already [missed one](bugs/table-list-join-always-conflicts.md).

| Option | For | Against |
|---|---|---|
| Extend the list | Other interactive transactions go on between levels | Each release adds to it, and a miss is a conflict for ever |
| One form for all requests outside the core, as first designed | One line | A pool's reports, dismissals and joins are operations on a roster. They would be refused between upgraded hosts and the rest, so no pool could repair itself during an upgrade. Tried: a join across the levels failed at once |
| **One form for programs, and one for operations** | The list goes. Pools, joins and removals go on | Two forms to keep right |

**The price is real, and the saving is small:** about 35 lines. Between level 4 and an earlier one, interactive transactions, libSQL scripts, keyed requests of several writes, migrations and restores get `upgrade_required`.
`strandlab upgrade --gap 500ms --rate 400`, once from each of a54737ec, b063cec2 and 81810f18, had no violation. From a54737ec it made 4,776 commits and met 366 such refusals, those of its trial level included.

Level 3's other exceptions stay, since no form reaches them. They guard leaps beside an older voter, an older device's walk through the history, and queued writes, which are in the core.

**Running every self-contained libSQL pipeline as one request was dropped, by reading.** A chain of `BEGIN`, statements and `COMMIT` goes as a plain one-shot, which is in the core. As a request it would be refused between levels, so a libSQL client could not pay during an upgrade.
Its program would also differ from the one that an earlier release stored under its key, so a repeat would be `invalid`. And a remote run continues an open transaction, so it isn't self-contained.

### A second reading

A model that wrote none of it ran a54737ec and this release as real processes, with each as the storage for the other.

| Tried | Found |
|---|---|
| A commit whose verdict is lost while the strand rises | The resent copy is refused, and the caller gets `unknown_outcome`, which the outbox settles. `TestARefusalForItsFormIsNoVerdictOnACommitThatWasInFlight` is new |
| `migrate` with nothing to apply, and libSQL's lone writes and batches, with and without a key | All go on |
| A keyed libSQL request of one write and one query | Refused. The manual spoke only of several writes |
| A transaction or batch that only reads, on a device with no copy | Refused, since it runs by remote steps. The changelog said that reads go on. At `/remote/` the batch does |
| A repeat under a key | Its message allows for an earlier attempt, but the manual said that nothing was committed |
| A pool of four hosts, two of them upgraded, when one is killed | It repairs the strands that it may. One that has risen waits for an upgraded spare, by rule 5, but `doctor` gave every reason except that |

The manual and that advice were corrected. No caller changes a list that it has given to `SetCircle`, though a pool's search appends to one.

## Tests that were changed or deleted

| Test | What and why |
|---|---|
| `TestATransactionThatSawAnEarlierReleasesPowCommits` | Deleted with the second run, in e63d18bc. No device with the old `pow` can connect, and the outbox sends a recorded transaction only as a cancellation |
| `TestAWriteThatIsQueuedJustAfterAnUpgradeCommitsFromAMovedFolder` | Deleted. It had an old phone commit under a new leader |
| `TestAQuietStrandWithEarlierVotersReplacesALeaderThatHasLostItsRelays` | Deleted with its known issue. It was expected to fail, and had voters that ignore a question |
| `TestTheFateOfADisk`, and one test in `witness_test.go` | They made accusations with no stamp, as only earlier releases did. The case of that alone is deleted, and the others now give a stamp |
| `TestPeerOfAnotherVersionIsExplained`, `TestOpenRefusesWhatItMustNotReplace` | The "later" version and format are each one higher |
| `TestANodeThatLacksARouteIsSaidToBeOlder` | It wants the code `upgrade_required`, in place of some words |
| `TestIndexesAreCheckedBeforeAnyJobAndAgainAfterAShortage` | Its head was given an empty roster |
| `TestFlippedVersionIsDamageNotALaterFormat` | It flips format 2 to 3, where it flipped 1 to 3. That is still one bit |

A second model judged all but the last by reading. The deleted cases need a peer that can no longer connect, and the changed ones are as strict.
