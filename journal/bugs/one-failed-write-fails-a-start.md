# One failed write of the log failed a start after a power cut

CI showed it, and a model found the cause.

**How it showed.** `TestAPowerCutDuringTheSalvageOfTheLogKeepsTheDoubt` failed once, with "prepare the log: input/output error". Its disk fails one write of the log in twenty.

**Cause.** A running node repeats such a write. The start's repeat of an earlier run's last write had only one try.

**Fix.** It has sixteen, as a page file's root does.

**Cost.** None.

**Test.** `TestAStartOutlastsOneFailureToRepeatTheLastWrite`.
