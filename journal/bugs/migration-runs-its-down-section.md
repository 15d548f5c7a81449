# A migration ran its own way back

A model found this, in the part `connectors`.

**How it showed.** A folder written for dbmate or goose was applied, and its tables dropped. The first fix missed the plain `-- Down` of the npm package `sqlite` (`plain-down-section-still-runs`).

**Cause.** Those tools' marks are only comments.

**Fix.** A file with such a mark is neither signed nor applied, nor is any other that is pending. Cutting the file there would have meant following each tool's other rules too. Files that the strand has had are not checked, so apps that ship one go on working.

**Cost.** None.

**Test.** `TestAMigrationThatWouldNotDoWhatItSaysIsRefused`.
