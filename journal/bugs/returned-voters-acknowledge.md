# Old voters that restarted after a recovery acknowledged writes for up to a minute

[Closing a history](../closing.md) has since ended what this entry leaves open, and lists its changed test.

A model found it, testing the core (`core`), and traced to it the writes that upgrades under load had lost across a `recover`. **Part of it is open.**

**How it showed.** An admin's laptop recovered, and stayed online. Two old voters started two minutes later, and acknowledged 94 to 238 writes that were then lost.

**Cause.** The founder calls the lost voters ever more rarely, and a voter that starts asked only its fellow voters.

**Fix.** A voter that starts, wakes or changes networks also probes up to eight admins' devices. It judges what they show it as it would their own call. The same script then lost nothing in three runs.

**Cost.** Those probes, for each strand that a node stores.

**What is open.** The voters don't wait for the answers, since most admins are phones that are off, and silence proves nothing. So a write in their first moment can still be lost. So can a minute's writes if their network mends unnoticed, or if the recovered strand's running storage is no admin that they know.
Only a lease from the admins would close that, and no strand would then commit while its admins slept.

**Tests.** `TestOldVotersThatRestartHearOfARecoveryAtOnce`, and `TestOldVotersWhoseNetworkReturnsHearOfARecoveryAtOnce`, which is expected to fail.
