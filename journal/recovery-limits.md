# What a recovery or a restore can't know

The first limit here is now part of the fault model, the second [has been ended](#what-was-built), and the thief's [has a remedy](closing.md). In each, the device that must decide sees the same as in a harmless case.

## A running voter that its relays call gone

A voter that is cut off from its relays sends nobody anything, and neither does one that has been destroyed. Its relays time both out alike. No survey can keep what it can't reach, so the only choice is when to refuse.

The attempt was to refuse always: no relay's word would do, and the admin would name each lost voter with `--lost`. That turned the test's loss into a refusal, and was not kept:

- The refusal names the destroyed voters beside the running one, with nothing to tell them apart. An admin who takes the majority for lost, as `recover` has just asked, passes all the flags, and the same commits are lost.
- Every true recovery would meet that refusal, so it would teach admins to pass `--lost` unread. Today it comes only for a voter that its relays still see, where it is news.
- Every script and program that calls `recover` as the released manual says would fail in a disaster. So did 37 of the node's own tests.

The voter is named in the result. Its commits are not destroyed: it saves them in `abandoned-*` files once it follows the recovery.

## A member that the admin has never heard of

The survey asks every device that the admin's replica lists, and every one that a copy from those lists. A member who joined later than all of them is a stranger.

It could be made to call on the admins when it misses the voters. But its claim to be a member rests on a log entry that only it holds, and entries aren't signed. Anyone who knows the strand's id, as a former member does, could offer a replica with the same claim and any balances, and would have it adopted, since it would be the furthest.
An invitation that the admin knows to be open would narrow that to its holder, but covers neither links made later nor a member that is idle during the survey.

The attempt had members file a record under a secret made from each discovery key, and the survey ask whoever had filed under the newest that the admin knows. That shuts out those whom the admin knows to be removed.

| Members file | A newcomer that has missed the voters | One that is idle | One that joined after a removal which the admin missed |
|---|---|---|---|
| Once they miss the voters | Kept | Lost | Lost: the admin's key may have been dropped |
| Always | Kept | Kept | Lost |

It was not kept. Every member knows that secret, and can file under a fresh device key. So any of them, a reader too, could have a replica with any balances adopted, and `recover` could no longer say whose it was.
Besides, a relay keeps 32 records for a secret, and every phone would call every relay of each strand.

An admission that a voter has signed would tell a true newcomer from a stranger. It was not built. It would keep the commits of one that calls on the admin during the survey, but an idle or sleeping newcomer sends nothing, as one that was never admitted doesn't.

`--trust` would make a stranger's claim safe to hear, since an admin would have to name it. But the newcomer must still be found, and an idle one calls nobody. That was not built either.

So the member is left out, and saves its commits when it joins again.

**A proof that this can't be fixed was offered, and a second model refuted it in part.** It ran: the newcomer may be asleep, so the admin gets the same bytes as if it had never joined, and must go on.

| Attempt | Outcome |
|---|---|
| Keep a sleeping newcomer's commits | Fails. No device in reach holds them. That is the stated limit of any recovery without their holders |
| Wait in case there is a newcomer | Fails. It would be for ever, in every recovery |
| Take a newcomer that is running, as the test's is | **The proof says nothing of it.** That one case can't be helped doesn't excuse another that can be told from it |
| Ask the relays | **"The same bytes" holds only of today's protocol.** The relays are in reach, and a voter can leave word there before it acknowledges an admission, as an only voter does with its mark |

So a fix is possible. The leader files a signed admission at the strand's relays as a lasting record, with the councils that lead to it. The survey reads those, and treats the device like any known member: it asks it, needs `--trust` for its copy, and names it if it is silent.
That answers the objections above, since no member can forge one and an idle newcomer needn't call. It costs a record for each admission, and a wait for a relay in each. What would remain is a newcomer whose relays have lost that record too.

### A prototype of that, and why it isn't in the product

It keeps the newcomer's commits when an admin's own device recovers a strand that members store. It was not whole. It is commit 3295ca32, which the next takes back: about 190 lines, and 130 of tests.

**Filing** (`discovery/admissions.go`). Each storage device files one record for each admin's device, itself included, up to 16. It lists the keys of the newest 25 devices with copies that joined after that one, which fills a record. Any of those knows all that came before it. An empty list isn't filed.
The record's own signature is the voter's word, so no message changes. It is filed when the roster changes, and the join doesn't wait for it.

- **The secret is the pair's:** an HMAC of the strand and the publisher, keyed with X25519 of the two device keys. The sketch above left this open, and it is the hard part. A removed member knows the old discovery keys and the secret of last resort, and [may learn nothing that came after it](../docs/security.md). The newest key is no use to an admin who slept through a removal. And whoever knows a tag can crowd it.
- **It is a kept record,** except on a host.
- **It is never withdrawn.** A former voter's last list names its successor, whose list names the newcomer. So the councils needn't be filed, as the sketch had it.
- **A disk that is not verified files nothing.** The first version did, and a restored voter replaced the true list with its older one.

**Reading** (`recovery/newcomers.go`). `Recover` reads the lists of the storage devices that it knows at every relay, then those of the devices so found, up to 128. It puts them in a circle as `Unproven`, so they learn no address, and `holders` adds them. Nothing else had to change: the survey already demands `--trust` or `--lost` for a device that the roster lacks.

On real relays over the simulated network, with one voter and one relay, and a newcomer that has been idle for an hour unless the row says otherwise:

| Case | First version | Last version |
|---|---|---|
| An admin's device recovers. It stops and names the newcomer, and keeps its commit once it is trusted | Kept | Kept |
| The same after a week | Kept | Kept |
| The admin has missed a removal | Kept | Kept |
| The admin knows none of the last voters | Lost | Kept |
| The voter ran from an old disk meanwhile | Lost | Kept |
| The voter itself recovers, from an old disk | Not tried | Kept |
| `--lost` names the newcomer | Goes on | Goes on |
| **A recovery key, on a member's device,** at once | Lost | **Lost** |
| **After a week, with ordinary records, as a host files** | Not tried | **Lost** |

Of the node's suite, 836 tests passed. Two failed, besides that of the key, since both rely on a running newcomer's being left out: `TestAMemberThatARecoveryHasNeverHeardOfSavesItsCommits` and `TestAJoinThatARecoveryRefusesChangesNothing`. Each must stop its newcomer during the recovery.
`tests/recovery` and 20 seeds of the simulator passed. The race detector, older releases and a host under load were not tried.

**What is left,** hardest first:

1. **Recovery keys,** which are the usual way back when the admin's phone was the only storage. The roster has only hashes of a key (`invite.IDOf`, `invite.SecretOf`), so a voter can't share a secret with its holder, and every former member knows those hashes. The roster should hold the public key, which needs a level, and helps only new keys. For old ones, a list of each era's newcomers under that era's discovery key tells nobody anything new, but fails a device that has missed a removal. A record for every member costs members times voters at each join.
2. **Hosts.** A relay keeps 2,048 records for a device and then refuses more, which would shut out a pool's councils. So a host files ordinary ones, which end after 72 hours, or when the relay restarts. That is too short for a strand whose hosts have died.
3. **Room.** Kept records share 64 MB with tickets and councils, and none is evicted. A full list costs about 1.1 KB, so some 45,000 fill the part that is open to all. Lists need room of their own, and an end.
4. **A thief with a voter's key** can list fresh keys that claim to be ahead, and change them after each refusal. Not built, but this bounds it: if `--lost` names a device that neither the roster nor any list has, the lists have changed. Then give up every untrusted newcomer, and name them in the result.
5. **Small things.** The lists should be read again after a copy, and in the last look. `Dormant` drops `View.Verified`, and a host would work out each secret again on every waking. The newest 25 may all be asleep while an older one runs. A disk that has gone back with its seal intact was not tried.

The second and third may both go if the newcomer files the voter's signed admission itself. It is running, so it can file again after a relay's restart, and ordinary records would do. But the verdict would have to carry the signature, an idle phone would renew it daily, and one tag holds only 32. That was not tried.

### Smaller rules, none of which is whole

A later model looked for one. These were weighed on paper, and none was built.

| Rule | What it leaves |
|---|---|
| Storage lists the newest copies in the record that it files already, under the discovery key of their era. It needs no new record or secret, and serves keys and hosts too | A newcomer who joined after a removal that the admin missed, and any once the record has ended: 72 hours after the voters, or at a relay's restart |
| The same under the secret of last resort | The same 72 hours. And a removed member learns the ids of later devices |
| The newest copies file a record themselves, once they miss the voters | An idle one misses them only at its next check, up to half an hour later. Any former member can file too, and have the admin asked to trust a forged copy |
| They always file one | Every waking phone of a small strand calls three relays |
| Storage files only the position of the last admission, and `recover` stops if it lacks that. The newcomer is found by the third rule | It needs both mechanisms, and a flag to give up a device that has no name. Every recovery whose newest member has died would stop once |

**One part can't be had without a price.** Take a recovery on a new device, from a backup and a key of today's kind, after a removal that the backup lacks. The voter knows only hashes of that key, and the removed member knows them too. It may also have all that the backup holds.
So whatever the voter leaves at a relay for that device, the removed member can read. Either it learns the newcomer's id, or the newcomer must come forward, which an idle one does only at its next check. That leaves a choice between telling former members of later devices, waiting half an hour, and a relay that hands out a record only for a key's signature.

The first rule is the cheapest gain, and would keep the commit of the known issue's own test. It would leave the issue open, and needs the prototype's bound on a thief's lists.

### What was built

It is 2a45abb1 and 3647532c, and pays the third of those prices: **a relay that hands out a record only for a key's signature.** Each storage device lists every device with a copy in [gated records](../docs/formats/rendezvous.md#gated-records), whose gates name the admins' devices and the recovery keys by the hash that the roster has already.
The relay can't read a list, and a former member can't get one. If they work together they learn devices' ids, which the relay sees anyway.

| What the prototype left | Now |
|---|---|
| Recovery keys, and a missed removal | The gate needs only the key's hash, so old keys serve too. The secret follows from the strand's id, so it is the same in every era |
| Hosts | No limit for each device. A list stays on the relay's disk for 400 days |
| Room | 64 MB of its own. A page of 15 devices takes about 0.9 kB, so that holds about a million listings, by arithmetic |
| The newest 25 may all be asleep | Every copy is listed, oldest first, so a join changes one page |
| One record and one key exchange for each admin | One for all |
| Crowding | The relay binds the tag to the publisher |
| A device that was removed and came back | The list has the position of each admission |

Three fresh ideas were weighed first, on paper.

| Idea | Why not |
|---|---|
| The inviter or the link knows | The inviter is just a member, and is surveyed already. A link that was made while the admin slept is as unknown as its holder |
| The newcomer files a signed admission at its own relay, to which it is connected anyway | Every phone would file at every start. A shared tag shows the relay who shares a strand, and holds only 32. And the verdict must carry a signature |
| The relay knocks at every device that has named the strand, and a newcomer comes forward if its own roster knows the caller | It stores nothing, and has no limit. But it too shows the relay who shares a strand, lets a former member wake every phone, needs the signed admission, and names no sleeper |

**A thief's lists got no bound of their own.** A storage device that the admin doesn't know to be removed can offer an altered replica, which is adopted with no question. Listing strangers, each of whom needs `--trust`, gives it less than that.

**What it rests on.** The join doesn't wait for the list. The newcomer must still copy the strand and hear of a commit before it can hold anything, which takes longer than a filing, but only while one of the list's three relays is up. It is filed when they return. So a newcomer is missed if those three were all down, full or not upgraded from its admission until the voters' end, or have all lost their disks since. Then nothing in reach knows of it, as with a device that is asleep. A recovery key that has been replaced reads nothing either.

**What it costs.** A voter works its list out at each change of the roster. With half the devices keeping copies, that change took 0.2 ms before for 1,000 devices, and 1.9 ms for 10,000. The first version made those 4.2 and 44 ms, mostly by looking up each device's member, and they are now 1.5 and 9 ms. Each is one run on busy cores. The traffic to relays was not measured at scale.

The prototype held back the list of a folder that had been restored. A disk that had gone back beneath its file system still replaced the true list with its own, before its mark accused it. A device now files only while it runs its seat.

The old test of this fault runs with no relay at all, so it went on passing with the fix. The new ones use real relays. A recovery key's invitation used to be published for the second in which it expires, and no longer is, since a relay that has seen the key could read that record.

### What a second reader broke

| Fault | Fix |
|---|---|
| A relay that was silent for a recovery's first 5 s was never asked again. Once it was back, its word that the voter was gone let the recovery go on, and a running newcomer's commit was lost with no word | The last look reads every list again. A dead relay makes that 5 s longer |
| With a wiped relay the recovery succeeded, and said nothing of having found no list. The manual gave no limit | The result names each silent storage device of which it found none |

A refusal was weighed for the second. But every strand whose relays or voters aren't upgraded would meet it, and waiting would never end it, as with [a voter that its relays call gone](#a-running-voter-that-its-relays-call-gone). A list that is merely out of date still looks whole.

**What held,** on real relays over the simulated network: an idle voter files again at a relay that has been wiped, also after its own restart, and the lists serve 22 admins. Reading found nothing in a list for a relay that lacks the strand's id, nor a way to one for a removed admin or a confined member. A former member that has a relay's files can read them, which the manual now says. Pools and real older programs were not tried.

**At scale,** with three hosts of 25,000 strands and one relay's board in one process, in one run on busy cores. Each strand also has two ordinary records.

| Devices in a list | A host files, after the relay's restart | Lists refused | The relay's file | Its board is locked to rewrite that for |
|---|--:|--:|--:|--:|
| No lists | 13 MB | | | |
| 5 | 22 MB | 0 | 31 MB | 0.2 s |
| 15 | 31 MB | 21% | 45 MB | 0.26 s |

**Left as it was then,** and [taken up later](#a-missing-list-refuses).

- A few large hosts get only three quarters of the room, and a deleted strand's list stays for 400 days. Such a pool needs more than three relays.
- Lists are filed again amid the records by which hosts are found, so the last of those comes about twice as late.
- `recover --from --remove THIEF` takes no copy from that device, but still reads its list. So a thief with an altered program could stop each try by listing fresh strangers. This is by reading.

### A missing list refuses

The warning came after the new history had begun, when it was too late to act on. So `recover` now stops until `--lost` names each storage device whose list is in doubt. That every strand with old relays or voters meets this was the reason against, and is now just its price.

"Out of date" was four cases, of which three left evidence, or could be made to.

| How a list came to be stale | Now |
|---|---|
| One relay missed a change, and the one that has it is down or wiped | All three must give the list. A majority would do only if the voter had waited for one |
| A full relay refused a longer page, and kept the old | It drops the old one, so the list is missing |
| It refused a new page, and the list seemed to end at the one before | The last page has a mark. That also gives a strand with no other copy a list, so that "none" differs from "unknown" |
| No keeper heard from the voter after the admission, or all have gone back since | **Can't be seen** |

One list was at first not asked for: a device's own, if it repeated `recover --from` with no commit since its own recovery, or with no replica. A power cut can come before it has filed one. But a disk that is rolled back to that moment looks the same, so a newcomer was missed unasked if the relay had also lost the list (`TestARecoveryFromABackupStopsIfItsDiskHasGoneBackAndItsRelayIsWiped`, which failed both ways).
Asking for `--lost` after every such power cut would have taught admins to give it. So the exemption is gone, and the recovery files a list before it changes anything: an empty one, at the relays that lack its own. Only that device can read it, so it misleads no other admin. It costs a round trip, or 3 s at a relay that won't take it.

A newcomer that joins through a keeper shows that the voter was connected there, so the last case needs a LAN, a fourth relay, a voter that dies within a round trip, or rolled-back relays.

**Why the last can't be closed.** Take that run, and one in which nobody joined and the voter was cut off or died at the same moment. The admin's disk and the relays' are the same in both. An idle newcomer sends nothing, and a former member could send whatever it might. So `recover` must go on in both, or refuse every recovery.
The only other way is to prevent the first run, by having an admission wait for the keepers. That would stop joins on a LAN and at old or full relays, and would save no commit: those that the newcomer would have held are then on the lost voters alone. As it is, the newcomer at least saves them to a file. It was not built.

**The thief's strangers.** Not reading the list of a device that `--remove` names would lose honest newcomers unasked, if it was the only voter. So it is read, and stops the recovery once. When `--lost` names any stranger, that list counts only for those whom `--trust` names, and the result says so.

**Room.** Since a full relay now stops a recovery, its room for lists went from 64 MB to 192. Three hosts of 25,000 strands with two pages each had 62% of their pages refused, and now none (`TestOneRelayHasRoomForTheListsOfThreeFullHosts`). Their file has 117 MB.
A rewrite of that held the board's lock throughout. It now only gathers the records there: 0.16 s of 0.27, in one run on busy cores. Receipts for marks still wait for the file, about once a day. A relay that strangers fill in the worst order can hold 128 MB more than before.
Smaller lists were weighed and not built. A voter can't tell which devices every admin knows, and one list for all of a strand's voters would need a publisher that outlives each of them. A deleted strand's list still stays for 400 days.

**A second reader,** a model, broke none of this. On the real programs `recover` stopped for a dead relay, wiped relays, and a relay or voters of a54737ec, and went on with the `--lost` that it named, or with the members' names. That included a new device with a backup and a key. With sound relays it went on unasked. The refusal comes only after the wait for silent voters, which took 90 s. A full relay was not tried.

## A thief who keeps the old majority running

A member that has not yet followed opens the admin's link, and its voters answer that this admin has been removed. That is also what it hears when a former admin sends it a link while the true strand works, and [refusing that](consent.md#who-can-say-that-a-recovery-is-true) is what keeps its writes from that admin.
In both runs the voters have a quorum and have removed the link's maker, whose history has removed theirs, and the only clocks that dated those removals are the two parties' own. The member gets the same bytes, so any rule that follows in one run follows in the other.
The member can leave the thief's strand, forget it, and join with a new link.

## A queued write that only a lost disk held

Take two phones, each with a backup. One then queues a write offline, and the other does nothing. Both are restored. They are now the same byte for byte, and so is every other device, since neither sent anything.
Whatever the first says of that write the second says too, of a write that never was. So neither can list it, and all that is true of both is the warning that the folder was restored.
Sending each write elsewhere before queueing returns would end offline queueing.

## An only voter of the first release that is moved before its upgrade

That release filed no mark and recorded no stop, so its moved folder is byte for byte a backup of it, whose original may have gone on to acknowledge more. Members that aren't ahead prove nothing, since those commits needn't have reached any.
Going on would use their positions again without a word. `recover` loses nothing if the folder was only moved, and starting the new release once before the move avoids it.

## A write that is queued after a restore, and waits through a restart

A phone is restored, queues W offline, and stops. When it starts, the strand has a commit V of its own that it has never heard of.
In one run V came first, from the disk that was lost. In the other it came later, from another copy of the backup. W's disk and the strand are the same in both, with any mark that says "queued after a noticed restore". Only clocks differ, and a phone's may be wrong. So W must be rejected in both, or commit out of order in the second.

The attempt let W commit if the machine's memory proved that the disk had not gone back since it was queued. A model then showed the second run on real nodes: that proof says nothing of copies elsewhere. It was taken out again.

## Old voters that commit before they hear of a recovery

Old voters that share a LAN, or a relay that the admin can't reach, get the same packets whether or not there was a recovery. They must commit if there was none, so they do if there was one.
A fence at the relays could only reach voters whose relay has heard, and would have to hold up their first commit after every outage until a relay had answered. It would shorten the time, as their call to the admins does, and leave the limit as it is. It was not built.

## A dismissed write that a recovery has lost

The device could keep dismissed writes for a while, and send them again. But every release has said that it doesn't, so an admin or a program may have made such a write anew, from any device and under another key.
The phone is the same in a run where they have and in one where they haven't. Sending pays twice in the first, and with no entry left, nobody would be told.
That rules out only sending, so the device [lists it again](bugs/dismissed-write-lost-unreported.md).

## A rejection by a history that was given up

It is put to the chosen history as a cancellation, and its reason then says that it came from another. Running it again would be wrong wherever its payer has acted on the rejection, which the device can't see.

## Removals that a choice gives up

A thief with the old storage and an admin's device can remove members there, as a true admin can, and both leave the same roster. A removal can't be undone, since the member's id goes with it.
So carrying removals over would let the thief put members out of the history that was chosen to be rid of him. And a recovery usually removes the old storage, which the old history can't do without. Only a person can tell, so `histories` lists them.
That rules out only carrying them over unasked. So `choose` [stops for a word on them](bugs/choice-readmits-removed-device.md), and its removals take effect with it.
A removal that no copy in reach holds is lost like any other commit.

## A member's copy

Pages carry checksums against damage, and no signature. When the voters are gone, nobody who could vouch for a member's further copy is left, and an altered one looks like a true one.
Leaving it loses acknowledged commits in every honest case, so `recover` [stops and asks](bugs/members-copy-adopted-unasked.md). To spare the question, voters could sign each state, given a cryptographic hash that is kept up page by page. It would change the formats of pages and entries, and has not been built.

## A recovery whose founder has died

Old voters that are shown a recovery can't tell a dead founder from one that is cut off and committing. If they went on by themselves, both histories would spend the same credit for as long as that lasted.
So they wait for an admin. With no admin or recovery key left, nobody has the right to give either up, and the members `export` and start anew.
