# The promises, and what checks each under faults

The list was drawn from the README and the manual by a reader who wrote none of the product. "Under faults" means that every request and reply is recorded while nodes, disks and links fail under load,
and that the record is judged afterwards. Names in the last column are checks, or faults of `strandlab faults`. Those marked * were added by this reading.

| Promise | Under faults |
|---|---|
| An acknowledged commit is durable, in one order that respects real time; no credit is spent twice | `durable`, `real_time`, `serializable`, `no_overspend` |
| Every error but `unknown_outcome` is final, `overloaded` and missed deadlines included | `refusal_final`; `surge`* |
| A key commits once, in one request or several* | `at_most_once` |
| A script is all or nothing, and leaves no temporary table* | The ledger's balances; `answered` |
| A rebuild with foreign keys off keeps child rows* | `migration`, and a count at the audit |
| A large value is whole or absent* | `large-write` |
| A write's `strand_position()` is its commit's* | `stamp` |
| Reads see one snapshot, which never goes back; fresh ones have every acknowledged commit | `snapshot`, `monotonic`, `fresh_read`, `own_writes`, `live_query` |
| The default URL and `database/sql` show nothing stale or uncommitted, whatever the client ignores* | `fresh_read`, `snapshot` |
| So does a transaction that runs on a voter, and a device that keeps no copy* | The same; `guest` |
| A queued write commits once or is rejected with a reason, in order | `settled`, `outbox_order` |
| A read with queued writes counts each once* | `forecast` |
| A removed device commits and gets nothing; an invitation works once, and expires | `removed_writes`, `removed_reads`, `single_use` |
| A recovery key admits one device, and ends the one that made it* | `lost-device` |
| Without a majority, commits are refused in 5 s and stale reads work | `no_quorum`, `stale_works` |
| A rolled-back voter doesn't vote, with its witnesses down* | `unwitnessed-rollback` |
| A passing error, or a `chown`, costs no seat* | `voters-lack-descriptors`, `touched-files`; the simulation's failing reads |
| A replica on an abandoned history stops answering, copies afresh, and lists what was lost* | `recover-again` |
| Overload ends when its cause does | `sim --pulses`, `overload` |

