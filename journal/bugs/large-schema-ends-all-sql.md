# A schema could grow until no statement ran

A model found this, in the part `stress`.

**How it showed.** A member with `schema` created views that listed numbers, until even a small one was refused. After that every statement was `too_large`, `DROP VIEW` and a restore too.

**Cause.** The loaded schema counts towards each connection's memory. A change committed if it just fitted.

**Fix.** A change is refused if it lengthens the definitions and leaves the loaded schema over 32 MiB, which is a third of what a 32-bit device has. A larger schema from an earlier release can still be used and shrunk. Imports have the same limit, unless they are a strand's export.

**Cost.** One walk over the loaded schema at each change of it. A strand that is already too full for any statement must still be exported, trimmed and imported.

**Test.** `TestASchemaCannotOutgrowAConnection` and `TestASchemaThatIsAlreadyTooLargeCanShrink`.
