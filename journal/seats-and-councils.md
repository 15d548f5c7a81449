# Voters that forget, and voters that have left

## A voter that forgets

Raft assumes that a member never loses what it acknowledged. etcd's library panics when a heartbeat shows that it has,
and notices nothing if the leader has changed meanwhile. Two voters that both lack a commit can then elect each other.

| Option | Why not, or why |
|---|---|
| Ask the others after every start, as Viewstamped Replication does | An ordinary restart would need both other voters, and a power cut of all three would wedge the strand |
| Clamp the heartbeat and carry on | The leader's `Match` never goes down, so the lost entries stay counted |
| **Give up the Raft id, follow as any device does, and take a new one** | Needs no change to Raft, and reuses the join |

So a Raft id is a *seat*, tied to one history of one disk. Three things end a history: the folder's seal has changed; a
heartbeat names an entry that the log lacks; or a peer has seen the disk's counter higher than this run started from.
The counter is per node, not per strand, so any shared strand is a witness for all. Followers of a busy strand greet each
other once a second for this reason, which also keeps their circuit warm for an election.

The old seat keeps its place until the new one has caught up. Dropping it at once was tempting, as it is dead anyway, but
with two of five voters restored a commit would then rest on two of five storage members.

A voter that is behind the leader's log is handled the same way in small: the snapshot message is never stepped. The
group is closed, pages come from whichever peer has time, and the group is opened again. One trap: with one voter
dead, closing the lagging one costs the leader its quorum. Donors are therefore chosen from voters that *answer*, not
from voters that vote, or the copy would wait for the quorum that waits for the copy.

## A voter that has left

A device that slept must not take an ex-voter's word for a commit. Each set of voters is signed by a majority of the set
before. The obvious moment to sign is on applying the change, but going from two voters to one needs the signature of
the one being removed, which may never hear that the change committed. Every sleeper would be stuck for good. So the
leader collects the signatures first, and the change carries them.

The first version let a device with no roster accept any recovery, since it knew no admins. The independent checker
pointed out that any member could then feed a joiner, or an emptied voter, a forged strand. Now such a device takes a
recovery only from a voter that it already knows, and a strand's id is the hash of its first council, so that a ticket
proves itself.

That still let every device take a recovery from a voter that it knew, so one removed voter could capture a device that
had slept through the removal. A device with a roster now believes only an admin: see [the audit](audit.md).

## An emptied voter after a recovery

Taking only a voter's word had a cost that nobody saw until fault runs included `recover` (`strandlab faults --duration 4m --seed 7302`, at 50f263f). The usual recovery is by an admin's phone, which never voted.
From then on no ticket proved anything past it, so a voter whose disk was emptied knew only the lost voters, and never came back.

| Option | Why not, or why |
|---|---|
| Believe any recovery while there is no roster | The first version, by which any member could feed the device a forged strand |
| Name the admins in every council | A grant would become a change of council, and existing chains would still prove nothing |
| **The device signs the recovery when it takes a seat, and the roster keeps that** | Its key is what it still has. Every voter of an epoch has either taken a seat in it or signed its first council |

The first draft had the device add an ordinary signature to the recovery. Then a false recovery that captured one sleeping admin would have gained a real admin's signature, and captured everyone. The endorsement has its own prefix.
A device without storage signs nothing, so after such a recovery an emptied one must join anew.
A test showed that it couldn't: its ticket had left it with the lost voters, and `join` asked them whether it had been removed. A device with no roster now takes a later epoch's voters from a link, as a newcomer would.

The same run killed the voter just after its ticket came. The test of that found a second hole: when the councils don't fit one ticket, the device knew its sender only in memory, and no second ticket was sent.
A device with no roster now answers an unknown voter with `Unknown` again.

## An admin that has left

That left the ex-admin. It needed to send one message before the sleeper had caught up, and the sleeper was lost for good.

It can't be closed. Take two histories that agree until a device falls asleep. In one, the voters then burn and admin X recovers. In the other, X is removed, signs the same recovery,
and the network drops what the voters send. The device receives the same bytes in both, so a rule that follows the true recovery follows the false one.

| Option | Why not, or why |
|---|---|
| The voters issue short-lived permits to recover | A true recovery is shown long after the last permit too, so the sleeper must accept old ones |
| Two admins must sign | Most strands have one, and the second may be what was lost |
| Each member confirms a recovery by hand | Sound if they ask someone first. But every unattended host and phone stays down until then |
| Believe at once, and go back when the voters object | Meanwhile the liar acknowledges payments, and going back breaks monotonic positions |
| Any one old voter may veto | One ex-voter could then block a true recovery for ever |
| **Ask the old voters first** | A fresh read brings the removal. Only silence lets the old roster decide |

That was kept for two releases, with a silence of 12 s and [a way back](histories.md). It left the liar needing only an outage, so the third option has since replaced it: see [consent](consent.md).

## What a recovery goes on from

The first form applied the admin's own stored log, and then copied whichever replica had applied the highest index. The independent check found two ways in which that lost acknowledged commits within reach.
A follower stores an entry a round trip before it hears of the commit, so under load the one survivor usually held commits that it didn't report. And a deposed leader's long log beat a phone that had commits of a later term.
The test had missed both, because its strand was quiet when the voters died. A recovery that failed half way also left uncommitted entries readable.

| Option | Why not, or why |
|---|---|
| Each survivor applies its own log when surveyed | A survey would then change a strand that may still be alive |
| Take the log that would win an election, and nothing else | An entry of an old term can be committed late, and then loses to a longer-lived rival that never was |
| Copy what is known to be committed, then continue it in memory with the best log that contains it (kept) | Nothing uncommitted touches the disk until the new epoch is installed, in one step |

A survivor gives its stored entries only to a device that is still an admin after the last of them, since its removal may be among them. The council now signs the adopted term beside the index:
by index alone, a device whose commits had lost to a deposed leader's log thought that it had lost nothing, and kept no copy.
