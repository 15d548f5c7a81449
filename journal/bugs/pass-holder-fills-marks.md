# Any holder of a relay's pass could fill its room for marks and tickets

A model found it by reading, and [first left it](../strangers-and-ex-members.md).

**How it showed.** With new keys, one machine filed 250,000 marks, or 64 MB of tickets. For 400 days no new device could leave either there.

**Cause.** The limits went by key. Other records give way by address, but these can't: evicting a mark would destroy evidence, and a relay keeps no addresses on disk.

**Fix.** Nothing is evicted. The last quarter of each room is only for addresses that have filed under a 256th of that quarter since the relay started. A renewal that is no larger always succeeds, and stays charged to the first address.

**Cost.** Once a room is three quarters full, an address with over 244 marks, or 64 kB of tickets, can file no new one. Someone with 256 addresses can still fill it.

**Test.** `TestOneSourceCannotFillTheRoomForMarksOrTickets`.
