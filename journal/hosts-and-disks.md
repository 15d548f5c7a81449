# Who is in charge of a disk

Tried as a volunteer would use it, a host could not get rid of a strand whose other voter was away, since leaving is a commit. One creator took every place, and the metrics showed neither.
On a phone, one strand that filled the disk stopped queueing in all the others, and a new member found out that a strand didn't fit only after its link was used up.

## Eviction

Eviction tries to leave properly, and then deletes the copy unless [the strand may rely on it](bugs/evict-with-others-silent.md). That is safe: to the strand it is a voter that has died, and the mark that a forgotten strand leaves keeps a ticket from bringing it back.
The strand, or its creator, is barred, because otherwise `hosts add` undoes the eviction at once.

A creator is a device key, and keys are free. So the limits for each creator stop carelessness, and only a new host address stops malice.

| Default limit for one creator | Why not, or why |
|---|---|
| None | The fault as found |
| No more than is then left, as for a member's share of a strand | A host with one user, the usual private case, would lose half of what its owner asked for |
| **None of the last tenth, once it has over a tenth** | It matches the rule for bytes, and leaves room for the operator to notice |

## Reserves

There was one threshold, 64 MB, at which everything stopped. Now the least important work stops first: large strands at 128 MB, small ones at 64, and outboxes at 16. Growth stops 32 MB before commits do,
so that a strand which can't grow can still delete. We didn't keep a reserve file to delete in an emergency: it protects against other programs too, but costs every phone the space for good.

## Checking the size before joining

| Option | Why not, or why |
|---|---|
| The size is in the link | It is out of date, and lengthens the QR code |
| The answer to a probe has it | A stranger can probe |
| **The redemption says how much room the joiner has, and the leader undoes it if that is too little** | No extra round trip, and only the holder of a good invitation learns the size |

The check comes after the redemption has been applied. A repeat of one that has committed changes nothing, and so still succeeds.

## A strand's only member

The last admin can't leave, and `forget` takes only a strand that the device has left. So a strand's only member can't delete it. That is what the manual says, and no promise is broken: deleting a strand would be a new command.
Letting `forget` do it was the other option, but a program may rely on that call never deleting a strand's last copy.
