# A removed sleeper sent a large write for ever

A model found it, checking removal on the real programs.

**How it showed.** A phone was removed in its sleep with 12 MB queued. On a link of 1 MB a second it learned of its removal, and its writes never got a verdict. On a fast link they took 15 s.

**Cause.** The message had left before the news. Voters drop a removed device's uploads, and said that it was missing, so the courier sent it again. Each slow upload counted as progress, so it never gave up, and the outbox never turned to [cancellations](removed-outbox-never-settles.md).
A change of voters or a recovery, which were first suspected, play no part.

**Fix.** The courier of a removed device ends any delivery of more than 32 KiB. Having the outbox recall its own would have left a direct write in the same loop.

**Cost.** A removed device's cancellations go 16 KiB at a time, not 32.

**Test.** `TestARemovedSleeperStopsSendingWhatVotersWillNotTake`.
