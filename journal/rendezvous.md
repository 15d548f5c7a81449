# Rendezvous

Homing finds a device whose id and relays are known. Rendezvous is for when they aren't: a device that slept while the voters or the relays changed, or an old invitation.

**Not libp2p's rendezvous.** It files unencrypted addresses under a name in the clear, and an empty query lists everyone. Here a record is sealed, and filed under a keyed hash that differs
by relay and by week. A relay still sees which devices share a tag, but it sees who calls whom anyway.

**At every relay, not three.** The first sketch filed each record at three relays chosen by hash. A device that knows only half of today's twelve relays would miss all three about one time in eleven.
Filing everywhere costs a server with 10,000 strands 150 MB a day by arithmetic, or 1.8 kB/s, for each secret a strand has: a record lists the twelve relays. It also lets a lookup ask only the relays that it is connected to.

**The searcher covers the change of week.** Publishers could file under this week's tag and the next, which doubles what relays hold. Asking for three tags costs 32 more bytes, and tolerates clocks five days out.
Each secret changes tags at its own moment of the week.

**Memory only.** A relay's disk holds just its key and pass. A restart loses the records, so each run of a relay has a random number, and a publisher that sees it change files everything again.
Storage is always connected to its home, which therefore recovers at once. Other relays get the records back at the next contact, or within a day.
The first version missed restarts if it had connected before it had anything to publish; a test caught that.

**Signed inside the seal.** Any member can read and write under a strand's secret. The signature stops one from speaking as a storage member, and covers the secret, so that a record can't be
moved to another strand. A record is still only a hint: the voters must prove their descent.

A removed member knows the old secrets, and can file under them. [strangers-and-ex-members.md](strangers-and-ex-members.md) says what keeps it from crowding out the real records.
