# A committed write's answer waited for the serverless client's own `SELECT 1`

A model found this, in the part `clients`.

**How it showed.** On a device that was far behind, a write was answered only after that query had waited for the replica, and failed.

**Cause.** The client adds the query to each statement, to see whether a transaction is open. The node ran it as a fresh read.

**Fix.** The stream answers it, since it wants no rows.

**Cost.** None.

**Test.** `TestTheServerlessClientsProbeDoesNotReadTheReplica`.
