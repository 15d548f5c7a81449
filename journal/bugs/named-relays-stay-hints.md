# A device went on calling a relay that had been removed

A model found it by reading.

**How it showed.** A phone was told of a new relay by the leader, and of its removal by the feed. Whenever it missed the voters after that, it called the removed relay.

**Cause.** The leader's list was saved among the hints from links, which nothing ends. It also overwrote those.

**Fix.** It is saved apart, with the read index at which it held, and dropped once the replica has got that far.

**Cost.** Two fields in `Membership`.

**Test.** `TestNobodyGoesOnCallingARelayThatWasRemoved`.
