# A folder of over 64 MiB could never be migrated

A model found this, in the part `connectors`.

**How it showed.** With 70 files of 1 MB, the command line could apply none, even if the strand lacked only a few.

**Cause.** It sent them all in one request.

**Fix.** It sends parts of about 8 MiB. Each file of an earlier part keeps its place by a statement that fails, so a restore in between can't skip one. Leaving out only the applied files would have failed a new strand.

**Cost.** One request for each part.

**Test.** `TestALargeFolderOfMigrationsGoesInParts`.