A later reading, of the brief and the whole manual, added these. [Fault testing](fault-testing.md#side-strands) says how they are judged.

| Promise | Under faults |
|---|---|
| A restore is one commit: it undoes all before it, keys stay used, and all after it builds on the export | `restore` |
| A sleeper leaves a former admin's history, reports its rows, and sends its queued writes again, once; the former admin gets nothing new | `ex-admin` |
| A member can recover with an admin's key, which stays unused | `recover-with-key` |
| Full hosts refuse growth finally and at once, and an admin's deletion cures it | `full-hosts` |
| An evicted strand is gone from its host, and can come back | `evict` |
| A device that one relay bans, or whose relay is over its cap, uses another | `relay-ban`, `relay-cap` |
| Every strand lists a relay's successor with no admin, and outlives the old one | `relay-successor` |
| All voters' disks may fill or hang at once | `voters-full-disks`, `voters-hung-disks` |
| Of two running copies of a whole disk one gives way, even for an only voter | `disk-clone`, `only-voter-clone` |
| A relay's marks outlast its restart | `unwitnessed-rollback` |
| A `chown` of a stopped node costs no stale read; an emptied device finds its strands | `touched-files`, `emptied-disk` |
| Large results are whole, and the same for a repeat | `large-results` |
| A withdrawn key has committed or never will | `durable`, `refusal_final` |
| No read conflicts, and a verdict from a backup has its position | `answered`, `stamp` |
| A node that can use only TCP keeps every promise | One node in five |
| With nothing wrong, nothing is refused for want of a majority | `calm` |

**Only tests of their own cover these,** with no random faults beside them: relay hints; imports; the stated limits; a restore by differences; queued writes across a rollback that nobody saw;
an only voter's clock; a flood of idle TCP connections; and a device that lies. Each either breaks the one ledger that the checker relies on, or needs a cast that the rig doesn't have.

## What it found

Each was fixed in the product unless the row says otherwise.

| Found by | Breach | Cause |
|---|---|---|
| `recover-again` | `stale_works` | A fresh read that waited through a new copy didn't mark it as verified |
| Seeds 31001, 31002, 31005 | `own_writes` | A retry on a device that was behind kept the index of its first conflict, and lost its label |
| Seed 31001 | `no_quorum` after 10 s | Transactions waited in line behind a chain that waited for its caller's deadline |
| Seeds 31002, 31005 | `no_quorum` after 8 s | A declining `Update` searched for the leader twice |
| Seed 31006 | `answered` | An export called a shortage of descriptors `invalid` |
| Seed 33002 | `forecast` | A write that committed and was dismissed between the snapshot and the look at the outbox was in neither |
| `drop-copy` | `stale_works`, `answered` | A fetched copy was never marked as verified, and a call cut by the drop was called `invalid` |
| Seed 33010 | `converges` | A device that lost its list of strands to damage was never sent a ticket, since its feed had been dropped |
| One simulated seed in about 900 | `converges` | Fresh reads no longer reach every voter, so an emptied one waited for the next commit |
| `sim --twice` | No seed replayed | A counter drew its random start before the simulation had seeded anything |
| Seed 32001 | `answered`; **not fixed** | On a starved machine one large write took over 30 s, while most payments were refused. It didn't repeat on a calm one |
| Seeds 32000, 32001 | `answered` | None: the rig sent to a voter that it had retired, and couldn't link a verdict to a trespass that got no reply |
| Seed 31007 | `stamp` | None: the check was wrong. It asked a query for the commit's position, where the manual promises it to a statement that writes |

Four more runs were void: in two the machine's own disk filled, and in two a volume could not be mounted afresh after a power cut.

## After the last fixes

These shared 32 cores with other work, at a load average of about 100. None had a violation.

| Commit | Seed and flags | Minutes | Requests | Faults |
|---|---|--:|--:|--:|
| f783deb | 32008, `--relayed --storage 5` | 4 | 160,066 | 89 |
| b212f06 | 33011, `--profile broadband --relayed` | 4 | 93,104 | 80 |
| b212f06 | 34001 | 5 | 220,174 | 108 |
| b212f06 | 33002, `--profile mobile --relayed` | 4 | 80,345 | 43 |
| f39e5e0 | 34003, `--relayed` | 3 | 97,125 | 92 |
| 98785df | 34004, without the four longest faults | 1.5 | 61,243 | 52 |
| 98785df | 34005, mostly disks and `drop-copy` | 1.5 | 45,681 | 44 |

At 98785df, 320 simulated seeds and 8 pulses passed too. **No run of 30 minutes was made.** In ten failovers, a killed leader cost 709 to 810 ms and a silent one 803 to **1,140 ms**.

[Aimed faults](aimed-faults.md) and [pulses](seeing-overload.md#pulses) have the simulation's findings.

## The long runs

The first run of 30 minutes, seed 90210 at 77ce871, broke `converges` after nine, where a million requests in short runs had found nothing. The leader was cloned, and the clone took its reservations at both relays.
When the clone stopped, the leader never asked for them again: only a ping asks, and a connection with traffic sends none. The voters went on committing over the sessions that they had, and no other device could reach the leader.
A connection that lacks a reservation it wants now pings whatever its traffic.

That clone had also been taken for its original, merely touched, since a new ext4 volume gave its files the same inode numbers. A roll call then returned the seat to it while the original was running.
No wrong answer came of it, but two processes with one seat can vote twice. The seal's birth time now tells them apart, on Linux. Elsewhere it still rests on inodes.

On six real machines at 3b5563d, with 26 power cuts, partitions and pauses, 303,196 requests showed no violation.

Three runs of 30 minutes followed, at 3b5563d. None lost a commit or gave wrong data, but two had one violation each, and both are open.

| Seed | Requests | Faults | Violation |
|---|--:|--:|---|
| 90210 | 2,924,916 | 570 | `converges`: adding a host failed for 90 s, with "the name "host-…" is taken in this strand". Our guess is a repeat of an attempt that had partly committed |
| 90211 | 2,577,675 | 547 | None |
| 90212 | 2,976,372 | 573 | `answered`: a phone's fresh read failed with `conflict`, which no fault explains |
