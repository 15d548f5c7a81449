# An emptied device looked for its tickets at only two of its relays

A model found this, in the part `network`.

**How it showed.** It had run with one relay, and was started again with three. For one device in three, it found no strand.

**Cause.** It read only the two relays at which it would now file. It also took one relay's answer for both, and could then overwrite the tickets at the other.

**Fix.** A disk reads each of the node's relays once, records that, and goes on trying those that haven't answered. It files only at relays that it has read.

**Cost.** A new or restored folder connects once to each `--relay`, and tries a dead one every ten minutes. Old tickets at a former relay can bring back a strand that was forgotten, as one that the device was removed from.

**Test.** `TestAnEmptiedDeviceFindsItsTicketsAtAnyOfItsRelays` in `node`.
