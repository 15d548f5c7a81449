# What strangers and ex-members can deny

A model listed these from the journal, as limits that the first two releases admitted. The question for each was whether a removed member or a stranger
can keep members apart with it, or an expired link can admit someone. Every link holds relays' passes, so every ex-member has them, and keys cost nothing.

## Fixed: filling a relay, and crowding a tag

One laptop could take all of a relay's reservations, connections or records with new keys, or push the voters' records out of an old tag with 32.
A full relay now takes a place back from the address that has the most. See [bugs/ex-member-crowds-relay.md](bugs/ex-member-crowds-relay.md).

What was weighed:

- **Incumbents stay.** An ex-member can work out next week's tag and fill it first, and the voters that a sleeper needs are new ones anyway.
- **A key to write under a tag, which the ex-member never had.** Every replica holds every page, so there is no secret that a sleeper could check and an ex-member lacks.
- **A record for each sleeper,** under a secret of the voter's and the sleeper's alone. That is sound, but multiplies a host's records by the strand's size, at every relay, every day.
- **A quota for each address.** It refuses a carrier's honest thousands at a relay that has room.
- **A source may hold as much as is still free.** It needs no eviction, but twenty addresses that fill one after another leave nothing.
- **Evict the heaviest of a random sample.** It sometimes misses the hoarder and takes an honest host's record, and a second address could repeat that until none was left. So the heaviest is found exactly, among the at most 256 sources that have over a 256th.

A relay knows nothing of strands, by design, so an address is the only scarce thing that it can see. Someone with 256 addresses can still fill it, and one with 32, or behind the voters' own, can crowd a tag.
A fresh link gets a sleeper past the second, and a new pass ends both.

## Not fixed, and why

- **The room for marks and tickets.** Those outlast a restart, so taking turns would need their addresses on the relay's disk, which it promises not to keep. Evicting a mark would also let a stranger destroy evidence,
  where today it can only keep a new device from leaving any. A relay with no mark vouches for nothing, so that costs a restarted voter a wait for the others, and no commit. [A reserve](bugs/pass-holder-fills-marks.md) has since closed this without evicting.
- **Floods of hellos or bytes.** A hello's address is unproved and its key unknown until the work is done. Devices with tickets skip that queue. Whoever can flood it can flood the link.
- **Forged refusals from the path.** Whoever is on the path can drop the packets instead.
- **An ex-member reads old records.** They are sealed for a sleeper, which knows nothing that the ex-member doesn't. They name the voters and three relays.
- **A link that outlives its expiry** needs a new leader, and most of the voters' clocks wrong the same way. The voters then hold exactly what they would if the clocks were right and the link still good, so no rule can refuse one and admit the other. `revoke` needs no clock.
  A recovery key has no expiry because nobody knows when it will be needed.
- **A joiner believes the voters in its link,** and `recover` may adopt a plain member's pages and says so. Neither has any other source. A lying voter needs Byzantine agreement, with four voters and a signature on each vote, which is not among the project's goals.
- **The cryptography's departures,** in [protocol-review.md](protocol-review.md), each need a stolen key. None helps a mere stranger or ex-member.
- **Reused SQLite heaps and the API's lack of TLS** need a bug in SQLite, or an account on the node's machine.
