# Invitations

An invitation must admit exactly one device, while its maker is offline, through relays that may replay what they see.
It must also fit a QR code and survive a chat window. These choices were reasoned rather than measured, except for the sizes.

## What the link holds

| Option | Why not, or why |
|---|---|
| A certificate signed by the inviter, with nothing stored | It can be made offline. But it can't be listed or revoked before use, and the voters can't publish a rendezvous record for a link that they have never heard of |
| A random token, with its hash stored | The joiner must show the token to a device that it has not yet verified, and whoever sees it can use it |
| **A one-time private key, with a hash of its public half stored** | The joiner signs the strand, its own device key and its name. An overheard redemption is useless to anyone else |

So making an invitation is a commit, and needs a quorum. Redeeming it is another, which is all that single use takes.
The strand keeps which device used it, so a joiner that crashed sends the same redemption again and gets the same member id,
even after the expiry. A refusal that the joiner can fix, such as a name that is taken, doesn't use the link up.

The text is base32 rather than base64, which is a fifth longer. It survives a change of case and a double click, and
holds no `_` or `-` for a chat program to format or break at. Relay addresses are packed in binary, 42 bytes for key and pass
against 70 as text. The checksum is there for the error message: "cut short or damaged" tells someone what to do, and a time-out doesn't.

## Nobody grants more than they hold

The check runs twice, from one function: at issue, and at redemption against what the issuing device holds then. Otherwise a member
who is about to be demoted could keep its powers in a drawer of links.

One exception is deliberate. Admin doesn't imply storage, yet an admin's phone can invite a storage device. The strict reading would leave
a strand whose admin has only a phone unable to replace a dead server, and it would protect nothing, since an admin can grant itself storage.

## Replacing a lost device

The first plan was that `invite --device --for ada` would remove Ada's old device when she has exactly one. That removes the wrong device
when Ada had two and the lost one has been removed already. It also leaves a stolen phone working until the link is redeemed.
So the two steps are separate: remove the lost device at once, and invite the new one. `strand_devices.added_by` shows everyone who did it.

## Coming back after a removal

Refusing a removed key for ever is simplest. But a device has one key for all its strands, so someone who left one strand could rejoin it only by
giving up the others. A removed device may redeem an invitation issued after its removal, and no earlier one. A new member always gets a new id.

## Expiry while the strand's time stands still

The strand's time never goes back, so after its only voter's clock has run ahead it stands still. A link made then has two expiries: by the strand's time, and by the clocks.
The second counted only during the standstill, so a day's link was refused at hour 25 and admitted a device at hour 31 (`TestALinkStaysExpiredWhenTheClockCatchesUp` failed in all three cases).

The stored state can't settle it. A clock that ran 30 h ahead and a clock that is now 30 h slow look alike at issue, and alike again once the first has caught up or the second is put right.
The first link is then 30 h old and the second brand new. Only someone who watched the time between knows which.

| Option | Why not, or why |
|---|---|
| Always go by the clocks | No link outlives its lifetime, but correcting a slow clock kills fresh ones. This was the first version, and the simulation rejects it |
| Issue nothing during a standstill | One jump of a year would stop all invitations, and new hosts, for a year |
| Let the strand's time run on from where it jumped | It would never be right again, for SQL and queued writes too |
| Write down a refusal | Helps only a link that someone tried in time |
| **The leader times such links on its monotonic clock, and writes down the expiry with its next batch** | Elapsed time tells the two cases apart, and it needs no timer |

The mark is in a private table, as it takes no position. It is in the entry that carries a refusal, or an earlier one, so a link that was once called expired stays so under any later leader.
What is left: a leader that restarts or sleeps loses count. If it also judges nothing between the real expiry and the catching up, the link lasts until the expiry that it shows.

That timing first covered only links made during a standstill. A sole voter whose clock fell back an hour after issuing a 4 s link, or was a year fast at the time, still admitted a device 8 s later.
The leader now times every link from when it first sees it, which is less code too (`TestALinkEndsAfterItsLifetimeWhateverTheOnlyVotersClockDoes`).

## Links from before a recovery

A link names the voters, and its holder takes a recovery only from one of them. After a recovery by an admin that didn't vote, a join failed with "0 of 1 storage members answered", which sends people looking for an outage.
Naming the admins in the link would make it work, but an admin removed since could then capture the joiner, and each admin's device would add 52 characters.
So the join still fails, as `invite_invalid` with the reason. The claim of a recovery is unproven, so it changes only the error of a join that has found no majority anyway (`TestAJoinerIgnoresAFalseRecovery`).

## Discovery keys and long sleeps

A removal makes a new discovery key, and a device that was asleep doesn't know it. Keeping the last N keys fails after N removals, and keeping all
of them costs a rendezvous record each for ever. The strand keeps the newest key, and each key under which a remaining device joined. A device looks under two:
the newest that it knows, and the one that it joined under. No sleep is then too long, and the keys never outnumber the devices by more than one.

The price is that a removed device can still read records under an old key that someone else needs. They say which relays the storage members use.
They give no way to commit or fetch.

## Commands that are interrupted

In a long fault run, adding a host failed for 90 s with "the name is taken". The first attempt had committed an invitation that promised the name `host-…`, and its caller had gone before it could use or revoke it.
Every repeat then asked for the same name, for the invitation's ten minutes. A test that ends the command's context after each message in turn, and then repeats it, found that and three more of its kind.

| Command | What stopped the repeat | Now |
|---|---|---|
| `hosts add` | The promised name | No name is promised. The host is named after its device when it redeems |
| `hosts add`, after `remove DEVICE` | The host's member, which had no device left but kept its name | A taken name gets the member's id added |
| `hosts remove` | The first attempt had removed it, so there was "no such host" | It succeeds, as `remove` does |
| `join` with another link or name | The first attempt's name was kept, and its link's failure could mark the device as removed after the second had admitted it | The newest link and name count. A member's redemption always succeeds, and uses nothing up |

Letting a new invitation cancel the old one was considered. Two attempts at once would then cancel each other, and for people it would end a link that may have been sent.
So `invite --name` still refuses a promised name, but says which invitation to revoke. `restore` is one commit, `recover` is whole or has not happened, and a join with a recovery key passed the test as it was.
`create` can't be repeated, so it now tries every host and says how to finish.
