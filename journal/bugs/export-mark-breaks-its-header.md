# An export's mark broke the header that carried it

A model found this, in the part `connectors`.

**How it showed.** Before any release had the fault, `TestScriptsMatchTheSQLiteShell` failed by chance with a malformed `Strandline-Mark` header.

**Cause.** The mark's account of the devices' queues is binary, and was sent as a JSON string. That replaced most of its bytes, and left any 0x7F bare.

**Fix.** It travelled in base64, and [now](backup-and-export-pay-twice.md) in the body.

**Cost.** None.

**Test.** `TestAnExportOverHTTPListsEachRunsWritesAndItsKeys`.
