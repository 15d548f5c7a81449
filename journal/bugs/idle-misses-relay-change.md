# A running phone missed a change of relays, and was cut off

A model found this, in the part `network`.

**How it showed.** The voter that fed an idle phone was killed and restarted. The admin added a relay, and half a minute later removed the old one. The phone got `no_quorum` until it was given a link.

**Cause.** Only the feed brought the list, and a restarted voter has no subscribers until they check, every 20 minutes. A device with no copy, or half of one, has no feed at all.

**Fix.** The leader calls every member with the new list, four times in 25 s, and seeks them at the former relays meanwhile. A member believes only a voter. It keeps the list as hints and catches up, or with no replica takes it as the list.

Calling only those who aren't subscribed would miss a subscriber whose source has left the old relay before the entry reached it.

**Cost.** Up to four small messages, or searches, for each member at each change. `Summons` has a new field, which earlier releases ignore. A device that is out of reach for those 25 s, or whose only voter crashes just then, was left to [a later fix](relay-change-missed.md).

**Test.** `TestARunningDeviceHearsOfEachChangeOfRelays` in `node`.
