# One key on paper, for any member

Only admins had recovery keys. A model that tried the product as a new user lost a phone, and had to find the admin of each circle, though only the phone knew which those were. The spare link that the manual suggested was cancelled when an admin removed the phone.

**Decision:** a *personal key* is a record beside the device that made it. Its redemption removes that device and admits another in one commit. A pool's hosts find the strands for whoever signs with it.

## Why it is safe

The paper holds a secret, which gives an Ed25519 key pair. The device keeps only the public half, `P`. A strand stores an *id*, `H(strand, P)`, and a *check*, `H(strand, device, P)`. Storage devices and a pool's hosts don't lie, as everywhere. Anyone else may send anything.

| Claim | Why |
|---|---|
| Only the paper admits a device | A redemption is signed over the strand and the new device, and its key must give the check. No device or strand keeps the secret, but for the new device, until it has its copy |
| It admits only to its maker's member | The leader files a record under the device that sent it. The check names that device, so a copy of someone else's record opens nothing. A device that joins again as another member loses its records |
| Nobody can lure the key into a strand of theirs | That takes `P`, which no roster shows. Nor can two strands' records be linked |
| It works once in a strand | Its use drops the check in the same commit, and the strand refuses to enrol that id again |
| It grants nothing new | The device gets the member's present capabilities, and storage only if the lost one still has that. Using one key ends all of that device's, or two keys would make two devices of one. A member that has had 100 devices is refused, or it could fill the roster |
| The lost device commits nothing afterwards | It is removed in that commit, with its links, before the new one gets its discovery key. A voter loses its storage there, and the strand takes no write until it has gone, as after [a choice](closing.md) |
| It can't recover | `MayRecover` looks only at invitations, and this is none |
| It ends with its member | Every removal of a member ends the keys of all its devices, removed ones too |
| A thief's key can't outlast a removal unseen | The removal's result lists what it has left. One that doesn't say that it keeps keys ends them: so does an earlier release's, a choice's, and a program's by default. A revocation that comes too late fails, and names the device that came in. So does the result of a plain removal, which at first said only that the device was gone |
| A backup revives no key | That recovery ends them all. A device offers its key to each membership once, and afterwards only warns |
| Hosts tell only the holder | The request is signed over the asker and the host. A strand in which the key has ended gives its name and no address, which would hold its relays' passes |

## What it doesn't stop

- **Whoever acts first wins.** A thief with an unlocked phone can replace the key, as the owner of a stolen paper must be able to. The member then needs an admin, as before. Letting the older key work for a week would favour whoever stole the paper, and was not built.
- A thief with the phone knows `P`, and so does a leader that has seen the key used. Either can enrol it in a strand of theirs on the pool, which a later `join --all` then joins. It gains them nothing in any other strand.
- A member who has seen a key's id can enrol that id once its record is gone, as when its owner has left. That opens nothing, but the owner's device is then refused there, and warns until it makes a new key.
- A recovery from a replica that lacks a key's use or revocation loses that, as it would a removal.

## Options

| Option | Why not, or why |
|---|---|
| Let any member make the admin's kind of key | That is an open invitation. Each costs three rendezvous records for each voter, and a strand may have 2,000. Its row is never deleted, so a member who can only read could fill the strand |
| Keep the secret on the device, and derive a key for each strand | A thief would have the paper |
| Derive public keys for each strand without the secret | That is cryptography of our own |
| Enrol `P` itself everywhere | Any member could enrol it elsewhere as their own, and the returning member would become them |
| A list of strands on the pool's own strand | Every join anywhere would be a commit there, and one strand would know all the others |
| **Two hashes beside the device, and ask every host** | A host hashes once for each guest. It keeps six characters of each id for a folded one, so it opens only those that match |

A key is on at least two of its strand's three hosts. So one silent host hides nothing, and with two the return says that there may be more.

An admin's key for one strand is as it was, since it can also recover, and ends with its device. For a joiner with no copy, such as a browser, its redemption now removes the lost device too. We first did that for every joiner, and `TestAKeyThatItsAdminHasJoinedWithClosesTheRecovery` failed, since a later choice of history then has a removal to decide on.

## What a second reader found

Each has a test that failed first.

| Fault | Rule now |
|---|---|
| `Remove`, a plain `DELETE` and the browser's `remove` left the keys, and programs from before ignore the result. So a thief with only `read` came back after the wallet had said that the device could no longer pay | A program's removal ends them unless it asks not to. The command still leaves them, since it lists them and offers to revoke them. A script that runs it unattended must add `--revoke-keys` |
| `join --all` took the newest council of any host. Nothing ties a strand's id to its founder, so a removed admin recovered the strand from her old copy, had the pool's fourth host store that, and the returning device went there, leaving the lost one in the real strand | If the hosts' addresses differ in history or voters, it joins none, and says to ask a member for the address. Word that the key has ended beats an address. Taking the oldest, or most hosts' word, would only change what has to be forged |
| A key's maker chooses its id. With a used link's id, `revoke` of that link succeeded, and hid its use | An invitation's id is refused |
| With the real id on one record and the real check on the other, the key outlasted its `revoke` | One record must have both |
| A device that had been replaced once, and let in again, could never have a later key revoked by `remove --revoke-keys` after it was gone | A device with an open key has been back since |
| Removing a voter that a key had just replaced succeeded, and named no successor | One that is leaving counts as gone |

These held, on real processes against a54737ec: an earlier admin's key under a new leader, an earlier release's removal, which ends the keys, and an earlier leader's refusal to enrol one. By reading, a leader's level is its strand's, so no earlier leader meets a key.

Reasoned, and not tried:

- Whoever can put such a copy on a host can still make `join --all` refuse that strand, or say that the key has ended. With two of the real hosts off and the third not yet told of the key, it can still misdirect it.
- A guest that never gets its first copy makes its host's every answer partial. Two such hosts make every return say that there may be more strands.
- Searches wait in one queue on each host, so a flood of them delays returns. None was measured.

## Left open

- A device that loses its data folder forgets `P`, so the strands that it joins afterwards aren't covered.
- An earlier release that joins with a personal key does replace the lost device, but reports that the key is unused.
