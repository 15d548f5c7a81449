# One ledger of writes

"Has this write already happened?" had no owner. The leader's answer was spread over seven functions in nine files, three of which matched a rejection's English.
Six of the README's 14 open losses and wrong answers were this question, and each earlier fix had left a narrower case.

The common cause was that **keys became free by themselves**. The leader then had to know how old each write was, only its device could say, and a device's clocks can be wrong:
fast and put right, stopped in a paused machine, or lost in a reboot. Level 3 had four fields, two clocks and a list of eras for that, and three known ways to pay twice.

## The rule

A key is live, then spent, and free only by an admin's commit. A write says which position had committed before it was made. [keys.md](../docs/formats/keys.md) has the details.
`ledger.Decide` is one pure function from facts to *run*, *recall* or *refuse*. It checks four invariants of its own result in the shipped program.

| Option | Why not |
|---|---|
| A better clock: the strand's time at the last contact | A lower bound on a date is safe against paying twice, but makes a new write look like an old repeat, which is then called committed. One bound can't serve both |
| A position inside the key | Applications choose their keys |
| Keep every key for ever | 27 bytes a key is 0.55 GB for 20 million payments, on every replica |
| Spent keys, and an admin's forgetting | Chosen |

None of the first three was built. The first is what level 3 did in browsers, and its fault had been shown on the real program.

## What the plain rule got wrong

The first statement was "refuse a keyed write that was queued before the last forgetting and finds no key". Four things were missing, all found on paper but the last.

1. **A standing order would refuse ordinary payments.** It forgets every few days, and a phone that sleeps between payments has nearly always last heard of an earlier position.
   So freeing and dropping are two steps. A forgetting frees keys for later writes at once, and their rows stay for another life, to answer earlier writes exactly. Only a device that has been away for a life is refused.
   The cost is 2.1 lives of keys, about what level 3 kept. An admin's single forgetting drops at once, since room is what it is for. That does refuse the next keyed queued write of every device that hasn't heard of it.
2. **A reused key hides the first outcome.** `rent` commits, a repeat is queued, the key is forgotten, and another write under it is rejected. The repeat would be called rejected beside its payment. So a row says that it is `reused`.
3. **A forgetting needs a position of its own.** Otherwise no device of an idle strand can ever show that it has heard of it, and every keyed queued write is refused until someone commits something else.
   So the standing order acts only at a commit, and the upgrade takes a position if it must.
4. **An old device's position can be its own lost commit.** See below.

## The upgrade

The upgrade must count as a forgetting if the strand may have dropped a key. Putting that at the upgrade's own position would refuse one payment of every sleeping phone, in every strand over 30 days old.
But level 3 kept keys for a second life, so the horizon can lie a life back. Nothing maps times to positions, except the keys themselves: each has a position and an expiry.
And only level 3 wrote the high half of a digest, which shows that the strand had left level 2 by then. Level 2 dropped keys at once, which was one of the three double payments.

Reading 256 pages of 2 million keys took 19 ms, and put the horizon 29.7 days back. No key is rewritten: an expired one simply counts as spent.
A strand whose key life has ever been set gets the plain rule, since its keys don't say which life they had.

## Devices of earlier levels

They must go on paying, and send no `made_after`.

| Option | Why not |
|---|---|
| Refuse with `upgrade_required` | Stops the outbox of every old phone in every strand over 30 days old |
| Trust `queued_ms` | That is the old bug. Planted, the model catches it |
| Trust `unknown_from` | It is the later of the position at queueing and the device's own last commit. So the first write of a backlog vouches for the rest. The model catches that too |
| Trust it where it can't be the device's own commit, and else go by the write before | Chosen |

My wrong guess was that a position above the device's last queued commit can't be that commit. The model's seed 12 showed otherwise: a recovery had lost the commit, so the leader didn't know of it.
Positions up to the last fork are now doubted too.

