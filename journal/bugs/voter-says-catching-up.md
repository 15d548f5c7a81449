# A voter's `catching_up` was told as the caller's own

A model found it with `strandlab faults`, seed 44004, at 2cb30b7.

**How it showed.** A second after a copy of its strand's only voter had started, a member's remote read got "this device is still copying the strand" in 0.2 s. Its fresh reads worked all the while.

**Cause.** A device that doesn't vote, holds another history or lacks the strand refuses SQL with `catching_up`. `RemoteClient.askAny` returned that as it was, and asked again only if a read index had shown new voters. A copy has its original's key, so it had not.
The record doesn't say who answered, but such a read has no other source of that error.

**Fix.** `ask` turns any voter's `catching_up` into `errUnready`. If a majority then answers a read index, `askAny` asks again until 5 s from the call's start. It ends with `no_quorum` if the majority goes, and otherwise with `overloaded`.
That covers remote reads, sessions and outlines, and voters of earlier releases.

**Cost.** Such a refusal takes 5 s, with up to a dozen small calls for each one that there was.

**Test.** `TestAVotersCatchingUpIsNotPassedOnAsTheCallersOwn`.

**Not explained.** Breach T in [the promise check](../promise-check.md) held a payment too, and for 25 s. It stays among the [open leads](../open-leads.md).
