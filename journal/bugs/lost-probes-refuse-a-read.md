# Three lost messages made a fresh read say `no_quorum`, beside a working leader

The simulation found it in CI: seed 268 at 4b2c1350.

**How it showed.** For 5 s a voter finished no fresh read, and refused five with "can't reach their leader". Its payments and remote reads through that leader succeeded all the while. The only fault was random loss.

**Cause.** A fresh read needs the leader's answer to a probe. An unanswered probe was repeated only after 1.5 s, so a search of 4 s had two or three tries. The probe or its answer was lost at 3.61, 5.33 and 7.04 s.

**Not the checker.** The message is that of a known issue, in which a member reaches every voter but the leader. This member did reach it, so the checker's rule stays as it was.

**Fix.** An overdue probe to the leader is repeated at the next retry, if the leader has shown progress since it was sent and the network no longer carries it. With that one change, the same seed loses the same answer, and the read takes 0.22 s.
Repeating every probe sooner was not tried: it would press leaders that are silent because they are overloaded.

**Cost.** A leader that gives verdicts, but is slow to answer probes, gets one more at each retry of a device that has had a verdict meanwhile.

**Later.** That left a device that gets no verdicts with two or three tries. Now any packet from the leader counts, if it came after the probe was overdue. An earlier one may be only the probe's acknowledgement.

**Test.** The last two stories of the courier's `testdata/lost.txt`, one for each rule. With the first, seeds 1 to 320 and 1,000 to 6,499 passed, as did 30 of upgrades and 8 of pulses.