**A backlog that the rise cuts in two.** A level-3 leader noted nothing about a backlog. Suppose that it committed the start of one, and the strand rose before the rest arrived. The rest was at first placed by that commit, and only its date could refuse it.
So a repeat there paid twice if its key had been dropped and it had no true date: its device was below level 3, or was a level-3 machine that had been paused. The model doesn't have this case, since its old leaders judge no queued write.

Such a write is byte for byte the next payment of a phone that paid and slept. These were weighed on paper, and only the last was built.

| Option | Why not |
|---|---|
| Trust the date of level 3, and refuse only earlier devices | That release moves a write's date on by the machine's uptime as it sends it, so a paused machine's is false |
| Read the backlog's end from the session's floor, or from the gaps between its commits | A refusal for load cuts a message anywhere, and leaves the same row |
| Look in the key's page for signs of a drop | A page shows what it has kept, and nothing of older keys |
| Hold the write with `upgrade_required` | It stops the whole outbox, with its unkeyed writes |
| Place it at its device's admission | Chosen |

**That has a price,** in a strand that is old enough to have dropped a key. A phone that isn't upgraded, joined before the horizon and has last heard of its own queued commit gets `spent` for the keyed writes of one backlog. One below level 3 gets it until it hears of a later commit.
That will be far commoner than the double payment was. But it is a true answer that its user sees, and the other was a false one that nobody did.

On the real programs, a phone of a54737ec had all ten keyed writes of a backlog refused after a forgetting, behind an unkeyed one that committed, and then went on paying.
One of b063cec2 had its next four refused too: it can't say that its backlog has ended, and nobody else was committing.

An old outbox has no state `spent`, and shows that as rejected, with the code and the message that names the commit.

## Restores

`restore` now refuses a file with commits that the strand lacks, so the lists of keys, queues and owners in exports are gone. If an admin insists, one comparison is left: a write that was made before the file's last commit gets `maybe_undone`.
That also holds back writes that were never sent, which level 3 could tell apart by its lists. It applies to restores that level 3 made, too.

## The model

`TestAWriteRunsAtMostOnceAndEveryVerdictIsTrue` drives the real sequencer, replica, key table and restore. Three phones of levels 2 to 4 are models of what the protocol says they send, so the real outbox is not in it.
The leaders of levels 2 and 3 are a stand-in that stores and drops keys as they did. The truth is read from the rows. It was written just after the ledger, from the promises, and not before it.

150 seeds of 150 steps take 10 to 20 s. 1,500 of the first kind are clean. `go test ./internal/lab/sim/exact -run Ledger -ledger-plants` plants each of these, and demands the finding.

| Planted | The old bug | Finding |
|---|---|---|
| `fast-clock-dates-a-write` | An earlier release's repeat, dated by a fast clock | A write ran twice |
| `paused-machine-dates-a-write` | A repeat in a paused machine | A write ran twice |
| `upgrade-is-no-forgetting` | A repeat that waits through an upgrade | A write ran twice |
| `expired-key-swallows-a-write` | The next rent is called committed | An old commit swallowed a new write |
| `restore-brings-rows-without-keys` | A second restore forgets a phone's first member | A write ran twice |
| `export-holds-back-later-writes` | An export of the middle of a batch | A write that never ran is in doubt |
| `export-doubts-standing-writes` | A newer export doubts standing writes | A payment that stands is in doubt |
| `standing-payment-is-rejected` | An old phone calls a standing payment rejected | A payment that stands is called rejected |
| Six more | Mistakes that the new rules invite | |

The code that held the four bugs of restores is deleted, so they can't be planted line for line. Their plants remove the refusal that replaced it, and the model finds the same wrong outcomes. It has one member, so not by the same steps.
At first it missed the third, since its phones seldom ask about a commit again. It now reads each commit's undoing from the roster, as an outbox does.
It also seemed to catch a key that isn't marked `reused`, but its one finding there was seed 12's true bug, and went with that. So 30 more seeds reuse three keys under a standing order.

Seed 47 then failed in one run of five, with a key spent ten minutes early. The fault was the model's: its clock leapt while the sweep had a batch open, and the next write took that batch's time. It now lets the sweep end first.

