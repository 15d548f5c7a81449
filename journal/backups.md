# Backups: rows never come back without their ledger

## The problem

The fifth release's answer to "all storage is gone, and my export is newer than any copy" was `recover` and then `restore`. That brought back rows without the verdicts, keys and members that went with them.
So an export carried summaries: how far each of 524,288 queues had got, the names of 262,144 keys, and whose each device was. The leader guessed from them, and answered `maybe_undone`.

Every summary had a gap, and each fix left a narrower one. Five were still open:

- A phone that came back as a new member twice paid twice.
- An export from the middle of a batch held back later writes.
- An older phone called a standing payment rejected.
- Every earlier write turned `maybe_undone`.
- Credit came back that named a member whom the strand had lost.

It also needed an admin's device with a copy, which a phone often isn't.

## The rule

`restore` goes only back along the strand's own history. Lost commits return only in a whole replica, and a backup is one in a file.
Exactly-once then needs no code of its own: the file has the leader's own tables, and devices treat its recovery as any other. Of the 21 rows in [the changed tests](changed-tests.md#restores-and-backups), most turned a demand for `maybe_undone` into one for the true verdict. All of those passed on their first run, with no change to the outbox or the leader.

### What `restore` judges by

A file's mark is its position and the tenure that committed it. Three things were taken for an ancestor before: no mark, a tenure that has been forgotten, and whatever an older device said. Now the first two pass only while the strand has never forked, and the leader repeats the check.

A leap after a reboot is not counted as a fork, although it may hide a rollback. Counting it would refuse every plain SQL file on a strand of one device after its first reboot. A marked file from the lost stretch is refused anyway, by its tenure.

The program had to give the claimed tenure to a new leader, and still run on an old one. A new SQL function would fail there, so it is a step that calls nothing, which the leader reads before it runs the program.

## How a backup is adopted

| Option | For | Against |
|---|---|---|
| Advise copies of a node's folder | No code | The node must stop. It holds the device's key and every other strand, and can't serve a new device |
| Install the file as the replica, and then recover as ever | The least code | A recovery that stops, as for `--trust`, leaves the old roster installed. A second try without `--from` would then skip the confirmation and keep the old invitations. It needs a stored flag, and a way to undo |
| **Survey by the file's state, and install it only with the new history** | A refusal leaves none of its pages. One pass over the disk | The survey must ask "the replica or the file?" in one place, `Survivor.state` |

Only the last was built. The second was weighed on paper.

**A new device is a stranger.** The first plan had it stop whenever a member's device refused it, and tell the admin to recover there. But in the real disaster the phones are online, and one usually has more than last night's file. So the recovery key's warrant, which already fetched voters' logs, now also gets progress, removals and pages. The network allows a stranger 20 messages a second, so the donor counts it as a peer while it asks.

**A refusal is evidence.** A device that has a copy and doesn't know the recovering one may have removed it, or may only be old. An ordinary recovery passes over it. With a backup that could lose a year, so it stops.

**A backup found too late.** An only voter that has recovered may recover again, since nobody else acknowledges anything. If both lines have commits, a person chooses with `--overrule`, and the other is saved as any abandoned history is.

## Its roster is old

- The admin confirms the members *before* the survey, from the file alone. Asking afterwards would show a better list, but needs a second survey of up to 75 s, or a question in the middle of a request. What the survey learns only shortens the list, or replaces it with a newer replica's.
- Removals are asked for before the survey too. The old roster trusts a stolen admin's device, whose "later" copy would otherwise be adopted unasked. It now needs `--trust`.
- Any member may lie about removals. Believing none would let a thief back in, and believing all would let one member end everybody's membership for good. So anybody's word removes a device, which can be invited back to its member, and only a trusted word removes a member.
- "End every recovery key" can't include the one that a member's device has just used, or the strand would have no admin.

**A wrong guess.** An admin's device that joined after the backup can recover from it, and I expected members to follow as usual. Those that know when it joined refuse: a right given after the adopted index doesn't count, which stops a former admin's old recovery from coming to life. That rule stays, so they need `join --overrule`, and the result says so.

## What a second reader found

Each has a test in `tests/recovery/oldbackup_test.go`.

| Fault | Rule now |
|---|---|
| A history that was given up began later than the chosen one, so its backup passed for further. The device left the chosen history before it had asked anybody | A choice that the device knows of refuses the file |
| That move also came before the check of authority, so a member who was refused had given up a good copy | The check comes first |
| A file that was overwritten in place during the survey was adopted as it then stood | Each page's hash is kept from the check. That is 16 MB for 8 GiB |
| One damaged page made the backup win, however old it was | It needs `--overrule` |
| After 1,024 tenures an ancestor looked like a fork. The error advised `--overrule`, which went back to the file | Its history and index place it |
| An admin's device that joined after the backup was never asked, though a phone in reach knew of it | Answers name the storage and admins' devices |
| A power cut during `--overrule` left pages from before the last removals, and a log that is never replayed. The repeat let those devices back in | A checkpoint comes first |
| A repeat of the command failed on the key that the first had used | The device that recovered goes by its own right |

