# The simulator waited for a seat, and held up the upgrade that the seat needed

A model found this in the simulator, with `sim --upgrades --seed 980315` at 82e6d74a. The fault was the simulator's.

**How it showed.** `never happened: d2 mends`, in one of 2,700 seeds.

**Cause.** A voter was rolled back just before the upgrade began, and so started the old program. The other two started the new one and raised the strand. The leader then refused the old voter a new seat, as [rule 5](../../docs/formats/levels.md#the-rules) says. The rollback is played in a calm, which lasts until the voter has a seat, and no machine was upgraded in a calm. Once the wait had failed, the voter was upgraded, and voted within two seconds.

**Fix.** A machine to which a leader has said `upgrade_required` is upgraded even in a calm, as its operator would do. Any other still has to mend on the program that it has. No limit has changed.

**Cost.** None to users. A run with upgrades decodes its messages once more.

**Test.** `TestACalmDoesNotHoldUpTheUpgradeThatASeatWaitsFor`. An older voter may now replace its seat, so the test has one lose its storage and be granted it again, which is still refused.
