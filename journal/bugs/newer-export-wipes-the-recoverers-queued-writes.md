# Restoring a newer export undid the recovering device's queued writes

A model found this by following the manual for a lost majority.

**How it showed.** The admin queued a payment during the outage, ran `recover`, and restored a newer export. Other members' queued writes then committed. Hers had committed as `recover` ended, so the restore undid it, and it was never sent again.

**Cause.** Every other device waits for the address. Nothing made the recovering one wait.

**Fix.** Its outbox waits until a table changes or storage is added. At first any commit ended the wait, and a model found that an admin who must join with her key before she can restore ended it herself. Another found, in the part `last-fixes`, that the strand's first device name did, as a change of the schema, so those no longer count. It doesn't wait while an application awaits a write, or once it queues or cancels one. `recover` and `status` say so.

| Option | Why not |
|---|---|
| Send the undone writes again | An undone write may have been made anew, and its key is spent |
| Wait for some minutes | No time is right for every file and every admin |
| Have `recover` take the file | Only its result says whether the file is newer |

**Cost.** In a strand where nothing else happens, those writes stay queued until someone waits for one, or the node restarts. An application that is awaiting one during the recovery still has it undone, and is told so.

**Test.** `TestTheRecoverersQueuedWritesWaitForTheRestoreOfANewerExport`.
