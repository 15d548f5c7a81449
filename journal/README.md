# The journal

Each entry is one decision: the problem, the options that were tried with their numbers, and why one won.
An entry is true of its day. [The manual](../README.md#manual) describes the product as it is.

[The design's rules in one place](design-rules.md) has the timers and thresholds that the manual leaves out.

## Start here

| Question | Entry |
|---|---|
| Is one strand any slower than it was? | [Against the last release](against-the-last-release.md) |
| Why does the leader run each transaction again? | [The commit rule](commit-rule.md) |
| Why does the log carry pages, and not SQL? | [What a log entry carries](replication-payload.md) |
| How does a write commit exactly once? | [Verdicts](exactly-once.md), [final refusals](final-refusals.md) and [keys](one-request-one-program.md) |
| How do forty members share one row? | [Contention](contention.md) |
| Why a transport of our own? | [The transport](transport.md) and [circuits on datagrams](circuits.md) |
| How do members find each other with no directory? | [Rendezvous](rendezvous.md) |
| How can one host keep thousands of strands? | [Idle strands](idle-strands.md) |
| When may a restarted voter vote? | [Restarts](restarts.md), [seals](seals.md) |
| What happens when a majority is lost, and comes back? | [Closing a history](closing.md) |
| How do releases mix? | [Levels](levels.md) |

[bugs/](bugs/) has an entry for each of many smaller faults, and [open leads](open-leads.md) lists those with no test yet.

## Commits and reads

- [The commit rule](commit-rule.md)
- [Remembering verdicts without a row for each](exactly-once.md)
- [Making `no_quorum` final](final-refusals.md)
- [Halving the wait: `Expect` and early verdicts](early-verdicts.md)
- [A fresh read in one round trip](fresh-reads.md)
- [Own commits after a crash](own-commits.md)
- [Contention](contention.md)
- [Committed reads under contention](committed-reads.md)
- [Rivals and turns](rivals-and-turns.md)
- [Turns for remote transactions](remote-turns.md)
- [Guards that flip](guards.md)
- [Exact, or refused](exact-or-refused.md)
- [A connection serves transactions or lone writes](transactions-or-lone-writes.md)
- [Counts and row ids that are read late](late-effects.md)
- [Paying from far behind](remote-transactions.md)
- [When a voter counts as silent](remote-silence.md)
- [Where a transaction runs](where-a-transaction-runs.md)
- [The strand's time when the voters' clocks disagree](strand-time.md)

## Keys and queued writes

- [One ledger of writes](ledger.md)
- [One key, one outcome](one-key-one-outcome.md)
- [The outbox's stages, and a position in place of a clock](outbox-states.md)
- [Keys in 22 bytes](small-keys.md)
- [One keyed request is one program, with one key and one row](one-request-one-program.md)
- [Verdicts and order for writes that a disk has lost](tickets.md)
- [Reading queued writes](queued-reads.md)

## SQL

- [The SQL engine](sql-engine.md)
- [Checks that SQLite skips](checks.md)
- [What a member may write](member-grammar.md)
- [Scripts, migrations and imports](scripts-and-imports.md)
- [A DROP TABLE may change no other table](dropping-tables.md)
- [Results that differ between SQLite 3.54 and 3.55](changed-results.md)
- [Quarantine for what another SQLite wrote](quarantine.md)
- [Scrubbing what earlier releases wrote](scrub.md)
- [Restoring an export in place](restore.md)
- [Keeping a strand's history](changelog.md)
- [What an undo may touch](undo-footprints.md)
- [Which history a feed's cursor belongs to](feed-cursors.md)
- [Waking a payee](wake-ups.md)
- [Moving connections between strands](connection-reuse.md)
- [Large writes, and writes that will be refused](large-writes.md)
- [Wide commits](wide-commits.md)
- [Migrations as large as the strand](large-migrations.md)

## Replicas and disks

- [What a log entry carries](replication-payload.md)
- [Where pages live](page-store.md)
- [One log for the node](node-log.md)
- [A second sync, to record the first](synced-pulse.md)
- [What a payment costs its leader](leader-execution.md)
- [Building an index beside the payments](index-builds.md)
- [What a feed costs](feed.md)
- [Deltas that know b-trees](cell-deltas.md)
- [Where a payment's bytes go](relays-bytes.md)
- [Fewer bytes and packets for a payment](fewer-bytes.md)
- [Dense leaps, and what else a feed costs](dense-leaps.md)
- [A live query on an idle strand](idle-watchers.md)
- [An idle phone's traffic and memory](idle-phone.md)
- [Catching up](catch-up.md)
- [The storm](storm.md)
- [Filling a path whose delay wanders](filling-the-path.md)
- [Copies that stood still, or stayed slow](slow-copies.md)
- [Giving space back](free-space.md)
- [Keeping one member from filling a strand](shares.md)
- [A strand that fills its hosts](full-hosts.md)
- [Who is in charge of a disk](hosts-and-disks.md)
- [Catching up in turn on a short disk](turns-at-the-disk.md)
- [Calls that wait for the disk](waiting-for-the-disk.md)
- [An error is not evidence](errors-and-evidence.md)
- [Erasing a strand](erasing.md)
- [When a host may delete a strand](leaving-hosts.md)
- [Pools: hosts that replace one another](pools.md)

## Voters, restarts and upgrades

- [Voters that forget, and voters that have left](seats-and-councils.md)
- [Slow is not dead](liveness.md)
- [The lead moves by comparison](slow-leaders.md)
- [A host that is short of time](short-hosts.md)
- [Counting elections](counting-elections.md)
- [A woken phone's rejection](woken-rejections.md)
- [Voters that sleep](voters-that-sleep.md)
- [Idle strands, and waking them](idle-strands.md)
- [Seeing that an idle strand lacks a voter](health.md)
- [Noticing a disk that went back in time](disk-identity.md)
- [What a voter concludes of its disk](disk-states.md)
- [Evidence from outside the disk, and voters that vouch for one another](voters-in-doubt.md)
- [A voter that starts votes only on proof](restarts.md)
- [A clean stop leaves its proof at relays](seals.md)
- [An only voter's commit waits for a relay](receipts.md)
- [A salt in each packet's nonce](resumed-nonces.md)
- [Levels, and the last break of the wire](levels.md)

## Recovery

- [Histories: an index proves nothing by itself](histories.md)
- [Consent: silence proves nothing](consent.md)
- [The rules that a recovery keeps](recovery-rules.md)
- [Closing a history: a recovery is a transaction](closing.md)
- [A check names the state that it was made on](checks-name-their-state.md)
- [Tenures: pages record their descent](tenures.md)
- [What a recovery or a restore can't know](recovery-limits.md)
- [Backups: rows never come back without their ledger](backups.md)
- [Recovery keys, device names and the founder's vote](recovery-keys.md)
- [One key on paper, for any member](personal-keys.md)
- [Changing and erasing names, and telling hosts from people](names.md)
- [Deleting a strand](deletion.md)

## Members

- [Invitations](invitations.md)
- [Roles, and migrations that need no admin](migrations.md)
- [Which clocks end a link](link-clocks.md)
- [Large rosters, and crowds of joiners](large-rosters.md)
- [What strangers and ex-members can deny](strangers-and-ex-members.md)

## The network

- [The transport](transport.md)
- [Circuits on datagrams](circuits.md)
- [Choosing routes](routes.md)
- [Full relays, and routes that come home](full-relays.md)
- [What packets cost a host and a relay](network-cost.md)
- [The hosts' transport: its locks, searches, sleepers and resends](transport-cost.md)
- [Large messages: our own sender, or QUIC inside a session](large-messages.md)
- [One sender, and what it took to keep a crowd from flooding a link](congestion.md)
- [Lossy links](lossy-links.md)
- [Homing](homing.md)
- [What a device believes of a relay's name](relay-names.md)
- [Believing the right signs on a real network](real-networks.md)
- [A relay's death at full load](relay-death.md)
- [Relay hints](relay-hints.md)
- [Changing relays without cutting anyone off](changing-relays.md)
- [Spare reservations](spare-reservations.md)
- [Rendezvous](rendezvous.md)
- [When a search for a device widens](widening-searches.md)
- [The secret of last resort](last-resort.md)
- [The cold path](cold-path.md)
- [What a payment costs the network](waking.md)

## Load and cost

- [What the fixes since the fourth release cost](cost-of-fixes.md)
- [Overload](overload.md)
- [What was still queued after an overload](overload-recovery.md)
- [Making a collapse cheap to see](seeing-overload.md)
- [A commit client that does less when the network is slow](commit-client.md)
- [Telling slow from full](slow-or-full.md)
- [The first seconds of a flood](floods.md)
- [Admission at a device's own API](api-admission.md)
- [A crowd that wakes at once](crowds.md)
- [Where a commit's processor time goes](processor-time.md)
- [What a payment into a quiet strand costs the servers](quiet-payments.md)
- [The servers' cost of a payment, a second time](servers-cost.md)
- [All of a node's strands on one loop](loop.md)
- [One budget for a host](budget.md)
- [Following a host's bottleneck](host-cost.md)
- [A Raft of our own](own-raft.md)
- [Dormant strands](dormant-strands.md)
- [A payment's cost beside the spike's](host-steps.md)
- [What a strand costs beside the payment](costs.md)
- [Garbage collection in `node` and `relay`](garbage-collector.md)
- [A host's memory, by its work](host-memory.md)
- [Where a Payday host's time, heap and tail go](payday-hosts.md)
- [A busy host reads on a beat](beat.md)
- [One budget of memory for a node](memory-budget.md)
- [Tallyfield's size: what was measured, and what breaks](scale.md)
- [The slowest payments at full size](full-size-tail.md)
- [Tallyfield on 24 cores of hosts](whole-network.md)
- [Slices of the whole network, and their baseline](slices.md)
- [Where the time goes at full size](where-the-time-goes-at-full-size.md)
- [Full size, after the rebuild](full-size-after-the-rebuild.md)
- [All of Payday, after the rebuild](payday-after-the-rebuild.md)
- [Both networks at full size, on the last builds](full-size-at-the-end.md)
- [Figures of earlier builds](earlier-figures.md)
- [Busy is not away](busy-voters.md)
- [Letters](letters.md)
- [Relays admit whole visits](admission.md)
- [What fills a relay's link when payments don't](full-links.md)
- [Who misses after a crowd, and two other faults of the edge](after-a-crowd.md)
- [Payday: a million members](payday.md)
- [The baseline](baseline.md)
- [Measurements of the first release](first-release-measurements.md)

## Interfaces

- [Serving Hrana](hrana.md)
- [A refusal must leave a client inside its transaction](refusals-inside-transactions.md)
- [What a call says when it is cut off](unfinished-calls.md)
- [The command line](command-line.md)
- [The wallet example](wallet.md)
- [A device in the browser](browser.md)
- [Starting in a browser](browser-start.md)
- [Founding and finding strands from a browser](browser-circles.md)
- [Live queries on a device with no copy](live-queries.md)
- [Two thousand watchers](many-watchers.md)
- [Kept views and photos](kept-views.md)
- [Members who read through views](confined-members.md)
- [A light device from the full device's parts](light-device.md)
- [Checking the phone bindings without a phone](android-binding.md)

## Testing

- [The lab](lab.md)
- [Links like a phone's, and a copy beside TCP](measuring-copies.md)
- [Measuring what a payment costs small hosts](measuring-density.md)
- [Measuring slow machines, and recovery](measuring-slowness.md)
- [A simulation that replays exactly](simulation.md)
- [Testing the promises under faults](fault-testing.md)
- [Faults that random runs never made](aimed-faults.md)
- [The seeded test of finding the voters](finding-test.md)
- [Power cuts on real machines](real-machines.md)
- [The promises, and what checks each under faults](promise-check.md)
- [Can the tests fail?](tests-that-can-fail.md)
- [Changed tests, judged](changed-tests.md)
- [The old bugs' scripts, run again](old-bugs-again.md)
- [Tests that failed now and then](flaky-tests.md)
- [CI runs in lanes](ci-lanes.md)

## Reviews

- [An audit of the finished system](audit.md)
- [The second audit](second-audit.md)
- [The third audit](third-audit.md)
- [Reading Raft and Pebble against our use of them](library-review.md)
- [Reviewing the datagram protocol](protocol-review.md)
- [Where the documents disagreed](contradictions.md)
- [Removing the caveats that a design could remove](last-caveats.md)
- [Splitting `Strand`](strand-parts.md)
- [Named durations](durations.md)
- [Closing the known losses by rule](closing-the-losses.md)
- [A tree that shows the layers](layout.md)
- [A thin face, a smaller engine, and a missed cap on size](shape.md)
- [Going live with only the manual](newcomer.md)
- [A newcomer sets up a private circle, and a member tries its limits](newcomer-and-member.md)
