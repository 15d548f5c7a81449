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
