# A drain ended while the pool's own table still needed the host

A model found this, in the part `user`.

**How it showed.** Two of four hosts were told that they could be switched off, and were. The pool had lost its majority, so no replacement could join.

**Cause.** The count of what remained left out the pool's own strand, and the check for three other hosts applied only if something remained.

**Fix.** That strand counts for as long as the host has storage or a vote in it. Such a host reports every 3 s, since only a report has the pool take its seat.

**Cost.** A voter of a pool of three can't drain, even with no guest. A keeper can still remove it.

**Test.** `TestADrainEndsOnlyOnceThePoolItselfCanSpareTheHost`.
