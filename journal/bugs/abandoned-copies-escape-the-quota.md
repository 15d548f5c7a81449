# A host's abandoned copies counted against no quota

A model found this by reading.

**How it showed.** Each recovery that a host followed could leave a copy of the strand in its folder, and the host went on taking guests as if they weren't there.

**Fix.** A host adds up those files each minute, and counts them against its own quota. They don't count against a creator, whose strand could then not grow for a file that only the host's operator can delete.

**Cost.** One listing of the folder a minute.

**Test.** `TestAHostsAbandonedCopiesCountAgainstItsQuota`.
