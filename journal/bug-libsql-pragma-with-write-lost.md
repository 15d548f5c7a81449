# A libSQL client's `foreign_keys=OFF` is lost if it comes with a write

A model found this, in the part `connectors`, while testing other fixes. It is open.

**How it showed.** The pragma was sent in one call with `DROP TABLE IF EXISTS new_people`. A rebuild in a later call deleted every child row, with no error.

**Cause.** These clients close the stream after each call, and the setting ends with it. The node refuses the pragma alone, or with reads, since it can then have served nothing.

**Towards a fix.** Refusing it beside a write would also refuse a sound rebuild that is made in one call and leaves keys off.

**Test.** `known-issues/connectors/libsql-pragma-with-write-lost.py`, which is expected to fail.
