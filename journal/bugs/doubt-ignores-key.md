# A keyed repeat in doubt was settled as "never"

Found by a model, in the part `offline`.

**How it showed.** A payment committed unheard, and its repeat got `unknown_outcome`. The outbox then said that it had never reached a quorum.

**Cause.** A doubt's entry held only its id, which speaks for one attempt.

**Fix.** The entry keeps the key and digest, and the leader answers with the key's outcome. If there is none the key stays free, since the application may still repeat it.

**Cost.** A keyed doubt always goes to the leader. The device used to settle one itself if it heard the refusal late.

**Tests.** `TestARepeatInDoubtGetsItsKeysOutcome`.
