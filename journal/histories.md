# Histories: an index proves nothing by itself

No device now goes back or gives up commits unasked: see [closing a history](closing.md).

## The problem

A sole voter was restored from a backup and recovered, twice, with a phone offline each time. Both recoveries were "epoch 1", so both numbered their entries from 2⁴⁰ + 1.
The phone held the first. It took the second's feed, skipped every batch because none chained to its pages, advanced its index all the same, and so satisfied every read index.
It answered fresh reads from the dead history for ever, and `doctor` called it up to date. A sole voter rolled back in place does the same with no recovery at all.
Separately, a removed admin who ran `recover` during an outage kept a sleeping device for good, because a later epoch always won.

Random faults never found either. They recovered each strand once, from a survivor that held everything.

## Noticing

| Option | Why not, or why |
|---|---|
| Treat a batch that doesn't chain as damage | A deposed leader's batches are skipped like that on every sound replica |
| Name the term with each index, as Raft does | A rolled-back voter uses its terms again, and so do two recoveries |
| Give each recovery a random name, and nothing more | Covers recoveries, and not rollbacks. Kept as one half |
| The leader answers a read with its head's checksum | The head is a round trip newer than the read index, so every fresh read on a busy strand would wait longer |
| **Name the checksum at the very index**, from a ring of the last 2,048 | Kept. It costs 10 bytes a message, and an idle replica keeps one |

A replica that is far ahead of the voters has no checksum for their index. But a read index covers all that was committed when it was asked for, so being beyond it at that moment is proof enough.
A verdict for an index that old only prompts such a read.

Both are written and checked in one place, as an envelope leaves and arrives. The commit client, the feed and Raft never see another history's numbers, and needed no rule of their own.
The check runs before the message is acted on, and an expected checksum is compared under the lock that publishes the state, so no reader gets in between.

## Choosing between histories

Names give no order, and devices must agree on one. Epochs can't give it: the second recovery knows nothing of the first.

| Option | Why not, or why |
|---|---|
| The epoch is the time | An epoch has 23 bits, and positions must stay exact in JavaScript |
| Follow whichever history answers | Old voters that return while the admin's phone sleeps would win devices back from a true recovery |
| The live history recovers again, above any rival that it hears of | Needs a change of epoch inside a running Raft group |
| **A history's first position is the time in microseconds** | Kept. It orders histories, and a phone's positions also keep rising across two recoveries of one backup |

No promise rests on that clock. A descendant always starts above its ancestor. If a second recovery's clock is slower, its voters are asked whether they dispute the first, and they do, since its founder now leads them.
Only the position then falls. What remains is two admins, disjoint voters, a dead first recovery and a slow clock for the second: devices of the first get `no_quorum` until they join anew.

## Going back

[The first design](seats-and-councils.md#an-admin-that-has-left) rejected going back, because positions fall. That weighed a broken number against a device lost for good, and was wrong.
A device now keeps the former voters, their relays and discovery keys outside the replica, since the liar controls the recovered roster, and keeps asking them.

| Rule for returning | Why not, or why |
|---|---|
| The old voters have a quorum again | Undoes every true recovery whose voters come back |
| One of them says that the founder was no admin | An ex-voter could undo a true recovery, and a lagging one might not know of an appointment |
| **A majority says so, each after a fresh read** | Kept |

The founder appeals too. An admin that didn't know of its removal learns of it so.

## Telling the user

Direct writes leave no record on the device, and keeping one would put a disk write on every commit. So the device compares rows instead: the saved copy against the new replica, counting duplicates.
That covers every writer and every kind of divergence. Its price is that a row which others have changed since is listed too.

Queued writes do have a record. Marking them rejected could be false, since a copy may have reached the true leader before the outage. They are sent again, which their ids make safe.
They must go before any later write, whose floor would make the leader answer "committed" for them.
