# `recover` went through beside a recovery that was running

A model found it, testing the changes to seats and recovery (`late-seats`).

**How it showed.** An admin slept while another was appointed, recovered the strand and added storage. With only that storage awake, the sleeper's `recover` succeeded. Being later, it then made the running strand abandon its commits.

**Cause.** A recovery that only unknown devices showed was ignored unless the sleeper's roster proved its founder's right.

**Fix.** Their data is still not adopted. But `recover` asks that recovery's voters, and refuses if most are running.

**Cost.** One more survey. Strangers that claim a running recovery can have `recover` refused until `--lost` names them.

**Test.** `TestARecoveryIsRefusedBesideOneThatRunsOnUnknownHostsByAnUnknownAdmin`.
