# A remote describe had no limit

A model found it, testing the rules (`rules`).

**How it showed.** A reader's statement that was slow to compile kept a voter's core and one of its turns for minutes.

**Cause.** `Describe` ran with no context and no budget.

**Fix.** It takes both. On a voter it has the 5 s of any read.

**Cost.** None.

**Test.** `TestADescriptionIsStopped`.
