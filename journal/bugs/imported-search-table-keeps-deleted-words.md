# A search table that an imported script made kept deleted words

A model found this, in the part `sql`.

**How it showed.** The manual says that new FTS5 tables delete securely. One that a script for `create --from` made lacked the setting, so later members could read deleted words.

**Cause.** A script runs on a plain connection, and only the strand's own connections set it.

**Fix.** The import sets it just after the statement, so a script can still switch it off. Deleting from such a table is now as slow as from any other. Existing tables are left alone, since their owners may rely on the speed: the changelog gives the statement.

**Cost.** That slower deletion.

**Test.** `TestASearchTableThatAScriptMakesDeletesSecurely`.
