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

## What is left

A backup from before the change, or a relay that has been away since, is byte for byte what it would be had there been no change. Without the change the host must take that address, or no host could be moved while one of its relays is dead. So it takes it with the change too, until it reads a relay that knows better.
