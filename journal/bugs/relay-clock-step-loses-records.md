# A step of a relay's clock expired its records

A model found it, testing the core (`core`).

**How it showed.** A relay started five days behind, and its clock was then set. A phone that had slept through a change of voters got `no_quorum` for as long as it was watched. Nobody would have filed the records again for up to a day.

**Cause.** The board kept each expiry as wall time. A step from 1970 also expired every mark and ticket.

**Fix.** An expiry keeps its monotonic reading. The file of marks has wall times as before, so the hourly sweep saves again those that were dated by a clock over a day behind. The phone now commits after 3 s.

**Cost.** 16 bytes a record. Time for which a relay's machine sleeps no longer counts.

**Test.** `TestAStepOfTheRelaysClockAgesNoRecord`.

**Across a restart.** There is then only the wall clock, so a relay that started over 400 days ahead still lost its marks. Now time counts only while the relay runs. The file's dates all count from one moment of the run that wrote it, so they agree however the clock steps, and the sweep no longer saves any again. At a start, each record is as old as it was at the file's last filing.
A record therefore lasts longer, by the time from each run's last filing to the next start. The file's form is the same. `TestAMarkSurvivesARestartWithTheClockFarAhead` and `TestMarksKeepTheirAgesOverAStepOfTheClockAndARestart` show it.
