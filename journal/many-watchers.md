# Two thousand watchers

## The problem

A device with no copy was sent a live query's whole result after any change to it, and a voter ran each watcher's queries again about every 2 s. A prototype measured a market of 2,000 wallets with 100 payments a second: the voters took 2.9 cores, sent 125 kB for each commit once two listings had been added, and the payee saw its payment after 5.7 s.

On a device with a copy, 1,000 live queries that each summed a member's payments took over 2 GB. Up to 682 could run at once, and each held a connection and its cache while it waited for its next 5 ms of a core.

## What travels

| Option | Finding |
|---|---|
| Changed rows | The example wallet's 285 kB was one JSON value |
| Pieces cut by a rolling hash, which the device names in each round that follows a change | The prototype: 2.9 kB down for each commit, but 8.5 kB up. After a quiet spell a change cost a second round trip |
| The same, but the voter remembers the names | Chosen: 1.6 kB up |

The voter keeps the names of each query's last nine results, and a hold takes its own from there as it begins. A device names its pieces only in a round that is not held: its first, or one at another voter.

A piece first ended where the hash had one value. A few pieces were then very long, and two tests of the edits' size each failed one run of 15. A piece now ends at the least hash within a longest length. These are 12,000 deletions of one random row, cut as a result of 170 kB is:

| A piece ends | Mean piece | New bytes: mean | p99 | Most |
|---|--:|--:|--:|--:|
| At one value in 512, after 256 bytes | 731 | 1,214 | 3,532 | 6,470 |
| At one in 128, after 64 | 190 | 377 | 1,011 | 1,846 |
| At the least hash from 32 to 1,024 | 597 | 853 | 1,948 | 3,441 |
| At the least from 32 to 512: chosen | 304 | 467 | 1,028 | 1,530 |

The price is 2.4 times as many names, which travel only in a round that is not held. The other figures here are from before that.

An index of results by digest would have been simpler. It would also tell a member whether anybody has lately been shown a result that it can guess, such as a balance. So the names are filed under the query and, if that asks who runs it, the device.

## What runs

A result is remembered until a commit names one of its tables, or changes the schema or the roster. One that didn't ask who ran it serves all with the same capabilities. One that asked for the time, the position or a random number is never given twice.

The prototype tried to rerun by the pages read. One payment then woke 413 of 2,000 watchers and ten woke 1,875, so it was not built.

Holds used to be `Watcher`s, so each commit walked all 2,000 under the replica's lock. The replica now notes one index for each table. The holds that one commit woke also all queued for a turn, in a list that is scanned whenever a turn ends. Only 16 of a strand's do now.

A commit's author and those that it names by `strand_notify` skip the crowd's rest. They keep their own, of four times their last look, and a commit that names over 16 hurries none of them. Otherwise one trigger could keep a whole market's queries running.

## Memory on a device with a copy

| Option | Judgement |
|---|---|
| A smaller semaphore | Eight endless queries would stop every other for 25 s at a time |
| A smaller share of the memory budget | The same, and it depends on the machine |
| Lanes by running time, as in a multilevel feedback queue | Chosen |

There are four lanes of eight: first runs, and those that last took under 0.1 s, under 2 s, or more. A run that outstays its lane moves to the next if that has room, and otherwise stops and waits there. Only the last option was built.

The bug's own script now stays under its 500 MB. Such queries still all run again after any write to their table.

## In the lab

The first commit is 240391eb. The prototype's rig, on loopback, then gave 1.13 cores, 4.8 kB down and 1.6 kB up for each commit, and a median of 20 ms until the payee saw it, in one run with members that could read. The changes were not measured one by one.

`strandlab market` has confined members, broadband's delays, and counts whole packets. Voters, relays and all 2,000 devices shared four cores of a machine whose load was about 50:

| Seed | Cores | kB for a commit | MB an hour | Payee sees it: median; p99 |
|---|--:|--:|--:|---|
| 1 | 1.36 | 6.2 | 2.0 | 118; 6,054 ms |
| 1 again, for 15 s with a profile | 1.94 | 8.3 | 2.5 | 70; 339 ms |
| 2 | 1.94 | 6.0 | 2.1 | 60; 299 ms |
| 3 | 1.84 | 6.5 | 2.2 | 73; 416 ms |

**The targets are missed.** No payment failed. The first run's 6 s was not seen again, and its cause is unknown. It is past the 5 s that a live query is promised.

