# Recovery keys, device names and the founder's vote

Three people with phones formed a strand, and the founder lost hers. The other two had a majority, yet nobody could remove her, grant admin or add a relay. The only way on was `export` and `create --from`,
which gives everyone a new id and so orphans every balance. Nothing had warned them.

## What goes on the paper

| Option | Why not, or why |
|---|---|
| An invitation that never expires | 500 to 800 characters, which nobody copies by hand. Its relays and voters are years old when it is needed |
| The device's own key | It opens every strand of that device, can't be told from the thief's copy, and so can't remove it |
| Members vote in a new admin | A second kind of authority, and three invented members would outvote a small strand |
| A short key that finds the strand by rendezvous | It still needs a relay's address, and any ex-member knows the record's secret and could plant a false one |
| **A short key, and the strand's address from anyone** | 32 characters hold 128 random bits. What goes stale is not secret, so any member can supply today's, and an old chat message with a used link will do |

The key is an invitation of a fourth kind. Single use, resuming after a crash, revoking, rendezvous and the check that its issuer still holds what it gives all came with that.

**It ends with the device that made it.** Letting it outlive that device is kinder to an admin who changes phones. But a thief could then make a key, be removed, and come back.
So the rule that a removal cancels a device's invitations has no exception, and `status` warns again as soon as the key is gone.

**Removing the lost device is a second commit.** A voter must be demoted before it is removed, so one commit can't always do both, and we kept one path. The join fails if the removal does, and is safe to repeat.

## When the lost phone was the majority

That is the default set-up, and an invitation is no help there, since redeeming it is a commit. We could have had the new phone fetch the data from members on the key's word, and recover by itself.
But every device would then serve a stranger outside any commit. Instead the key signs an ordinary recovery made on a member's device, which already has the data and the right to survey the others.
Believing, doubting and undoing it are unchanged: they ask about the recovery's first signer in place of its founder (`TestARecoveryByARevokedKeyIsUndone`).
The price is that the member's device sees the key. It is about to be the only voter, so it is trusted with everything anyway.

## Where names live

A `name` column in `strand_devices` would have made `SELECT name FROM strand_members JOIN strand_devices …` ambiguous in existing apps. The settings row is read again at each change of roster, and would have grown with every device.
So names have a private table, which a strand gains with its first name. Old and new strands take the same path, and one with no names pays nothing.
A device is found as `MEMBER/DEVICE` only, or a member could call a phone "Ben" and make `remove Ben` ambiguous.

## The founder's vote

A founder with three hosts made four voters, who need three. While her phone slept, one host's restart stopped all commits.

| Option | Why not, or why |
|---|---|
| `hosts add` drops her storage | It returns before the host has copied the data, and the phone may be asleep by then |
| The third host's taking a seat drops it | In the manual's own example the third host replaces a dead one, so the strand would lean on a corpse |
| Drop it for good once three hosts vote and answer | We wrote this first. Swapping one of two live hosts passes through three, and ended with two voters where there had been three |
| **As that, but she stands in again when fewer than three storage devices are left** | The swap ends as it began. Granting or denying her storage ends the rule |

Strands from before this rule don't record who has storage by default, so they are left alone, and `status` warns of an even number of voters.

## Under load

On one busy machine, twelve writers on four devices inserted rows through a relay. Three hosts were added, the founder was paused while a host was killed, and then the key was used while another host was killed and the "lost" device went on writing.
In three runs of about 5,000 commits none was lost or doubled, and none of the lost device's came after the join. The founder's vote ended at most 2.2 s after the third `hosts add`,
and at least 1,941 commits were made in the 5 s with both the founder and a host away.

## Links as they are pasted

The reader trimmed a list of punctuation, so `LINK!`, a Markdown link and any word before or after the link all failed. A wrapped link can't end at white space, so the words after it look like more link.
It now finds the prefix anywhere, and ends the link where the bytes so far are followed by their own CRC-32. That is one pass, and needs no list.