## What a second reader broke

Each was found by reading, and then shown on the virtual clock or on the stored keys.

| Fault | Cause | Fix |
|---|---|---|
| A repeat paid twice after a rollback | The strand gave a forgetting a position that the phone had heard of before | The date that the write already carried can put it before a forgetting |
| A repeat paid twice at the upgrade | Level 3 dropped the first releases' rows at their expiry, with no second life | The horizon follows the first expiry of any later key |
| `spent` named a commit that a restore had undone, and the manual said "you are done" | Only live keys asked about restores. The model didn't check it, and failed at once when it did | Spent keys ask too |
| A doubt showed a repeat's commit that a recovery had lost | The repeat's outcome was kept in memory across the move | It is dropped there |
| After a rollback, every keyed resend was `spent` | Its position became 0 | Marks of forgettings, which no rollback gives out again |
| A phone with no copy was then refused until the strand passed its old position | What it had heard only ever rose | A refusal from below it lowers it |
| The first keyed write after a recovery was `spent` | The move left the device with no position | It keeps the last that both histories share |
| The upgrade refused every waiting write if no key was recent | It counted back from now | It counts back from the last key, since only storing one dropped any |

Three other ways to place a write after a rollback were weighed. Trusting the date both ways needs no marks, but lets a clock run a write. A leap at each start would make positions jump in every strand.
Marks alone would refuse a phone with no copy whose outline is old, so the first fix was the date. But that needed two minutes of slack, since a device notes the time only once a minute. A rollback and a forgetting that both came within two minutes of a phone's last contact went unseen, and a repeat paid twice.

**Marks alone won in the end.** The objection was only that marks travelled in outlines, which are renewed seldom. They now come wherever a position does, in a verdict or the answer to a query, and the outbox stores the last. The slack is gone, and so is the rule by which a refusal lowered a phone's position.
In strands that have a forgetting, that costs 10 bytes for each such answer, and up to 26 for each keyed queued write. A leap before each forgetting would have covered devices of earlier levels too, but rests on the voter's clock, which a rollback may take back with the disk.

