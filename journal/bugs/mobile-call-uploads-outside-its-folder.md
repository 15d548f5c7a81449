# `mobile`'s Call spooled uploads in the working directory

A model found this, in the part `connectors`.

**How it showed.** A `PUT` made `./imports.tmp`, or gave `internal` where it couldn't.

**Cause.** The routes in process were given no data folder.

**Fix.** They are.

**Cost.** None.

**Test.** `TestCallKeepsAnUploadInTheDataFolder`.
