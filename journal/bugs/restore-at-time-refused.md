# `--at TIME` refused the moment before a mistake, if the strand had been quiet

A model found this, in the part `field`.

**How it showed.** A time just before the first kept commit gave `history_gone`, though `--at POSITION` exported that state.

**Cause.** Nothing said since when the strand had been at the position where its records start.

**Fix.** A run keeps the time of the commit that it starts from. That comes from the record as it expires, or from the settings if the history began there.

**Cost.** A few bytes. A history that an earlier release began or last trimmed has no such time until a record next expires.

**Test.** `TestTheTimeBeforeTheFirstKeptCommitHasAPosition`.
