# An ex-member crowds members out of a relay

A model found it by reading, in the relay and rendezvous. It had no script.

**How it showed.** Anyone with a relay's pass could take every reservation, connection or byte of records with new keys, from one machine. With 32 keys an ex-member could push the voters' records out of a tag
that it knew, so that a device which slept through its removal never found new voters. One record that named 64 relays also displaced every relay that a searcher had found.

**Cause.** Every limit went by key, and a full tag dropped its oldest record. A searcher followed records in the relay's order, and kept only the last.

**Fix.** When there is no room, the address that has the most gives way. A connection counts against an address only once it has shown that it receives there. A searcher shuffles the records, and follows three relays of each.
[strangers-and-ex-members.md](../strangers-and-ex-members.md) has the other options, and what remains.

**Cost.** At a full relay, a device behind a crowded address may be sent to its next relay after it had a place. A record takes 8 more bytes. No format changed.

**Tests.** `crowding_test.go` in `internal/network/relay`, `internal/network/rendezvous` and `internal/strands/discovery`.
