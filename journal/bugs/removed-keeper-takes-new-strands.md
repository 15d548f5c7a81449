# A pool's first keeper could take new strands after its removal

A model found this, in the part `pools`.

**How it showed.** A removed keeper started a backup from before any host had joined, and admitted hosts of its own. Of 70 strands that were made with the address which the true pool printed that day, 21 went to those.

**Cause.** The address always named the pool's first council, which is the keeper alone. That key could sign a second line of councils for ever, and a search followed whichever line answered first.

**Fix.** An address names the voters of the day that it is printed, so nobody who had left by then counts. Earlier addresses still work. A search hears out every device that the relays name, and refuses if two of them prove different lines.

Choosing between the lines was dropped. The keeper has signed both, so with only the first address nothing tells them apart: the rival can be made longer, or list the true hosts among its former voters.

That still needed a true host to answer within a second or two. So the relays' records [now show the fork](later-pool-address-leads-to-a-rival.md) too.

**Cost.** `pool status` prints another address after each change of the pool's voters, and it is about 200 characters longer. A search takes one to two seconds more while a relay still names a dead host. A former keeper can make its own address fail.

**Test.** `TestARemovedKeeperGetsNoNewStrandForHostsOfItsOwn`. `TestAPoolsFirstAddressLeadsToNoRivalWhileItsHostsAreSilent`.

## What no address can tell

Take a device with only the address, which gets nothing that a true host has made: they have been off for days, or the relays that it knows are silent or have lost their records, or the rival has crowded those out.

1. All that it gets was made by the first keeper, from a state that the keeper truly had, and by hosts that the keeper admitted.
2. An honest keeper who had admitted those same hosts would have produced the same bytes.
3. There the device must store its strand, or no address would work. So it does here too.

Only an address that ends could avoid that, and apps have theirs built in. An address that is printed later narrows whom it trusts, but its voters can leave too.

A dead relay and a slow one are alike until the slow one answers, so a search that works beside a dead relay must stop waiting at some time. It may do so only once most have answered.

A recovery is signed by a keeper or a recovery key, which an address doesn't name and which may have been added since. If a record that merely claimed one ended an address, any holder of the address could stop the pool. So old voters that have not heard of it look just as they would without it.

A tester upheld the three steps, but showed that they don't cover [all that is left](one-quick-relay-of-three-leads-to-a-rival.md).
