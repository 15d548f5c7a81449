# One of two voters gave way for good to a copy that was gone

A model found both cases by reading, and Go tests then showed them.

**How it showed.** A voter was restored from a backup, and a second copy of that backup took its seat and was then stopped. The strand had no majority until the first restarted. And a voter that was restored from an image, with its clock, took the mark of its own lost future for a rival's, and needed `recover`.

**Cause.** A copy that had been displaced didn't resume in that run, and one that had had a rival never did. Among three voters it takes a new seat, but one of two has no majority to give it that.

**Fix.** Nothing tells those marks apart, and nothing has to. Each commit of two voters is on the other one, and its [claim](learner-ignores-claim.md) shuts any rival out. So such a copy resumes after all, once it has waited 30 s and no relay says that another copy has its place. That keeps two running copies from taking turns. It still refuses while a change of voters is pending, after which the rival might not need the other voter.

**Cost.** Either case takes about a minute. A clone that is left running beside its original now ends up with the seat, where it used to stay out.

**Test.** The two in `internal/device/node/two_voters_test.go`, and `TestWhenACopyMayStandInForItsOriginal`.
