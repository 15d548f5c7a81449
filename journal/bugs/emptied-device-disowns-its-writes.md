# An emptied device took its own lost writes for a former member's

The simulator found this, in a run that a model made (seed 91, at b28ef1ab).

**How it showed.** A device that had never been removed awaited an id from before its folder was emptied, and got `removed`.

**Cause.** The id names its member. A membership that comes back from a ticket names none, and the outbox took that for another member.

**Fix.** With no member of its own on record, the device asks as it does for an id that names none.

**Cost.** Such a wait asks the voters, where it failed at once.

**Test.** `TestAnEmptiedDeviceDoesNotTakeItsOwnWritesForAFormerMembers`.