**A wrong guess.** A phone with no copy tells a key that it doesn't know nothing of removals, and that went unreported. The first fix stopped the recovery, as a copy's refusal does. Two unrelated tests then stopped too, since an outline is renewed only when it is needed, and often lacks a recent admin. With thousands of phones no recovery would end. So at first only "you were removed" stopped it, and the result named the others. That let a removed admin back in whenever the key had been replaced since.

A refusal had two causes, and they needed telling apart. An outline that is older than the key is older than the backup too, and has nothing to tell. So the asker now gives its position, and a phone that doesn't know it says only whether it knows of a later removal. If it does, the recovery stops until the admin answers.

| Option | Why not |
|---|---|
| Tell a stranger of the devices that it names | A former member would learn who was removed after it |
| Have outlines keep replaced keys | They would grow for good, and a thief's key would be told the same |
| Say whether it knows of any removal at all | One old removal would stop every recovery |
| Say whether it knows of one after a position | Chosen, and the only one built |

**Cost.** By asking many times, whoever knows the strand and such a phone can find the position of the last removal of an admin's device, though not whose it was. And if thousands of phones know of one, each must be named with `--lost`, as each copy that refuses must be.

Nothing was found with forgotten keys across a backup, or with a pool that had replaced every host since. False answers to `removals` were only read, and not tried.

## Who may make one

Every replica has these same pages, so no rule here keeps a secret from a member who reads its own disk. Admins and storage devices may, since theirs are the copies that `recover` takes unasked.
Signing the file was dropped. A new device could check the signer only against the file's own roster.

## Measured

One voter and a relay on loopback, on four shared cores, with one client committing throughout. Each is a single run.

| Strand | `backup` | `export` | `dd` of the file, synced | Commits during the backup | `recover --from` on a new device |
|--:|--:|--:|--:|--:|--:|
| 1 MB | 0.03 s | 0.03 s | 0.01 s | 3 | 13.1 s |
| 203 MB | 0.46 s | 0.59 s | 0.17 s | 19 | 15.2 s, which fetched a newer replica from another admin |
| 508 MB | 1.10 s | 1.41 s | 0.35 s | 49 | 15.5 s |

With 508 MB, the backup raised the node's peak memory from 74 to 76 MB, and the command line took 30 MB. The recovering node peaked at 72 MB. Nothing near the limit of 8 GiB was tried.

So the file costs about 5 s a gigabyte to adopt, and the rest is waiting for the dead. That is 4 s to find no majority, and 3 s for each round of questions.

**What the lab found.** With members asleep, a recovery waits 22 s for them. The last round of questions about removals first came after the last look, and took the whole past 30 s, which is the lab's limit for one request. The two now go together, and it took 29 s, as an ordinary recovery does. That is too near the limit to stay steady, so the fault then named its stopped members as lost.

The fault's first form also loaded the surviving nodes a second time, which lost the handle that stops the first load. Payments then went on through the audit, and two seeds of three reported commits that the ledger lacked. Each such payment had begun after "the load has stopped". It now loads only the new device.

## A host's guests

Confined members hold nothing to recover from, so `guests backup` keeps a file for each guest. These choices were reasoned, and its time for thousands of guests has not been measured.

| Question | Answer |
|---|---|
| Who writes the files? | The command, as for [an export](bugs/export-under-systemd.md). So it tells the node when it has finished, and the node's metric has that time. An alert on the files' dates would need a second exporter |
| What has changed? | The history, position or checksum. No index is kept, since the files' headers have those |
| Is an unchanged file believed? | It is read whole. An idle strand's would otherwise never be looked at again |
| Fresh or stale? | Fresh, and stale if there is no majority. Failing would leave no backup just when one more loss ends the strand |
| May a file be replaced? | Not by a lower position, as from a host that was restored. One of another history is set aside, since it may have the only record of what a recovery lost |

A second reader ran it on real processes. The folder and files were 0700 and 0600 under a umask of 022, names with dots or 64 non-ASCII letters gave safe files, and a change of members alone was copied. A full disk failed the command, and left the earlier file whole and no partial one. By reading, a file is known only by its strand's id, which a founder can forge. So a former member could have a *former* guest's file replaced, or in a folder that hosts share, another host's.
