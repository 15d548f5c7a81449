# A step of a relay's clock expired its records

A model found it, testing the core (`core`).

**How it showed.** A relay started five days behind, and its clock was then set. A phone that had slept through a change of voters got `no_quorum` for as long as it was watched. Nobody would have filed the records again for up to a day.

**Cause.** The board kept each expiry as wall time. A step from 1970 also expired every mark and ticket.

**Fix.** An expiry keeps its monotonic reading. The file of marks has wall times as before, so the hourly sweep saves again those that were dated by a clock over a day behind. The phone now commits after 3 s.

**Cost.** 16 bytes a record. Time for which a relay's machine sleeps no longer counts.

**Test.** `TestAStepOfTheRelaysClockAgesNoRecord`.

**What is left.** Across a restart there is only the wall clock. Marks are still lost if the relay's clock is over 400 days ahead after one, or if they were filed that far behind and it restarts before the next sweep. `TestAMarkSurvivesARestartWithTheClockFarAhead` shows the first, and is expected to fail.
