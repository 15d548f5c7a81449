# A pool's first keeper could take new strands after its removal

A model found this, in the part `pools`.

**How it showed.** A removed keeper started a backup from before any host had joined, and admitted hosts of its own. Of 70 strands that were made with the address which the true pool printed that day, 21 went to those.

**Cause.** The address always named the pool's first council, which is the keeper alone. That key could sign a second line of councils for ever, and a search followed whichever line answered first.

**Fix.** An address names the voters of the day that it is printed, so nobody who had left by then counts. Earlier addresses still work. A search hears out every device that the relays name, and refuses if two of them prove different lines.

Choosing between the lines was dropped. The keeper has signed both, so with only the first address nothing tells them apart: the rival can be made longer, or list the true hosts among its former voters. For the same reason, the holder of such an address is still misled if it hears from no true host at all. Only a newer address ends that.

**Cost.** `pool status` prints another address after each change of the pool's voters, and it is about 200 characters longer. A search takes one to two seconds more while a relay still names a dead host. A former keeper can make its own address fail.

**Test.** `TestARemovedKeeperGetsNoNewStrandForHostsOfItsOwn`. `TestAPoolsFirstAddressLeadsToNoRivalWhileItsHostsAreSilent` is expected to fail.