In the profile, SQL took 59% of the leader's time. Each wallet's last payments are computed again every 2 s, from 50 scattered rows, and nearly always come out the same. The window doubles that query's cost, from 120 to 240 µs with warm pages.

| Lead | Expected |
|---|---|
| Note the keys that a query has sought in each index, and test a commit's rows against those | It would remove nearly all of those runs. Pages are too coarse, and SQLite has no hook for a seek |
| Run personal queries in every other look | About a fifth less, but a change that names nobody would take 4 of the promised 5 s. Not tried |
| Give the window a view's rows without decoding them | About a tenth |

Only the leader knows whom a commit names. A device goes on holding at the voter that last answered, so after the lead has moved it waits up to 2 s for news, until it next makes a round that is not held.

## A second reading

`TestConfinedMembersWatchOnlyWhatHasCommittedWhileVotersAndPhonesComeAndGo` stamps each row with its position, and checks every result that eight live queries have shown against the final table. Voters are cut off and phones sleep throughout. It found nothing in 40 seeds, and keeps three. Its first form failed in 8 of the 40, by putting a phone to sleep before its first result, which ends a live query as the manual says. The 6 s were not explained.

## Own rows

SQL took 59% of the leader's time, for personal results that nearly always came out the same.

| Option | Judgement |
|---|---|
| Note the keys that a query seeks | SQLite has no hook for a seek |
| Find them in its bytecode | It needs to know which instructions write which registers, and changes with the plan |
| Run personal queries half as often | It keeps the waste, and takes 4 of the promised 5 s |
| Read the view's text, and have the preupdate hook note whose rows a commit changes | Chosen, and the only one built |

A row's owners are the members whose ids are among its values, before or after. A view of one table whose `WHERE` demands its reader's id depends only on that member's rows. Anything that the reading doesn't know counts as the whole table, and so does a commit of over 256 rows. The hook looks only at tables that such a query has asked about, so other strands pay nothing. Only the leader knows the owners, so a device that hears of a new leader moves its hold there.

Cheaper looks would only have come more often, since a rest is a multiple of its look. So a hold now waits on its inputs, and a commit wakes only those that it concerns. A new listing still wakes all, and those are spread over 2 s.

Three smaller changes followed the profile and the packet counts.

- A hold asked for its read index after it had found news, which put a round trip between the voters on the payee's path. It now asks as it begins.
- An edit carried whole pieces: about 900 bytes for a new payment of 110. A voter that has the earlier result sends only the new bytes.
- A hold's first promise came after 250 ms, and each hold had a read index to itself. The promise now waits 2 s, and a crowd's holds ask together every 200 ms.

`strandlab market --duration 20s --seed 1`, once after each step, with the voters, relays and 2,000 devices on four cores:

| After | Load | Cores | kB for a commit | MB an hour | Payee: median; p99 |
|---|--:|--:|--:|--:|---|
| Nothing | 27 | 1.90 | 6.0 | 2.04 | 96; 321 ms |
| Own rows | 71 | 1.32 | 6.2 | 2.10 | 57; 258 ms |
| The early read index, with a profile running | 71 | 1.11 | 6.6 | 2.31 | 5; 530 ms |
| New bytes only | 86 | 1.28 | 5.4 | 1.98 | 9; 241 ms |
| Fewer promises and read indexes | 77 | 1.33 | 5.2 | 2.19 | 237; 4,838 ms |
| The same, while other work shared the four cores | 149 | 0.55 | 4.1 | 1.99 | 177; 15,678 ms |
| The same again, with the cores still shared | 262 | 1.02 | 4.7 | 1.93 | 18; 1,072 ms |

**The p99 is missed, and no run had a quiet machine.** A voter that is short of time also uses less of it, so the cores may be understated. In the run at a load of 149, 1,578 of 1,977 payments failed, and most wallets were late. To tell the build from the machine, three builds then ran side by side, with 500 members and 25 payments a second each, at a load of 153. No payment failed.

| Build | Cores | kB for a commit | MB an hour | Payee: median; p99 |
|---|--:|--:|--:|---|
| Before | 0.77 | 7.7 | 2.50 | 240; 1,203 ms |
| With new bytes only | 0.58 | 8.6 | 3.82 | 97; 2,056 ms |
| With all | 0.59 | 5.6 | 1.94 | 32; 1,494 ms |

