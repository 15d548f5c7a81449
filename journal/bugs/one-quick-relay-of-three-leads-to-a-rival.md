# One quick relay of three leads a pool's address to a rival

A model found this, in the part `last-fixes`.

**How it showed.** Three former hosts started their backups, and that of one relay, while the true hosts were paused. The other two relays had the true records, and answered in 2.4 s. The app's new strand went to the former hosts. So it did when those two relays had merely restarted.

**Cause.** The search stops a second after the first pool that it finds. And the voters' records are kept in a relay's memory, for three days.

**Fix.** A search needs a majority of the address's relays to have answered, and one that falls silent while its claim is traced doesn't count. The wait of a second is gone. The search still lets its first question to every relay end, which the network bounds, so one true relay that works is enough.
The voters file their line as *kept* records, which a relay saves for 400 days.

| Also considered | Why not |
|---|---|
| Half of the relays, so that two can lose one | The rival's own relay is then half of two |
| Lasting records, as marks are | A device has 24, and the oldest makes way. A long line would push out its host's mark and tickets, on earlier relays too |
| Saving every record | A host has thousands, and their tags change each week |
| Letting the device's own relays stand in for dead ones | The true pool may never have filed there, so their silence about it shows nothing |

**Cost.** An address stops working once half of its relays are gone, where the device's own relays used to be enough. Each council takes two more records at each relay for each voter.

**Tests.** `TestOneQuickRelayOfThreeLeadsToNoRival`, `TestTheTrueHostsRecordsOutlastTheirRelaysRestart` and `TestAnAddressWorksBesideOneDeadRelayOfThree`.

## The remainder has no fix

The claim: no rule keeps a device that has only the address from a rival, if it reaches nothing but former voters and relays that hold no true record of a later council.

1. Let A be the world in which the address's voters are still the pool. Let B be the world in which they handed over, and later started their backups from A's time, beside relays that are theirs or have lost the successors' records.
2. In B those voters and relays hold just the state that they held in A, and their clocks may be the same. So they send the same bytes, at the same times.
3. The device holds only the address, so it acts alike in both. In A it must store its strand, or no address would work. So it does in B.

A date after which the address is refused would end that, but only by ending it in A too.

A relay can lose the records by losing its disk, by 400 days without a renewal, or to someone who files under the same tag with 32 keys from many addresses. One of the fifth release loses them at a restart, or in three days. One that is full never takes them, and one that the pool has left gets no later ones.
The proof covers those only in that the device can't tell them from A. That crowding is possible at all is a choice: to evict nothing would let the same attacker keep later voters from filing.

## An attempt to refute that

A second model looked for a false step. It found none, but two premises were being applied too widely.

| Attempt | Result |
|---|---|
| Step 3 takes the device to hold only the address. But one that had found the true hosts was misled just as easily, since each search began afresh | **A bug, now fixed.** A device saves the councils that it has proved. `TestADeviceThatHasSeenTheTrueHostsNeverGoesBackToFormerOnes` handed its second strand to the rival before |
| The manual said that the relays must be the rival's, or have lost the records | **False.** A change of voters waits for no relay, so a majority that is read needn't meet a majority that was written. In that test, two honest relays were merely out of the true hosts' reach. The manual now says so |
| Have a change of voters wait for most relays | That would narrow B but not empty it, since an old address may name relays that have left the list. And it would stop a pool's repair when relays die. Not built |
| The rival's disks are backups, which marks accuse | Only its own program reads those, and only at the relays that it chooses |
| A relay could refuse a record older than one it has from that voter | It may never have had the later one |
| Ask all the relays, and not most | All may lack the records, and one dead relay would end the address |

So the proof stands for a device's first search, and for one whose memory of the address is no later than the rival's voters.