**What marks can't cover** is a write that has none: one from below level 4, or one that is judged against the upgrade's backdated horizon. Its position is trusted unless its date is before the horizon, which is now checked for every such write, and not only where its own commit hid the position.
So if a rollback passes unnoticed and keys are then forgotten, an old device with no true date can still pay twice. It sends the same bytes as one that has heard of the forgetting, so the only cure is to refuse all its keyed writes for good. That [was built later](#old-devices-follow-no-forgetting), for the forgettings that this level makes.

My first form of the last fix freed keys by the latest time at which the last key could have been stored. That frees one which was still live then. A horizon's time must be the earliest that its commit can have had.

Results were at first erased only as keys were stored, so a strand that got no new ones kept them for good. A timer would wake idle strands, and I had thought that a look at each commit would slow payments with no key. But the look is one comparison of times, and the sweep that follows a forgetting already erased as it went.
So any write now begins a sweep if the last is a quarter of a life old. Spent keys pile up, and with a life of an hour 20 million would be read four times an hour. Each step therefore puts the next sweep off by 10 s, which bounds the reading to 13 KB a second. A strand with no writes at all erases nothing, and nobody can join it without one.

## Old devices follow no forgetting

An old device's position proved that it had heard of a forgetting only if no rollback had given that position out twice. Now it proves nothing: such a write follows no forgetting that level 4 has made since its device joined.

By itself that would have `forget-keys always` lock out every old phone one life later. So the standing order holds its horizon while any old device is in use. It still frees keys for other writes, and only their room waits. `once` is the admin's way to have the room now.

| Option | Why not |
|---|---|
| A leap before each forgetting | It would leave old phones as they were. But a lost history can have leapt further, by a fast clock, so the leader would need every gap since the horizon, and a random offset that later leaps must clear. Every strand's positions would jump every four days |
| Take two emptied backlogs, the second sent after the first's verdict, as proof | It needs no position and no clock. But a restored folder brings older writes back, so the proof holds only for one run, and phones restart at nearly every payment |
| Keep the keys of those members only that have an old device | It would give the others' room back sooner. The first releases' rows don't name their member, and a device that never writes can't be told from an old one |
| Refuse `forget-keys` while any old device is known | A lost phone would bar it for good, so it needs a flag in four interfaces |
| Refuse, and hold the standing order | Chosen |

Only the last was built, in bdf37cb7. An old phone that only queues is now never refused for a standing order while it, or any other old one, pays once a month. Before, a light one was refused until it read, once the horizon had passed what it had heard. **But one with a copy is worse off** after `once`, or after all old devices have been silent for 30 days: it was refused for one backlog, and now is until it is upgraded.

### What an earlier level has dropped

The same fault remained against the horizon that the rise inherits, until [the leap](#the-leap-at-the-rise). Here is the argument that no leader can end it and still serve old phones. A second model [refuted two of its steps](#a-second-reading-of-that-argument).

Take a strand that level 3 has run for some months, and a phone of level 2, or a paused one of level 3. The phone's next message has a write under the key K, and the position P, which is past the horizon.

- In one run, K committed long ago. The phone heard of P, queued a repeat, and went away. The strand was rolled back unnoticed, gave P out again much later, and dropped K.
- In the other, K is new. The phone heard of the present P yesterday, and queued its first attempt.

The message is the same in both: it has no mark, and no date or a false one. So are the pages, since a dropped key leaves nothing, and the rollback took every trace of the first P. The phone has stored nothing more about the write, so neither asking it nor upgrading it tells them apart. Both were lost before this release ran.
So a leader that never pays twice in the first run refuses in the second, and that is the ordinary payment of any old phone in any strand of that age. Devices could then no longer be upgraded in any order while commits go on.

The two known issues about `spent` at the rise are the same choice, made the other way where the false case needs no rollback. We found no evidence that would narrow them further. A member that joined within two lives of the rise can have had no key dropped, but only clocks show that.

### A second reading of that argument

**Its core holds.** The leader gets the same message and has the same pages in both runs, if the phone keeps no copy and is not upgraded. So it must refuse some true first payment, or pay some repeat twice.

| Step | Verdict |
|---|---|
| "The phone has stored nothing more", so upgrading can't help | **False.** Every release since the first has stored each queued write's date, by the phone's clock. An upgraded outbox sent it, and the leader ignored it, since that clock may be wrong. So the repeat paid twice even after an upgrade. A date can only refuse, so it now counts, if that clock has since passed the horizon's time (`TestAnUpgradedPhonesOwnDateShowsThatItsRepeatIsOld`). A clock that was a month behind and has been put right costs a true write `spent` |
| The cure refuses old phones altogether | **Not shown.** The two runs cover only a write that was queued before the rise. If positions leapt at the rise, a later position would show a later write, clocks permitting. That would cost each old phone one backlog, and one with no copy a read too. It was not built, since a refused payment on every old phone is far commoner than this fault |
| It holds for any old phone | Shown only for one with no copy. In the first run a copy is of the lost commits, which its checksum shows. But that reaches the voters apart from the write, and the phone copies afresh, so the leader would have to hold the write back for it. Not built |
| The device's last queued commit shows that it was in touch | No refutation. That may be the start of the same old backlog |

Reading found no way past the held horizon. One who pays on the same day of each month has no slack, though: 31 days is the most that a payment holds it for.

### The leap at the rise

The double payment was closed after all, since a wrong answer outranks a true refusal. **No position from before the rise is proof by itself.** After an inherited forgetting the positions leap, and an old device's write runs only if it is placed beyond the leap, or the device joined after the horizon.

| Choice | Why |
|---|---|
| Leap to the horizon's time in microseconds, and not to the present | A position needs to show only that it was heard after that time. Old storage that returns upgraded rises before it hears of a recovery, and a leap to the present would [pass that](bugs/leap-outruns-a-lossless-recovery.md) |
| Store where it led, and don't compare positions with the time | That would have spared recovered strands the leap. But a recovery with a doubtful clock starts 2⁴⁰ ahead, which is 13 days |
| Leap at once, and not before the first job as after a reboot | A phone that only reads must learn the new position |
| Trust no date from level 3 | I had hoped to spare a fifth-release phone that was never paused. But after a reboot that release dates a write as the strand's present time less the wait that it has counted, and clears the fields that would say so. The bytes are those of a true date. Only lying to it about the time would tell them apart |
| Trust an upgraded device's date by the strand's clock, with its position | The fifth release moved the date only in the message, so the stored one is a true lower bound. A date by the device's own clock no longer counts, which ends "unless its clock is wrong" |

Making a date sufficient against a rollback showed that the horizon's time had been too early where level 2 ran late, and in the case that put the horizon at the last commit. The first is mended, and the second deleted.

**Fewer strands are affected than before.** One that left level 2 in its first 30 days can have dropped nothing until its 60th, and now gets no forgetting and no leap. Before, every strand of 30 days did.

**What got worse.** In a strand that may have dropped a key, an old phone's keyed queued writes are refused from the rise until it reads, writes directly, or follows with its copy. One with no copy that never does any of those was refused for one backlog, and was then until it was upgraded: that release takes no position from a refusal. [That has been mended](#what-a-second-reader-broke-in-the-leap).
Taking its emptied backlog as proof was weighed again. A machine can be paused with that message on its way, and a repeat queued behind it.

It rests on the strand's clock not having been a month ahead in the commits that were lost, as a recovery's first position does.

On the real programs, with both builds' least key life cut to 2 s, three voters of a54737ec were upgraded in turn, with and without a history. An old phone with no copy that had slept through the rise was refused once. After one read it paid three times, and again after a restart. One with a copy paid after a read, and one that had stayed awake at once.

The model has 120 more seeds, whose phones hear of positions that the strand then gives out again. With the old rule planted, it finds a write that ran twice 17 times (`rollback-places-an-old-phone`), and 21 times if an upgraded phone's own clock is trusted. The two plants of backlogs are found 22 and 15 times.

### What a second reader broke in the leap

The reader was a model.

**A phone that only queues need not be refused for good.** The fifth release takes no position from a refusal, but does from the answer to any call, and it calls for its outline by itself. That answer had no position, and now has. It is as true as a read's, and counts only for writes that are queued afterwards. The leader also stops saying that such a phone's outline is current, since it saves the outline at once and the position later. That costs it one small call for each start.
On the real programs, with the least key life cut to 2 s, a phone of a54737ec that was killed after each payment had its backlog and all three later payments refused. Now only the backlog is. A backup, an export, a restore and a recovery worked across the leap, and an old copy followed it.

**A rollback after the rise can still let a repeat through.** An old phone sends the later of the position that it knew and that of its own last commit. The leader tells the second by its row for that phone, which a rollback loses too. So let an old backlog's first write have no key and commit, the strand lose that unnoticed and pass that position again, and the rest be sent only then. Its bytes are those of a phone that has read. A recovery is no such case, since it records its fork. This is by reading, and shown only on the rule. It [has been closed](#no-commit-before-the-proof).

The third release sends the highest number in place of a position, so reading doesn't help it. The manual had said that it would.

**The plants' one failure.** `reused-key-hides-a-payment` had once gone unfound, and its output was not kept. Built once and run 42 times, on one core and four, it was found three times in each. The likely cause is that the build cache was then losing files, which the check would report as a miss. It now says when a plant didn't build.

### No commit before the proof

After that rollback the leader has the same pages and the same message as if the phone had read. So nothing that it stores can help, and the commit itself must not happen, or not look like a read.

**An old device gets no queued commit beyond the leap until it has shown that it heard of the leap.** Its writes go in order. So by induction, a position beyond the leap shows that this write or an earlier one was queued after it, whatever the strand has lost since.

| Option | Why not |
|---|---|
| Refuse only a write that has others behind it | A machine can be paused with its last message on the way, and a repeat queued behind that. Level 2 doesn't say what follows |
| Give such commits positions of a reserved kind, which prove nothing | It refuses least. But half of all positions would refuse half of the phones that have read, and rare ones need a leap before each such write and another after it |
| Call the commit another attempt's, which the phone doesn't count as its own | The fifth release would then not ask whether the strand still has it, and its next run's writes would be out of turn |
| Trust only a row that says that the backlog has ended | Every old phone would lose a backlog, even one that has read |
| Refuse the whole backlog | Chosen. The others were weighed on paper |

Listing every way in which an old phone's position can rise found three more of the kind. Each paid twice or gave the position away in a test, and is closed.

| The position came from | Now |
|---|---|
| A refusal that names a clone's commit | A write that may precede the leap gets its verdict, and not that refusal |
| A commit after a later forgetting had replaced the horizon, if the rollback loses both | Later horizons keep the leap |
| A commit of level 3, after a reboot's leap that the strand lost. The rise leaps only to the horizon's time, and the next reboot passes that commit | Positions below the end of that next leap are doubted, as those below a recovery are |

**What got worse.** In a strand that may have dropped a key, an old phone that slept through the rise now has its writes with no key rejected too, where they committed. So has one whose first commits since the rise a recovery loses, as it sends them again. The third release never sends a position, so unless it joined lately it can queue nothing there until it is upgraded. Its direct writes work.

The model has 120 more seeds, in which the strand goes back while old backlogs are half sent. With the rule taken out, it finds a write that ran twice 4 times (`rollback-hides-its-own-commit`). The rule also hid the two plants of backlogs, whose own commits it now prevents. So another 120 seeds have phones whose last commits level 3 made after a leap that is lost.

### On the real programs

A second reader, a model, ran phones of a54737ec against storage that was upgraded under them, with the least key life cut to 2 s in both programs. Each case ran once. No write ran twice, and every verdict on the payments that ran through the upgrade matched the rows.

| Phone | In a strand that had dropped keys |
|---|---|
| With a copy, paying all through the upgrade of three hosts | All 610 committed |
| Asleep through the rise, with a copy or without | The write that it queued as it woke was rejected. The next five committed |
| With a backlog that repeats a dropped key | The repeat was `spent`, and the writes around it rejected. Its next write committed |
| **With no copy, paying all through the upgrade** | **85 of 104 were refused: all from the rise until the run ended.** In a longer run, two such phones committed again after ten minutes, when they asked for their outlines, and a third within a second |
| Had read since the rise and queued nothing, and then the only voter's reboot leapt again | Its next two were refused, and the one after committed. The manual had said that one read was enough |

In a strand that had dropped none, every payment of the first run committed.

A verdict that named a later restore would have the phone with no copy ask at once. But it would also note that restore in the write, as proof that it came after it, so that was not tried.

## Costs

On one core of a shared machine, three runs each.

| | Before | After |
|---|--:|--:|
| A keyed payment at the leader (`BenchmarkPayment`) | 142 to 160 µs, 140 allocations | 134 to 155 µs, 138 |
| Storing a key (`BenchmarkAdd`) | 11 to 14 µs | 9 to 13 µs |
| Bytes a key, of 200,000 live ones | 26.2 | 26.2 |
| Storing a key after five years with no forgetting (`BenchmarkAddForYears`, one run) | | 40 µs |
| Bytes a key then | | 27.0 |

I guessed that the 40 µs came from looking for overdue outcomes in each new key's page. Without that look it was 40 and 48 µs, so the look stayed. The likelier cause, not measured, is that a page whose keys are all erased lacks the new key's form, and must be packed again.

A spent key keeps its 8-byte digest, which a removed device needs to prove that a write is its own. Dropping it would need a second kind of page.

**The product did not shrink.** The sequencer lost 770 lines, but the ledger has 1,030, of which 250 are the first releases' rows, moved. With the key table and the roster, the leader's half grew by about 550.
What is new is erasing, forgetting, the sweep, the upgrade and the placing of old devices. The estimate of 1,300 fewer had counted none of those.
