# Consent: silence proves nothing

Appeals and contests have since given way to [closing a history](closing.md). Their code is in the parent of 7bf3df69.

## The problem

A device used to believe a recovery once the old voters had been silent for 12 s. A removed admin could wait for an outage, recover, and take a sleeping phone's payments and read them.
[The first design](seats-and-councils.md#an-admin-that-has-left) showed that the phone gets the same bytes from a true recovery as from a false one, named the one sound cure, and passed over it for its cost.
The cost is now paid: one step for each member after a disaster.

## Who can say that a recovery is true

| Witness | Why not, or why |
|---|---|
| The device's own roster | It is what the sleeper lacks |
| A majority of the old voters, being on the new history | Each may have got there by its user's mistake, or be an ex-voter restored from a backup. One consent would spread to every sleeper |
| **A majority of them, each after a fresh read on the old history** | Kept. The read brings any removal |
| The founder, as one of that majority | A sleeper may know no other voter. A founder that was later removed could restore its backup, recover, and vouch for itself |
| **The user, by opening a link from the recovered strand** | Kept |

The first voter to follow ends the quorum that the others need for their fresh reads, and sleepers come days later. So a voter saves each confirmation before it answers, and nobody moves until a majority has answered.
One call now does the work of the inquiry and of the appeal, and the courier no longer holds requests for either.

Leaving the founder out means that the members of a strand with one voter take the step even when that voter has only been restored. Nothing that they hold tells the two cases apart.

A link's council is not signed, so it only names the history. The device asks that history's voters for the signed chain, which also says what it must save. An address does as well as a link, and leaves no open invitation about.
Consent is refused where the device knows better: the old voters answer and dispute the recovery, or its own replica is later than the state that was recovered and shows no such admin.
An unknown founder is accepted, which frees the devices that slept through an appointment or the making of a recovery key.

Two side doors had to be shut. A device with no roster took a recovery from any voter that it knew, and so did a ticket. Both could be an ex-admin's. A newcomer still follows the admin who made its link, whom every such link now names.
And `recover` itself moved to any later history that it found, which sent the admin's queued writes there. It now refuses while that history works.

## A host

A host has no user at hand, and hundreds of strands.

| Consent | Why not, or why |
|---|---|
| Only its operator's `join` | Sound, but the operator knows less of the strand's admins than the host does. Kept for what the next rule refuses |
| `hosts add`, with its address | Every former admin has the address |
| **`hosts add`, if all that the host has stored shows the founder as an admin** | Kept |

Stored, not applied: a removal is acknowledged once a majority has stored it. So a removed admin can draw off only a host that missed the removal, only during an outage, and never a majority.
That host has no writes to give away and nothing newer than the removal to show, confirms nothing to anyone, and goes back by its appeal.

## What stays

The appeal stays, for the founder itself and for a user who was wrong. When a device moves between two rival recoveries that were never confirmed, the appeal stays with the voters that both went on without.
The first draft would have appealed to the history being left, so a false one could have called back a device whose user had just chosen the true one.

## A contest

Ada's device is the only voter. Xan recovers, and removes it. It comes back, and says that Xan has been removed. If Ada did that before the recovery, Xan is a former admin. If a thief did it afterwards, the recovery is true.

| Rule | Why not, or why |
|---|---|
| Go back | Gives a thief every device, and its queued writes |
| Stay, and warn | The first choice. Both histories acknowledge, so a credit is spent twice |
| Go back if the removal is dated before the recovery | The thief owns the only clock that dated it, and can set that back before starting the node |
| Halt only if it is dated before | Spares the members of a careless thief's victim, but a clock that was ahead then lets a former admin go on. So does a removal during the partition |
| **Halt, and ask the user** | Rests on no clock. A thief can stop each device once, and gets nothing from it |

Every device halts for itself, since the founder may be the liar and choose to stay. A host doesn't: `hosts add` needs a commit, so halted hosts could never be called back by the strand that they make up.

Who counts as the other side's admin was first read from the present roster, which the founder can rewrite: make the true voter an admin, and remove it. Recording admins in each device's appeal fails for a sleeper that missed an appointment. So the recovery records them in the roster.

A thief who keeps an old majority running still stops those who have not yet followed, since their `join` is refused while the old voters dispute. Lifting that would let a former admin's link draw a device away from a strand that works.

## A silent voter

`recover` used to go on after 15 s. A relay takes a minute to forget a device that has crashed, so refusing at 15 s would have met nearly every admin with an error and taught them to say `--lost` unread.
It waits 75 s, by when a dead voter's relays say so, and refuses for one that is still there. `--lost` skips the wait.

Reading the survey found three more ways to lose commits within reach. A voter that answered `overloaded`, or that it was stopping, counted as having nothing. A voter that the admin learned of only from the copy was asked once, like a phone.
And a majority that came back during the survey went on acknowledging commits after it, so `recover` now checks again that it is needed.
Any of these, or the 15 s, could explain the two upgrades under load that lost writes across a `recover`. Their records were not kept, so that is inferred.
