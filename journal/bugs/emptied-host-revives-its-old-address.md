# An emptied host took strands by an address that it had ended

A model found this, in the part `hosts`.

**How it showed.** After `guests new-address` and the loss of all but `device.key`, the leaked address worked again and the new one didn't. Bars were lost too, and an older backup did the same.

**Cause.** The address's salt and the bars were only on the disk.

**Fix.** Both are filed with the node's tickets at its relays. Salts have a serial, so the latest wins. A host takes no strand until its disk has read one of its relays.

**Cost.** Up to 168 bars are filed, creators first, and take room from tickets.

**Test.** `TestAHostThatIsEmptiedOrRestoredKeepsItsAddressAndBars`.

## When the relays don't have it

The first address still came back if the two relays with the records had lost them, or were out of reach while a third answered. It followed from the key alone, so it was what any empty folder had.

Each new folder now draws its own salt, and takes an earlier address only from a relay's record. A host files at all its relays, as soon as it starts. The address that a new folder prints goes on working beside one that it gets back, unless that had been renewed.

**Cost.** A host that is emptied while no relay has its record has a new address, though it never ended the old one. So has one of an earlier release that is emptied before it has run this one.

**Tests.** `TestAnEmptiedHostWhoseRelayHasNoRecordDoesNotTakeItsEndedAddress`, `TestAnyOneOfAHostsRelaysGivesBackItsRefusals`, `TestAnEmptiedHostTakesItsFirstAddressAndTheOneThatItPrints`.

## When a relay was away

We had called it permanent that a restored host believes a relay which missed the change. A model pointed out that majorities avoid it.

`guests new-address` now succeeds only once over half of the host's relays show the change. A host takes strands by its own address only once it has read at least half of them in this run, since a disk that is rolled back keeps its id. Those two sets always share a relay. With two relays, the change needs both and a start needs one.

Cost: after a start, a host that reaches under half of its relays takes no new strand by its own address. A pool's address still works. With a dead relay, the first one waits up to 3 s. The command gives `unknown_outcome` after 12 s while half of the relays are dead, though the change is in force.

**Tests.** `TestAHostThatGoesBackTakesNoEndedAddressFromARelayThatWasAway`, `TestANewAddressThatTooFewRelaysTakeIsInDoubt`.

## What is left

Take a host that reads only relays without the change: they have lost their disks, or are not those that took it. Its backup and those relays are byte for byte what they would be had there been no change. Without the change the host must take that address, or no host could be moved while a relay is dead, or be given new relays. So it takes it with the change too, until it reads a relay that knows better.
