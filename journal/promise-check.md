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

A later reading, of the project's goals and the whole manual, added these. [Fault testing](fault-testing.md#side-strands) says how they are judged.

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

Three runs of 30 minutes followed, at 3b5563d. None lost a commit or gave wrong data, but two had one violation each. Both have since been fixed: see [invitations](invitations.md#commands-that-are-interrupted) and [remote transactions](remote-transactions.md#a-read-that-conflicted).

| Seed | Requests | Faults | Violation |
|---|--:|--:|---|
| 90210 | 2,924,916 | 570 | `converges`: adding a host failed for 90 s, with "the name "host-…" is taken in this strand". Our guess is a repeat of an attempt that had partly committed |
| 90211 | 2,577,675 | 547 | None |
| 90212 | 2,976,372 | 573 | `answered`: a phone's fresh read failed with `conflict`, which no fault explains |

## With the later faults

These ran on two machines of 8 cores, two to four at a time on each, at load averages of 20 to 80. The product changed all the while. A `+` means that the rig was ahead of that commit.
A run stops early when something fails to mend. *Aimed* runs had only a few kinds of fault, through `--only`.

| Commit | Seed and flags | Minutes | Requests | Faults | Violations |
|---|---|--:|--:|--:|---|
| 01a2edf | 41001, `--rate 2000` | 18 of 30 | 1,188,158 | 323 | The host's name was taken, as in 90210 |
| 01a2edf | 41002, `--relayed --profile mobile --rate 800` | 30 | 715,124 | 428 | None |
| 01a2edf | 41003, `--relayed --storage 5 --profile broadband --rate 1500` | 30 | 1,019,971 | 442 | None |
| 89be290+ | 41011, aimed at `restore` and `evict` | 1.5 | 34,931 | 3 | A |
| 89be290+ | 41012, aimed at `ex-admin`, bans and caps | 1.5 | 42,759 | 9 | None |
| 89be290+ | 41013, aimed at quotas and successors | 1.5 | 30,768 | 2 | None |
| 89be290+ | 41014, `--rate 1000 --relayed --skip evict` | 30 | 1,081,391 | 626 | None |
| a6fac8f+ | 41015, aimed at `recover-with-key`, `evict` and others | 2 | 57,501 | 15 | A |
| a6fac8f+ | 41016, the same without `evict` | 2.5 | 47,747 | 55 | B |
| 818860f+ | 41021, `--rate 1500 --skip evict` | 30 | 1,674,279 | 645 | B |
| 3afb8be+ | 41022, aimed at clones and rollbacks | 3 | 83,942 | 50 | None |
| 33bbd39+ | 41023, aimed at results, disks and `evict` | 4 | 97,606 | 79 | B |
| bf18d9a+ | 41024, `--rate 1000 --relayed --profile broadband` | 9 of 30 | 306,277 | 207 | C |
| bf18d9a+ | 41025, `--rate 1200 --storage 5` | 7 of 30 | 358,245 | 183 | C |
| 82d8192+ | 41026, aimed at touched and emptied disks | 3 | 62,641 | 78 | None |
| ccca0d0+ | 1, as in CI | 1 | 70,446 | 36 | None |
| 0bd280f | 42001, `--network` over both machines, with two voters killed once | 2 | 149,904 | | None |
| 0bd280f+ | 41027, `--rate 1200 --storage 5 --relayed` | 6 of 30 | 410,448 | 176 | B, D, and the rig's own: it didn't expect the founder to stop voting beside three hosts |
| 0bd280f+ | 41028, `--rate 800 --relayed --profile mobile --skip evict` | 30 | 683,097 | 631 | D, E |
| e79357a+ | 41029, aimed at large writes | 5 | 144,020 | 155 | None |
| 592b76b+ | 41030, `--rate 1500` | 30 | 1,759,110 | 583 | B, D, F |
| 592b76b+ | 41031, as 41027 | 0.5 | | | Void: stopped, to take the rig's fix |
| af6cc88+ | 41032, as 41027 | 26 of 30 | 1,374,174 | 475 | B, F, G, H |
| af6cc88+ | 41033, aimed at phones and surges, on the mobile profile | 6 | 108,335 | 153 | None |
| 10ced23 | 41034, aimed at clones, recoveries and hosts | 12 | 403,960 | 257 | None |
| 10ced23 | 41035, `--rate 1200 --relayed --profile broadband` | 16 | 544,598 | 347 | None |
| 2c2d4b5 | 41036, as 41027 | 6 | | | Void: stopped for a newer commit |
| a473afb | 43001, `--rate 1500` | 11 of 30 | 695,457 | 318 | J, K |
| a473afb | 43002, `--rate 800 --relayed --profile mobile` | 3 of 30 | 168,133 | 143 | I |
| 314fcdc | 43004, as 43002 | 5 | | | Void: stopped for the fix of I |
| 00c3875 | 43005, 43006 and 43007 | 5 | | | Void: stopped for the last fixes |

The last runs had all of the faults, and were to last 30 minutes. **Two of eight were clean.** A seed that appears twice had other flags.

| Commit | Seed and flags | Requests | Faults | Breaches |
|---|---|--:|--:|---|
| a473afb | 43003, as 41027 | 1,233,864 | 527 | L |
| 5dca554 | 44001, as 43001 | 1,855,017 | 809 | None |
| 5dca554 | 44002, as 43002 | 734,070 | 624 | None |
| 5dca554 | 44003, `--rate 1000 --relayed --profile broadband` | 700,153 | 571 | K, M |
| e607119 | 44001 | 2,526,435 | 796 | O, 76 times |
| e607119 | 44002, `--relayed --profile broadband` | 1,597,548 | 709 | K |
| e607119 | 44003, `--relayed --profile mobile` | 1,036,262 | 546 | M, N |
| e607119 | 44004, `--storage 5` | 2,800,319 | 770 | O, 1,407 times |

On six real machines at e607119, under a plan of 19 power cuts, 5 partitions and 2 pauses, 390,285 requests showed no violation. In the seven runs that timed them, failovers took 768 to 805 ms.

| | Breach | Cause | State |
|---|---|---|---|
| A | `converges`: a host that had evicted a strand unheard was "added" again, and never got it | `hosts add` didn't ask a host that still had a seat | Fixed |
| B | `converges`, in `calm`: a read blamed a slow disk | Its caller's own deadline had ended the wait | Fixed |
| C | `converges`: a removed device that joined again stayed removed | A read sent before the join was answered after it, and believed | Fixed |
| D | `stale_works`: the original of a cloned disk refused stale reads | Giving way to its clone counted as being restored | Fixed |
| E | `snapshot`: **`recover` lost seven positions that had been read,** though a running voter had stored them | Inferred from the logs: a clone had just held that voter's places at the relays, and the survey asks only once | It now asks for 15 s, and names the voters that it never heard. One that is out of reach for longer is a stated limit |
| F | `converges`: copies of 120 to 140 MB took over 90 s on loopback links | On a short path, waiting for a core was taken for a queue | Fixed |
| G | `monotonic`: a read on a new copy was one position behind a fresh read made with no copy | The copy needn't reach what a voter has shown the device | Fixed |
| H | `answered`: a fresh read waited over 30 s | The device was two recoveries behind, and checked each in turn | Fixed |
| I | `converges`: a device with only TCP was cut off for good after both relays restarted | Its sessions' probes took every retry, so it never sent the ping that dials again | Fixed |
| J | `converges`: a former voter took 90.5 s to accept a recovery | It must run for 12 s to do so, and was killed, paused or cut off eight times meanwhile | **Open.** It mended by itself. Either the check should outlast a restart, or the fault asks too much |
| K | `serializable`: a queued write was rejected for a balance that the true history never had | Inferred: a former admin's history judged it. A device that goes back sends its commits again, but not its rejections | **Open.** The manual now says that such a rejection stands, since a payer may have acted on it. The check still counts it. That the two later cases have this cause is inferred from their form |
| L | `converges`: a storage device stayed `catching_up` for over four minutes, with no copy running | Not found. It had only TCP, as in I, and had been emptied, restored and cloned within 30 s | **Open** |
| M | `converges`: after `recover-with-key`, a storage device answered `no_quorum` for 90 s. That side strand could then not be audited | Not found. Both runs had seed 44003 | **Open** |
| N | `stale_works`: a device refused one stale read, as "restored or copied" | Not found | **Open** |
| O | `no_quorum`: with no majority, a phone's payments were refused as `overloaded` | Not traced. We suspect the refusal of a standing line before numbering. None of those that we read was sent | **Open** |

A, C, D, E, J and K needed the new faults, I a node with only TCP, and B the new check. F showed only after 25 minutes, when the strand had grown.

| Commit | Simulated seeds | Failed | Cause |
|---|---|---|---|
| a6fac8f | 400 from 600,001 | None | |
| b779301 | 1,500 from 601,001 | 2 | A deaf former leader held off every election. A resting leader with a full disk kept the lead. Both fixed |
| 78b7ad4 | 1,200 from 603,001 | 4 | Three: a read error left a doubt unrecorded, so it got no verdict. One: a leader that was removed while cut off called its laggard for ever. Both fixed |
| 82d8192 | 1,000 from 605,001 | 7 | The same two |
| e79357a | 1,000 from 607,001 | 2 | Results were lost to a read error, now fixed, and to a leader that had copied pages, now a stated limit |
| 4347013, dd86322, 10ced23 | 900 each from 609,001, 611,001 and 613,001 | None | |
| a473afb | 600 from 700,001 | None | |
| 7263c08, 5dca554 | 300 each from 701,001 and 702,001 | None | |

CI plays 320 seeds, so it would have missed most of these. At a473afb its seed 230 failed, where a leader with a hung disk found no heir. That is fixed.

Two checks changed, and a second reader judged each. The one for lost results was first narrowed to keyed writes, which that reader refused, since it hid the read error too. It now excuses a loss only while a voter may have copied pages.
The canary became eight small writes when large ones began to lie sealed in the log: the control in `TestRemovalOutlastsCompactionAndNewVoters` had started to fail, about one time in eight.

## After the first fixes for correctness

A model that wrote none of the code ran these at 5599ae0, on a machine with a load of 45 to 115 on 32 cores. None lost or doubled an acknowledged commit, or gave a wrong read.

| `strandlab faults --rate 400` | Operations | Verdict |
|---|--:|---|
| Seed 61001, the four recoveries, stopped at 7 min | 196,063 | Failed: a volume gave EIO after a power cut, and its node never restarted |
| 61002, all, stopped at 2 min | 56,516 | The same |
| 61003, all, stopped at 3.5 min | 108,512 | Failed: [a fetched copy ended a transaction](bugs/fetch-copy-expires-transaction.md), and `queueLarge`'s false breach |
| 61004, the four recoveries, 12 min | 360,324 | Clean |
| 61005, all, 9 min | 275,461 | Failed: a keyed repeat's results, and a late `no_quorum` |

Its own load and checker judged 72,269 payments in seven more runs, and raised two flags: conflicts that name no statement, and `internal` during `copy drop`. [open-leads.md](open-leads.md) has what is still open.

What the fixes cost at 2e64ab5, in three runs that alternated with 9df918d on an idle machine:

| Commits a second | 9df918d | 2e64ab5 |
|---|---|---|
| `peak --clients 256` | 16,110; 17,113; 17,997 | 16,288; 16,973; 15,500 |
| `peak --clients 40 --shape payer` | 3,175; 2,993; 3,175 | 2,918; 2,764; 2,916 |
| `hammer --shape rowid` | 333; 333; 332 | 330; 325; 330 |

Interactive payments are 8% slower in every pair. Which fix costs that was not traced.

## At e486eaf

| `strandlab faults --rate 400` | Operations | Verdict |
|---|--:|---|
| Seed 72001, the four recoveries, 30 min | 793,707 | Clean |
| 72002, the same | 782,054 | Clean |
| 72003, all, stopped at 8.5 min | 198,583 | Failed: a `no_quorum` after 7.6 s, and two checks that [were themselves wrong](fault-testing.md#refusals-that-any-fault-explained) |

## After the fixes for disks, stalls and sleepers

| `strandlab faults --rate 300`, all faults, at a5ddaa2 | Operations | Verdict |
|---|--:|---|
| Seed 72011, stopped at 8 min | 189,332 | Failed: [a node crashed as it started](bugs/checkpoint-during-open-crashes.md), since fixed |
| 72012, 15 min | 367,321 | Clean |

What all the fixes cost at bc95ef8, in three runs that alternated with 9df918d. The machine was slower than in the table above, for both.

| Commits a second | 9df918d | bc95ef8 |
|---|---|---|
| `peak --clients 256` | 13,974; 13,401; 12,372 | 11,972; 11,523; 10,948 |
| `peak --clients 40 --shape payer` | 2,220; 2,175; 1,949 | 2,169; 2,058; 2,054 |

One-shot payments are 12 to 14% slower in every pair, where they were level at 2e64ab5. Which fix costs that was not traced.

At fa10517 the four recoveries were clean for 30 minutes on seeds 72021 and 72022. A model that wrote none of the product checked a record of its own, of 298,627 events, 59,410 commits and 819 faults.
No commit was lost or doubled, and no read was wrong. It found [a false verdict](bugs/recovery-rewrites-keyed-verdict.md) and [a missing one](bugs/removed-sleeper-resends-for-ever.md).

## After the fixes for memory, moves and rival recoveries

Models that wrote none of the product checked records of their own. At fa10517 that was 316,000 records, 108,000 commits and 415 faults, with no commit lost or doubled.
At 4874e27 it was 1.35 million records, 171,500 commits and 313 faults, and no promise was broken. That checker was never tried on a planted bug, and it had no power cuts or hung disks.

| `strandlab faults --rate 400`, all faults, beside a run of CI | Operations | Verdict |
|---|--:|---|
| a48c33c, seed 73001, stopped at 2 min | | Failed: [a host that was added again stored nothing](bugs/readded-host-stores-nothing.md) |
| With that fixed, 22 min | 631,410 | Failed: [a first statement's `snapshot_expired`](bugs/first-statement-loses-its-snapshot.md), once |
| a48c33c, 73002, `--relayed --profile mobile`, 22 min | 368,671 | Failed: the same, twice |

Five runs of 30 minutes then went side by side at a215e81, at a load of about 90 on 32 cores. **None was clean.** None showed a lost or doubled commit, or a wrong read. They have not been repeated since the fixes.

| Seed and flags | Operations | Faults | Breaches |
|---|--:|--:|---|
| 44001, `--rate 1500` | 1,660,765 | 710 | P, Q, T |
| 44002, `--rate 1000 --relayed --profile broadband`, stopped at 22 min | 633,471 | 483 | P |
| 44003, `--rate 800 --relayed --profile mobile`, stopped at 12 min | 231,486 | 163 | P, R |
| 44004, `--rate 1500 --storage 5`, stopped at 17 min | 989,312 | 369 | Q, S |
| 73005, `--rate 400` | 774,045 | 733 | U |

| | Breach | Now |
|---|---|---|
| P | A disk restored from before a recovery never became whole | The fault lacked the user's `join`, and [now has it](changed-tests.md). Six minutes of only these two faults were clean |
| Q | [A first statement's `snapshot_expired`](bugs/first-statement-loses-its-snapshot.md) | Fixed. Three runs of only that fault were clean, where the same three had had three breaches |
| R | [A queued write committed after later ones](bugs/revived-write-commits-late.md) | **Open** |
| S | A voter that was emptied just after a recovery waited for another `join` | **Open**, with no test |
| T | `catching_up` after 25 s, from a device that was current | **Open**, and not traced |
| U | [A host that was added again stored nothing](bugs/readded-host-stores-nothing.md), in a second way | Fixed |

The simulation was clean on 1,500 seeds from 5,000, at d8747fd.

What all the fixes cost at 5f20ce4, in three runs that alternated with 9df918d on an idle machine:

| | 9df918d | 5f20ce4 |
|---|---|---|
| `peak --clients 256`, commits a second | 16,596; 17,662; 17,063 | 14,897; 13,438; 12,374 |
| `peak --clients 40 --shape payer` | 2,909; 3,098; 2,912 | 3,057; 2,834; 2,287 |
| `hammer --shape rowid` | 366; 372; 371 | 372; 365; 366 |
| A small `cold`, median ms: first payment | 246; 247; 247 | 227; 246; 227 |
| The same, far behind | 239; 240; 244 | 224; 226; 231 |
| The same, a join | 349; 346; 345 | 344; 360; 344 |

One-shot payments are 10 to 27% slower. At fa10517 they were 6 to 14% slower, and profiles of the two showed no single cause.

## After the last round of fixes

Runs of 30 minutes, side by side, with the flags above. The load on 32 cores was 100 to 200 for the first column, and 60 to 150 for the second.

| Seed | At 2cb30b7 | At 4b07fc0 |
|---|---|---|
| 44001 | V, and stopped at 18 min; 360,033 operations | Clean; 1,700,483 |
| 44002 | Clean; 800,830 | Y; 860,038 |
| 44003 | Clean; 662,011 | Z; 660,973 |
| 44004 | W, X; 1,234,298 | Clean; 1,800,568 |
| 74001, `--rate 400` | | Clean; 806,224 |

None showed a lost or doubled commit. A seed does not fix a run's timing, so a clean one doesn't show that an earlier breach is gone.

| | Breach | Now |
|---|---|---|
| V | [A fresh link expired on a new only voter](bugs/link-expires-on-new-voter.md) | Fixed, unless that has restarted or has no relay |
| W | A voter's `catching_up` reached the caller of a remote read | Fixed (e629369) |
| X | `no_quorum` after 5.05 s, where two searches added up | Fixed (e629369) |
| Y | [A removed device's stale reads didn't say that they lacked its commit](bugs/removed-repeat-not-own.md) | Fixed. The seed was then clean at 67789f8, over 931,649 operations |
| Z | A new voter's copy was not done in 90 s, nor in 280 | **Open.** A copy [stays with a donor that has retired](bugs/copy-stays-with-retired-donor.md), and [a wandering delay](bugs/wandering-delay-slows-copy.md) can slow it from any |

Of the earlier breaches, R, S and U are fixed in the forms that showed, and T is still untraced.

A model that wrote none of the code checked a record of its own at b4fa4df and 9c5784e: 500,444 records, 55,167 commits, 299 faults and 14 recoveries, with power cuts, 3 and 5 voters, and rolling upgrades from 9df918d. Its checker caught 19 of 19 doctored records. No commit was lost and no answer was wrong. It found [one breach](bugs/idle-grant.md). It could not judge scale, overload, hosts, the Go interface, rollbacks beneath the file system or disputed recoveries.

The same runs were made once more, on a machine at three to four times its load:

| Seed | At | Operations | Faults | Breaches |
|---|---|--:|--:|---|
| 44001 | 1012539 | 1,332,838 | 701 | None |
| 44002 | 1012539 | 801,143 | 618 | None |
| 44003 | 1012539 | 668,110 | 550 | None. That code had a fix for part of Z, which was then undone |
| 44004 | 975d36b | 1,384,734 | 721 | [Two stale reads were refused](bugs/late-mark-refuses-stale-reads.md). **Open** |
| 75001, `--rate 400` | 1012539 | 684,735 | 699 | None |

Two more models that wrote none of the code checked records of their own, with five voters, one-way cuts, hosts as voters and mixed releases. At 98e08e5 there were 765,135 records, 78,460 commits and 404 faults. At 1012539 there were 395,501 records, 42,225 commits and 206 faults, and the checker caught 17 of 17 planted faults. No commit was lost or doubled, and no read was wrong. The first found [an outage](bugs/stranded-leader-keeps-lead.md), now fixed. In the second, a device of 9df918d was told that a committed key's repeat was rejected, which is probably [the fault under an earlier leader](bugs/await-old-leader.md). They didn't judge speed, scale, the SQL dialect, the Go and mobile interfaces, quotas, or rollbacks beneath the file system, and mostly ignored reads that failed.

What all the fixes cost, in three runs that alternated with 9df918d on an idle machine:

| | 9df918d | 1012539 |
|---|---|---|
| `peak --clients 256`, commits a second | 18,117; 20,157; 16,005 | 13,729; 9,895; 12,304 |
| `peak --clients 40 --shape payer` | 3,266; 3,192; 2,982 | 2,974; 2,345; 2,509 |
| `hammer --shape rowid` | 373; 373; 373 | 369; 367; 366 |
| A small `cold`, at 350561b: far behind through Go, median ms | 240; 239; 238 | 227; 225; 230 |

One-shot payments are 23 to 51% slower, and interactive ones 9 to 27%. The cause is not known. In the worst run the machine waited 15 s for its host's cores, and in the others under one. At 4b07fc0 the same comparison gave 20 to 31%, and 9 to 16%.

## After the restart rule and the light device

A model that wrote none of the code used a recorder and checker of its own, through HTTP alone. Real processes ran on loopback: two relays, three voters of which one was a host, three devices with a copy, one without, and guests. They shared 32 cores with other work, at load averages of 70 to 160.
Three kinds of fault overlapped: of processes (kills, reboots, pauses, stops, relay deaths, no majority), of one voter's disk at a time (emptied, restored, rolled back with or without witnesses, cloned, `vouch`, eviction, removal), and of members (the same disks, dropped copies, races for a link, removals).

| Promise | How it was judged |
|---|---|
| A commit is durable, once, at its position, in real-time order; its results and rejections are true; refusals are final | Against a replay of the final ledger, which has no unique index to hide a double. Every replica must agree |
| Reads show one true state, are labelled truly, never go back, are fresh with or without a copy, and have their own writes | Each read gives all balances |
| A keyed Hrana request is one commit with one outcome | Three writes with no `BEGIN`, repeated or withdrawn |
| A call that is cut off never denies a commit | Deadlines of 1 to 40 ms, stops and kills |
| Queued writes get true verdicts, in order; an id outlives its disk | Every id is awaited, also those of emptied disks and deleted clones |
| A removed device commits and reads nothing; a link works once, and not if expired or revoked | Positions, and a search of its disk |
| No majority means no commit or fresh read, while stale reads and queueing work | Requests that lie within an outage |
| An old disk loses nothing, and mends; a removed host erases its copy, and can return | The above, and the host's folder |
| After a restore, later keys and ids say `undone`, and earlier ones don't | Up to 480 of them, once the load has ended |
| A frozen history stays whole through kills, and the chosen one goes on, with the queued write | One script in each run, with no load. Even seeds keep the old history |

| Commit | Seed | Seconds | Records | Commits | Faults | Breaches |
|---|--:|--:|--:|--:|--:|---|
| f2db2548 | 1 | 15 | | | | Void: a paused node died of SIGHUP as the rig's shell exited |
| f2db2548 | 1 | 15 | 8,899 | 2,525 | 11 | Two doubts |
| f2db2548 | 2 | 100 | 69,578 | 16,298 | 33 | **An emptied device,** and two doubts |
| f2db2548 | 3 | 120 | | | | **An emptied device** |
| f2db2548 | 4 | 120 | 48,591 | 12,714 | 57 | None |
| 1f525e39, with the fix | 2, 3, 5, 6 | 100 to 180 | 246,763 | 67,403 | 268 | None |
| 6f9e0a51 | 7, 8, 9 | 150 | 216,308 | 63,715 | 203 | None |
| 22eb8b5a | 20, 21 | 150 | 145,688 | 44,747 | 143 | None |

**A device that was emptied soon after joining never found its strand again.** A node let 5 s pass before filing its tickets, and no voter calls on a phone. In seed 2 it was emptied after 1 s. In seed 3 it was after 6 s, but a relay had died just before the fifth, which presumably held the filing up.
A join now files at once (`TestAPhoneThatIsEmptiedJustAfterJoiningFindsItsStrand`). A host still waits, since its guests come in crowds. Making `join` wait for the relays would close the window that is left, but let a dead relay hold up every join. The manual states it.

**The outbox said `rejected` of four keyed payments that were made.** Each had got `unknown_outcome`, was settled as never committed, and then committed when its client repeated it. [A doubt leaves its key free](one-key-one-outcome.md) by design, so the check was wrong, and the manual silent.
From seed 3 on, the check excuses only a doubt's `no_quorum`, and only if a later attempt under that key wasn't refused. [Another model](changed-tests.md) has judged that change.

The checker caught all 19 planted records in each of the last seven runs. A program whose replicas ignored the read index broke `fresh_read` 44 times in 15 s. [The same plant for devices with no copy](light-device.md#review) showed nothing.

**Not judged:** levels and upgrades; the light device itself, and the Go and mobile interfaces; power cuts, full disks, partitions and wrong clocks; five voters; `--trust-disk`; forced evictions; `maybe_undone`; a restore or recovery under load; former admins; live queries and reads of queued writes; capabilities; the 5 s to `no_quorum`; and the figures of scale.
A reboot here only loses the note in memory, and a rollback overwrites files in place, which a node may notice more easily than one beneath the file system.

## After the node's hot path was rebuilt

A model that wrote none of that code ran the same recorder and checker. The first three runs began at a load average near 100. From seed 32 on it added these, beside the earlier faults:

| Added | How it was judged | Cases |
|---|---|--:|
| Payments by a default `BEGIN`, the moment a device wakes from a pause, stop or kill, 12 MB behind | An answer stamped `Behind` is current, and the next stale read doesn't go back on it. The commits join the ledger's replay | 213 answers, 120 commits |
| Live queries under load | Each result is the true state at its position, which never falls | Over 200,000 |
| Live queries on idle strands, whose leaders, standbys and relays die, restart or pause | The next commit shows within 5 s. The slowest took 1.09 s | 704 |
| An index built on the ledger, or on 150,000 rows that keep changing | It has exactly the table's rows | 124 |
| All voters killed at a verdict, half the time with a follower paused. Any two return first | The ledger's replay | 48 |

| Commit | Seed | Seconds | Records | Commits | Faults | Breaches |
|---|--:|--:|--:|--:|--:|---|
| d92ff94e | 30, 31 | 150 | 88,893 | 18,630 | 128 | None |
| d92ff94e | 32 | 120 | 43,407 | 5,529 | 86 | Four live results, by a wrong rule |
| 877a00b8 | 33 to 36 | 200 | 361,124 | 48,583 | 609 | None |
| 3bded1e8 | 37 to 39 | 150 | 243,736 | 33,317 | 352 | None |

In seed 32 four live queries outlived the load and showed the closing restore, which the new rule compared with the ledger. It now compares such a result with the export, and the same record passes. No second reader has judged that change. The checker caught every planted record: 19 in each of the first two runs, and with that change 22 in each of the others.

Reading found what the runs didn't: [a leader could die with the news of a commit](idle-watchers.md#a-leader-could-die-with-the-news), which then took up to 27 s to reach an idle live query. That is fixed in 877a00b8.
It found nothing in the holding back of commit notices, the order of frames, the retiring of segments, the shedding of entries, lazy applying or the spacing of syncs.

**Not judged:** all that the last section lists, but for live queries. A kill loses what the log has only in memory, but not what it has written without a sync, so these runs can't show that a verdict waits for one.

### A live query that stood still

Two more runs at cd3b9edc, on seeds 40 and 41, had 30,863 commits and no loss or wrong answer. But in the second, one idle live query showed nothing for 150 s after all its voters were killed.
Forty watchers of one strand never did that. Four watchers each of 42 small strands, on crowded cores, did so 6 times in 168.

A live query that began just after a read didn't wake its follower, which already had the right pace. So that slept on for its idle 20 minutes, and neither checked its source nor asked for cover. It now wakes whenever its plan was made for a strand that nobody watched.
The same 168 then all passed, and `TestALiveQueryThatBeginsJustAfterAReadOutlivesItsSource` failed before.

Two runs of 100 s at 5b48ffb7, after that fix, on seeds 42 and 43, had 19,575 commits and no breach.

## After early verdicts, pools and history

A model that wrote none of that code used a new recorder and checker, through HTTP and the command line. Real processes ran on loopback, behind a proxy that added 10 ms each way:
two relays, a pool of five hosts with 608 strands, five devices of which one had no copy, and guests. Hosts, relays and devices were killed, paused, cut off and emptied, a leader often at the moment of a verdict. In each run one host died, and the pool replaced it.
Payments, reads, live queries, change feeds, exports of the past, migrations, removals and links were judged against a replay of each final ledger.

| Commit | Seed | Seconds | Commits | Faults | What the checker flagged |
|---|--:|--:|--:|--:|---|
| f4ee784c | 1 | 130 | 10,902 | 27 | A, B |
| 2d40e0c7 | 2 | 130 | 11,469 | 26 | Nothing |
| 005fd0ed | 3 | 130 | 11,175 | 24 | A |
| 005fd0ed | 1 | 130 | 11,274 | 25 | Nothing |
| 6a05ba32 | 4 | 70 | 6,596 | 14 | Nothing |

No commit was lost or doubled, and no read was wrong. The checker caught all 27 doctored records in each run. Two refusals are **open**, with no test:

- **A.** A fresh read on a host that the pool was just adding got `forbidden`. In the first run it worked a second later.
- **B.** A guest that had just joined asked for the change feed from its start, and got `history_gone`, with no fault under way. It was not traced, and may come from the following.

**A strand's history and its log overwrote each other's records.** No client saw it. It showed as one warning in each of two runs: a checkpoint had failed on "format 32", or 33.
Both kept their keys under `h` and the strand's id, in one store. So a voter's list of runs replaced its archived term, vote and log bounds, and the reverse. The log writes those only as it retires a segment or trims its archive, which short tests seldom reach.
The history now has `j`. So read the logs of a clean run too. One list of prefixes in the code would have prevented it.

**Not judged:** power cuts, full disks, clocks, rollbacks, undo, roles, draining, and the Go and browser interfaces. Six hundred strands idled for 45 to 80 s between payments, but no metric shows folding, so the runs don't prove that any was folded.

## Before the release

A model that wrote none of the code ran that recorder again, on shared cores, and after the first run added these:

- **Slow machines:** a leader or device runs a tenth of the time, or its link gains 150 to 200 ms each way and loses 3%.
- **An upgrade:** two relays, three voters and a device of 81810f18 are killed and replaced in random order, among payments and queued writes. Keys from before are repeated afterwards.
- **A browser:** Chromium pays, reads, queues and watches in the ledger that the others use, and is killed every 10 to 30 s.
- **Folding:** the builds of 9871894e have an overlay that prints a line at each folding and reopening, and changes nothing else.

| Commit | Seed | Seconds | With | Commits | Faults | What the checker flagged |
|---|--:|--:|---|--:|--:|---|
| d476f35e | 5 | 150 | | 11,256 | 29 | Nothing |
| d476f35e | 6 | 170 | Slowness, the upgrade | 14,932 | 31 | A once; C, D |
| 9871894e | 7 | 150 | Slowness, the browser, 696 foldings | 13,975 | 27 | A twice |

No commit was lost or doubled, and no read was wrong. The checker caught all 27 doctored records in each of those three. B did not recur, and is still untraced.

- **A is open,** with no test. A fresh read on a pool's host gets `forbidden`. In seed 6 its reads of that strand gave `not_found` before, and succeeded from half a second later, so it was joining.
  The guess is that it asks before its invitation is redeemed. The answer should be `catching_up`.
- **C** was the checker's mistake. It expected the upgraded strand to stop while the pool's hosts were paused, though that has its own voters.
- **D** was five answers of `upgrade_required`, during the upgrade, as the manual says. The checker now allows that code for that strand and time. No second reader has judged the changes for C and D.

Reading all of the `consensus` package, and the mending of history and `undo`, found no loss or wrong answer. A voter whose disk was emptied still takes its new seat without waiting for the history, and fetches that in the background.

**Not judged:** power cuts, slow or full disks, clocks, rollbacks, clones, `recover`, `undo`, `restore`, roles, draining, the Go and mobile interfaces, and a browser's interactive transactions. The browser met no upgrade.
Feeds, small keys, contention, the device's half of early verdicts, and what a copy does to a voter's log were not read again.

## After busy voters and rationed backlogs

A model that wrote none of the code compared the project's goals and the guarantees with the list at the top, and ran `strandlab faults` as root on shared cores. It used that recorder and checker, and none of its own. Each seed ran once.

| Commit | Seed and flags | Minutes | Requests | Commits | Faults | Violations |
|---|---|--:|--:|--:|--:|--:|
| 396f0e4c | 350701, `--rate 400 --relayed` | 8 | 167,878 | 37,192 | 195 | 0 |
| 64e4430e | 350801, `--rate 600`, aimed at overload, lost majorities and emptied disks | 4 | 90,892 | 27,224 | 102 | 0 |
| d7cdf7ea | 351001, `--rate 400 --relayed --profile broadband` | 12 | 229,152 | 62,593 | 270 | 0 |

These don't clear [seed 340102](closing-the-losses.md#after-the-last-of-them), which failed on a busier machine. The last run judged this many cases:

| Promise | Cases |
|---|---|
| A commit is durable, once, in one order that respects real time; no credit is spent twice | `durable` 62,618; `at_most_once`, `real_time` and `no_overspend` 62,593; `serializable` 103,505 |
| Refusals are final, and conflicts real | `refusal_final` 44,868; `real_conflict` 6,271 |
| Reads see one snapshot, which never goes back, and fresh ones every commit | `snapshot` 203,350; `monotonic` 118,653; `fresh_read` 55,394; `own_writes` 62,438; `live_query` 2,071 |
| Queued writes get one true verdict, in order | `settled` 67,233; `outbox_order` 11,703 |
| A removed device commits and gets nothing; a link works once | `removed_writes` 17,071; `removed_reads` 1,841; `capability` 5,500; `single_use` 295 |
| Without a majority, commits are refused and stale reads work | `no_quorum` 664; `stale_works` 49,968 |
| Every request is answered, and the replicas agree afterwards | `answered` 323,047; `converges` 3,163 |
| The change feed and past exports are true; a pool replaces a host | One `history` fault, and one `pool` |

**Not judged:** browsers, libSQL clients, upgrades, the time of a failover, and anything at full size. The last run drew no `no-majority`, `voters-hung-disks` or `recover-with-key`, which the first did. Nothing shows whether a voter said that it was busy, or a relay made newcomers wait.

Reading the changes since 8946a050 found no loss or wrong answer, but these:

| Finding | State |
|---|---|
| At a busy host, a device that claimed a long wait took all 1,400 turns, and 140 honest readers got none | Eased: one turn in four goes to the lowest rank. The ranks between can still be starved |
| A full line of readers made all of 100 payers turn themselves away | Fixed |
| `members` didn't fall back on its copy beside busy voters | Fixed |
| A relay can forge "busy", and so turn `no_quorum` in 5 s into `overloaded` in 15 | A stated limit |
| A voter that restarts just after taking a new seat votes before it has the last stretch of history, since only memory holds it back | **Open.** Read, and not run |
| Each probe that names an outline has the leader walk the roster on its loop, with no ration | **Open.** Read, and not run |

The browser's program is now rewritten after it is built. As a check, the short tests of nine of Go's packages, among them `reflect`, `math` and three of `crypto`, and of our `session` and `courier`, were rewritten so and run in Node.js. All passed. `encoding/json` gave no verdict, since Node.js refused its test's HTTP request.

## At bdce1856

A model that had written none of the code recorded 713,992 requests and stream events, with 54,266 payments, in six runs with one to five voters on thin volumes. There were 317 faults: regrants, failed syncs, cuts, kills, rollbacks, power cuts, loss, full disks and pauses.
No commit was lost, repeated or reordered, and no read or verdict was wrong. One node [hung at its start](bugs/start-hangs-while-syncs-fail.md). It did not check removals, invitations, clocks, clones, recovery, pools or the deadlines.

## After the fixes since the fourth release

A model that wrote none of the product recorded 26 runs with one, three or five voters: 699,045 requests, 121,595 commits and 991 faults. Fourteen runs were at f1de0225, nine at d89d4ba2 and three at 12a9fb1b. Its checker caught all 33 faults that it planted in a record.

No commit was lost, repeated or reordered, but for 367 that 19 recoveries gave up, as the manual says. It found that the restore of a newer export puts all earlier queued writes in doubt, which is a known issue. It excused three kinds of flag after seeing them, and allowed 6 s for 5 and 36 s for 30.

The load was only 10 to 40 commits a second. It left out NAT, keys' expiry, damaged and cloned disks, roles, `vouch`, `choose`, migrations, pools, upgrades, Go, phones and browsers.

## After kept views, large migrations and deletion

A model that wrote none of the code listed what the project's goals, the README and the guarantees promise, and set each beside the checks of `strandlab faults`. The counts are of the cases judged in the three runs below.

| Promise | Checks, and cases |
|---|---|
| An acknowledged commit is durable, once, in one order that respects real time | `durable` 414,854; `at_most_once` 414,595; `real_time` 414,595 |
| No credit is spent twice; what a transaction saw held at its place | `no_overspend` 414,595; `serializable` 653,239; `provisional` 6,781 |
| Refusals are final, and conflicts real | `refusal_final` 259,912; `real_conflict` 33,641 |
| A read sees one snapshot, at a position that never goes back | `snapshot` 971,332; `stamp` 1,531,391; `monotonic` 561,730 |
| A fresh read has every acknowledged commit, and a stale one the device's own or a label | `fresh_read` 295,151; `own_writes` 269,999 |
| A live query shows a change within 5 s | `live_query` 6,904 |
| A queued write commits once, in order, or is rejected with a reason | `settled` 272,476; `outbox_order` 46,240; `forecast` 21,501 |
| A removed device commits and gets nothing; capabilities hold | `removed_writes` 104,541; `removed_reads` 5,808; `capability` 30,065 |
| An invitation works once, and expires | `single_use` 1,355 |
| Without a majority, commits are refused and stale reads work | `no_quorum` 7,115; `stale_works` 218,366 |
| A running node answers within 30 s | `answered` 1,687,879 |
| Devices find each other behind NAT and after a relay's death, and agree when faults end | `converges` 17,659 |

### The runs

They had all default faults and `--rate 400`, on four cores each, which other work shared at a load average of up to 290 on 32. Each seed ran once. **None lasted 30 minutes:** there was time for 27.

| Commit | Seed | Minutes | Requests | Commits | Faults | `clean-reboots`, `sealed-rollback` | Failover: median, worst | Violations |
|---|--:|--:|--:|--:|--:|---|---|---|
| e26c1491 | 610103 | 27 | 647,736 | 202,811 | 613 | 2, 2 | 811 ms, 857 ms | None |
| e26c1491 | 610104 | 19 of 27 | 422,930 | 140,135 | 445 | 1, 0 | 970 ms, 1,582 ms | **1:** `answered` |
| a65a26cc | 610105 | 5 | 176,567 | 71,649 | 163 | 0, 0 | 832 ms, 872 ms | None |

Seeds 610101 and 610102 are void. They were stopped after two minutes at e677593b, to take a revert in consensus, and so have no audit. **No run has the fixes after a65a26cc.**
At e26c1491, 17 scripts for earlier bugs, of field networks, reboots, laptops and a pool's blackout, all passed.

### The stop that took 15 s

In seed 610104 a device got SIGTERM during a surge, and the rig killed it 15 s later, which ended the run. It was still waiting for its requests, as [the manual](../docs/operations.md) says that it does for 15 s.
Eight of them were answered after 13.6 s. One was still open, and the fault `large-write` ended in the same instant as the kill, so it was probably that write. Why those were so slow is not traced. A voter's disk was being cloned, a relay was capped, and the machine's load was at its highest.

So the rig's 15 s for a whole stop leave nothing beyond the node's 15 s for its requests. **Neither was changed then,** and [the node has been since](#two-bugs). A shorter wait would have cut off those eight. A check that is as strict would time the requests' end and the exit after it apart.

### What that record doesn't check

The rig has no confined member, pool-wide key, deletion, or migration of over 32 MiB, and neither has the simulation.

| Promise | Nearest check | Tests of its own |
|---|---|---|
| Kept views show one position, which never goes back, and work offline | **None** | `TestAStaleReadOfKeptViewsNeverGoesBack`, `TestKeptViewsAreWholeAndNoOlderAfterAPowerCut` |
| A confined member sees only its grants, and its files lose what is revoked | **None.** `capability` judges writes | `TestNoProbeTellsAConfinedMemberOfHiddenRows`, `TestAMembersFilesLoseWhatItIsNoLongerGranted` |
| A live query on a member's own rows misses no change | **None.** `live_query` watches replicas | `TestAViewOfOwnRowsChangesOnlyWithARowThatItsReaderOwns` |
| A photo commits with its row, is fetched whole, and keeps to its quotas | The fault `large-write`, for whole values only | `TestPhotosKeepToTheirQuotasAndGoWithTheirListings` |
| A large migration or restore is one commit, and other writes go on | **None.** The faults `migration` and `restore` use small tables | `TestAnOverhaulIsAtomicAtEveryEntry`, `TestALargeMigrationOutlivesItsLeaderWhileOthersPay` |
| Deletion erases the hosts' copies, and gives every write a true verdict | **None** | `TestWritesThatRaceWithADeletionGetTrueVerdicts`, `TestAHostThatMissedADeletionErasesTheStrandOnceItIsBack` |
| One paper key returns a member to all its strands, once | `single_use` and `removed_writes`, in `lost-device`, for an admin's key to one strand only | `TestOneKeyBringsAMemberBackToAllItsStrands` |
| A browser creates strands, and keeps every promise | **None** | `web/test/` |
| A key is spent after its life, and not run again | **None.** No run lasts a key's life | |
| Devices upgrade in any order while commits go on | **None** | `strandlab upgrade` |
| The sizes and rates, a relay's 15,000 devices, 5,000 returning phones, and 40 contending members | **None** | [Their own scenarios](../docs/performance.md) |

### A record of the newest features

So a throwaway script recorded those at e26c1491, through HTTP, on loopback: a pool of three hosts, two relays, an admin, and four confined members that kept two views each. They paid under keys, read, and posted and withdrew photos, while the admin rebuilt a table of over 32 MiB again and again.
One host at a time, and beside it one relay or member, was killed, paused, stopped or rebooted. Halfway, a new device took a member's place by its paper key. At the end the admin deleted the strand, under that load.

| Seed | Seconds | Requests | Faults | Payments | Reads of kept views | Photos fetched | Large migrations | Flagged |
|--:|--:|--:|--:|--:|--:|--:|--:|---|
| 1 | 90 | 12,904 | 40 | 4,469 | 4,728 | 752 | 13 | A; B by reading |
| 2 | 200 | 24,764 | 83 | 8,838 | 8,669 | 1,544 | 27 | B by reading |

No payment was doubled, no read was wrong or went back, and no migration was seen half done. The key worked once, the replaced device and the deleted strand committed nothing more, and the hosts listed no guest afterwards.

- **A. The admin's own copy lacked three acknowledged payments,** which were ordered just before her deletion. Its reads said that it lacked her commit. The hosts had erased the strand, so those rows are in no copy, and [the manual](../docs/operations.md#deleting-a-strand) now says that this can happen.
  The checker had taken that copy for the whole ledger, so it flagged the three and 225 reads that showed them. With the three added, all 225 agree. For seed 2 it added such payments, but there were none. No second reader has judged that change.
- **B.** After a removal or deletion, a stale read of kept views gave `forbidden`, and asked for `read`. It should give `removed`.

**Not judged there:** lost majorities, lost unsynced writes, bad disks and links, queued writes, live queries, quotas, leaks and browsers. No faults were planted to try that checker.

## With the newer features in the rig

A model that wrote none of the product listed the promises again, from the project's goals and the manual, and gave `strandlab faults` clients for those that its record lacked.
It then made the two fixes below, so those are not independently checked.

### The promises

The last column counts the cases that were judged in all of [the runs](#runs-with-them).

| Promise | Faults that aim at it | Checks, and cases |
|---|---|---|
| An acknowledged commit is durable, once, in one order that respects real time | All | `durable` 902,984; `at_most_once` 902,471; `real_time` 902,471 |
| No credit is spent twice, and what a transaction saw held at its place | `stampede` | `no_overspend` 902,471; `serializable` 1,522,593; `provisional` 18,528 |
| Refusals are final, and conflicts real | `surge` | `refusal_final` 459,586; `real_conflict` 85,774 |
| A read sees one snapshot, which never goes back, and a fresh one every commit | All | `snapshot` 2,308,378; `stamp` 3,646,746; `monotonic` 1,401,330; `fresh_read` 727,799; `own_writes` 714,135 |
| A queued write commits once, in order, or is rejected with a reason | `suspend`, `restored-disk` | `settled` 687,559; `outbox_order` 121,857; `forecast` 56,286 |
| A removed device commits and gets nothing, and an invitation works once and expires | `guest`, `teller`, `expired-invitation` | `removed_writes` 175,239; `removed_reads` 12,992; `capability` 47,858; `single_use` 2,349 |
| Without a majority, commits are refused and stale reads work | `no-majority` | `no_quorum` 3,636; `stale_works` 521,040 |
| A running node answers. Devices find each other behind NAT and after a relay's death, and agree in the end | `relay-death`, `outlast` | `answered` 3,830,065; `converges` 30,790 |
| A confined member is shown no other's row and no hidden table, and has none on its disk | `wallets` | `confined` 20,190 |
| Its reads, live queries and kept views show its whole view at one position | `wallets` | `own_view` 17,068 |
| That position never goes back, through a power cut too. Kept views work offline, and are no older than a fresh read | `wallets` | `monotonic`, `stale_works`, `fresh_read`, `own_writes` |
| A live query misses no change. It shows one within 5 s, which with no copy is timed only in a calm | `wallets`, and the quiet strands | `live_query` 11,105 |
| Kept views leave the disk at a removal or deletion | `wallets`, `paper-key`, `delete` | `removed_reads`, by a search of the files |
| A phone that wakes only to pay, by a visit, keeps every promise | `wallets`, which logs the letters that its phone wrote | All the ledger's |
| A photo commits whole with its row, and goes with it | `wallets` | `all_or_nothing` 45,599 |
| A large migration runs once, whoever asks, and it or a large restore takes effect whole, at one position, among payments | `large-migration`, `large-restore` | The same |
| One paper key returns a member to all its strands, once in each. The lost device then commits and gets nothing | `paper-key`; `lost-device` for an admin's key | `single_use`, `removed_writes`, `removed_reads` |
| A deleted strand commits nothing more, gives every write a true verdict, leaves its hosts' files, and stays readable in copies | `delete` | `deletion` 36; `removed_writes`, `settled`, `refusal_final` |
| A backup that was made under load brings a strand back, with nothing lost or doubled | `recover-from-backup` | `durable`, `at_most_once` |
| After clean reboots a majority needs nobody, even if requests were stuck | `clean-reboots`, `stuck-reboots` | `converges`, `answered` |
| A seal is spent once, though all its relays but one go back | `sealed-rollback`, `sealed-clone` | `durable`, `snapshot` |

**The record still doesn't check** browsers, upgrades, a key's life, `guests backup`, photos' quotas, the loss of one grant, a confined device's restored disk, a relay that lies other than by going back, or anything at full size. They have only tests or scenarios of their own.
The large table has 35 MB, so it takes the stages, but tries no limit. The side strands' nodes are killed, stopped, paused, cut off and lose power, one at a time. Their disks are never full or damaged.
A deleted strand's last commits may be in no copy. The checker then takes them from the acknowledgements, and only reads can contradict those.

### Does it catch anything?

Each of 21 new forged records breaks one check and no other, in `TestEachFlawBreaksItsPromiseAndNoOther`. These bugs were also planted in the program, one at a time, through a build overlay:

| Planted | Fault | Caught by |
|---|---|---|
| A confined member may select a table that it isn't granted | `wallets` | `confined`, 29 times |
| Now and then a stale read uses the earlier kept views under the new position | `wallets` | `own_view`, 11 times |
| A fresh read doesn't wait for the kept views | `wallets` | `monotonic`, 77 times |
| A commit doesn't note whose rows it changed | `wallets` | `live_query` |
| Kept files are never deleted | `delete` | `removed_reads` |
| A host doesn't delete a strand's pages | `delete` | `deletion` |
| A deleted strand rejects writes that had committed | `delete` | `refusal_final`, 3 times |
| A paper key leaves the lost device in | `paper-key` | `removed_writes`, `removed_reads` |
| A large migration flips one bit of one page | `large-migration` | `all_or_nothing`, 3 times |
| A stopping node waits 15 s for its requests, as it did | `stuck-reboots` | `answered`; and `converges`, since neither voter had sealed |

Two earlier plants passed unnoticed. By the code, neither had any effect: one widened a grant that is never looked up, and the other skipped one of two deletions of the kept files. The first and fifth rows replaced them.

### Two bugs

**The stop that took 15 s.** [Seed 610104's](#the-stop-that-took-15-s) was worse than slow. A node seals last, so one that is killed for being late leaves no seal, and a reboot then counts as a power cut. The last plant shows a strand stopping for that.
A node now waits 5 s for its requests, by when one that finds no majority has been refused. The rig's 15 s are unchanged. The price is that a request which needed 5 to 15 s more now gets `overloaded` or `unknown_outcome`.
Sealing beside the stuck request was not tried: a seal says that the disk has stopped changing.

**A mended disk was accused twice.** In seed 710101, `sealed-clone` had a voter's clone leave its mark at a relay, which then died. A peer accused the original, which caught up and took a new seat. A second later it lost power.
Its next run read the clone's mark at the relay that had come back, took that for a new rollback, and refused one stale read. With no majority in reach it would have gone on refusing.
A mark from a run that is older than one which has already found the disk old now costs no stale read. It still costs the seat, as before, so that no rule of voting changed.
The cause is inferred from the logs. `TestAMarkOfARollbackThatWasMendedCostsNoStaleRead` shows it in the witness alone, and it was not brought about again on real processes.

### Runs with them

Each seed ran once, on cores that other work shared, at load averages of up to 120 on 32.

| Commit | Seed and flags | Minutes | Requests | Commits | Faults | Violations |
|---|---|--:|--:|--:|--:|---|
| d66806d6 | 710101, `--rate 600`, before the new faults | 30 | 830,326 | 260,337 | 642 | **1:** `stale_works`, the second accusation |
| 4117df0c | 710111, `--relayed --profile broadband`, aimed at `wallets`, `paper-key` and `delete` | 10 | 148,705 | 55,038 | 8 | None |
| 4117df0c | 710112, aimed at `wallets`, large changes and `stuck-reboots`, with dying relays and wrong clocks | 18 | 367,410 | 145,337 | 276 | None |
| 4117df0c | 710113, aimed at `paper-key` and `delete` | 8 | 122,748 | 48,298 | 11 | None |
| 9dd2f20c | 29031, the command below | 8 | 322,729 | 112,125 | 173 | None |
| b7aee07e | 710102, `--rate 600 --failovers 0`, with every fault | 30 | 966,752 | 281,336 | 787 | **1:** `answered`. A keyed payment was told that it had committed but that its results were no longer kept, and no fault excuses that |

The counts of faults leave out the failures of the side strands' own nodes. In 710101's ten failovers the median was 829 ms and the worst 861.
Ten more, run beside 710102, had 849 and 1,002 ms. **So neither run of 30 minutes was clean,** though neither lost a commit or gave wrong data.

In 710102 the payment had committed just before its strand was deleted, and was repeated under its key just after. The answer was true, and the outbox gave its position. [A deleted strand keeps no results](../docs/formats/deletion.md), but the checker excused their loss only by a full disk. It now excuses it once a deletion has been asked for, and then passes that record.

While the new faults were being written, 13 short runs had one each, and some repeated a seed. Two failed, and both were put down to the rig, as [the changed tests](changed-tests.md#faults-for-the-newer-features) describe.
One of those showed that a large restore never commits while the leader changes every 5 s, as the manual implies. An attempt can then end with "the strand kept changing", where the cause is probably that a new leader lacks its parts.
CI has none of the six new faults, since a few dozen runs don't show them to be steady.

This repeats the check in about eight minutes, as root, on five cores:

```sh
go build -o bin/ ./cmd/... && printf '%s\n' '--duration 6m' '--duration 3s --only '{large-restore,large-migration,wallets,paper-key,delete,stuck-reboots} | xargs -P3 -L1 bin/strandlab faults --seed $RANDOM --rate 400 --failovers 0
```

### After the last change

That command ran on b2b7c1a5 with seed 720203, beside CI. **It had no violation,** in 305,419 requests and 176 faults. That is six minutes of mixed faults, and so not the two clean runs of 30 that were wanted.

`strandlab sim --seed 900001 --seeds 2000` ran on the same commit. **One seed failed, 901798, and it fails again when replayed.** It shows no wrong answer, but the strand never commits again.
Four of its storage devices have full disks, restart and then crash, within three seconds. All pass their roll calls, and then each of the three voters waits for the best log of its roll call, so none is elected in two hours.
Who held that log, and whether it still exists, was not traced. By reading, `vouch` ends the wait, but that was not tried. A rule for it touches what makes votes safe, so it was not changed in haste.