## What a second reader broke

**Own rows held.** Two confined members watched and kept four views through 1,800 random steps, in 12 seeds: `REPLACE`, upserts, cascades, triggers, collations, blobs, renames, swapped tables, grants and restores. After each, every result equalled a remote read. `TestOwnViewsShowWhatAFreshReadDoesWhateverIsWritten` keeps one seed. Large migrations were only read: their switch counts as a change of everything.

**Starved voters fail with or without these changes.** Eight busy loops joined `market --duration 20s --seed 1` on its four cores, for 45 s from the first payment. There was one run of each build, at loads of 126 and 179.

| Build | Of 1,977 payments, failed | Violations |
|---|--:|--:|
| Before own rows | 1,812 | 39 |
| With all | 1,687 | 39 |

Each violation was a wallet or a payment that had not been shown within 5 s, or a call that got `no_quorum` or `overloaded`. No acknowledged payment was missing, no refused one had committed, and the balances added up. The earlier run's 69 were not kept, so that they were of these kinds is a guess.
In a run whose audit waited 100 s longer, every acknowledged payment reached its payee. But 36 wallets still differed from the audit's balances. Those may have been read before the last payments of unknown outcome committed. **That was not confirmed.** In one more run, whose audit waited for a majority and read the balances again, every wallet was right 28 s after the loops had ended.

Three seeds then ran with no busy loops. Other tests were on the same cores when they were looked at afterwards.

| Seed | Load | Failed | Violations | Cores | kB for a commit | MB an hour | Payee: median; p99 |
|--:|--:|--:|--:|--:|--:|--:|---|
| 1 | 103 | 0 of 1,977 | 0 | 1.29 | 4.8 | 1.69 | 39; 1,164 ms |
| 2 | 114 | 1,838 of 2,045 | 17 | 0.51 | 4.0 | 2.09 | 53; 23,782 ms |
| 3 | 175 | 1,768 of 2,008 | 28 | 0.48 | 3.3 | 1.24 | 147; 20,322 ms |

Their violations were of the same kinds. Voters that get a quarter to a half of the time that they need commit only about a tenth of the payments.

## On a quiet machine

These ran on b11e721c, on 32 AMD EPYC cores, with `--seed` 801, 802 and 803, which each cell has in order. Under 0.02% of the time was stolen. No run had a violation or a failed payment.
Three lanes ran side by side under `taskset`. **No earlier build ran in turns with them. Bold is a miss.**

`strandlab market`, on cores 0 to 19, made 2,985, 3,033 and 2,973 payments.

| Figure | Runs | Target |
|---|---|--:|
| Voters' cores | **1.15; 1.17; 1.20** | 1 |
| kB for a commit | 4.2; 4.1; 4.2 | 5 |
| The payee sees it after the payer: median, ms | 3 in each | |
| The same: p99 | 60; 68; 66 | 100 |
| An open wallet, MB an hour | 1.58; 1.58; 1.57 | 2 |
| The payer's wait: p99, ms | 177; 173; 177 | |

`market --members 60 --rate 5 --photo 2000000 --cap-mbit 16` ran on cores 20 to 23. A payment's time runs from its intended start to its payee's live query.

| Figure, in ms | `--viewers 5` | `--viewers 59` | Target |
|---|---|---|--:|
| The next payment after the photo shows | 171; 203; 177 | 661; 314; 151 | 1,000 |
| The slowest of all after it | 269; 258; 280 | 661; 314; 221 | |
| The slowest that began while it was being posted | 302; 3,574; 275 | 200; 1,551; 210 | |
| Posting it | 4,265; 6,259; 6,359 | 6,483; 4,232; 4,324 | |
| The last viewer has it | 5,213; 3,921; 3,905 | 40,286; 41,193; 46,892 | |

The target is met for payments after the photo. But with seed 802, **a payment made during the upload took 3.6 s to show, and 1.6 s with 59 viewers.** That was not traced. Reads on devices with copies were not measured.

`market --closed --members 100 --rate 400 --duration 10s`, on cores 24 to 31, opens no wallet. It shows that confinement adds at most 3% to what payments cost the voters.

| Members | Payments | Voters' cores |
|---|---|---|
| Confined | 3,975; 3,983; 3,969 | 0.67; 0.66; 0.68 |
| With `--readers` | The same | 0.66 in each |
