# A node that started on a full disk stayed `no_node`

A model found this, in the part `operator`.

**How it showed.** Every command said that no node was running, even after space was freed.

**Cause.** The address file was deleted at a stop, and written once at a start.

**Fix.** A stop renames the file, and the next start overwrites it and renames it back, which takes no room. If that fails too, as where writes always copy, the node tries again every second.

**Cost.** A stopped node's folder has one more small file, `.api.spare`.

**Test.** `TestTheAddressTakesNoNewRoomAfterAStopOrACrash` and `TestAnAddressThatCouldNotBeWrittenIsWrittenLater` in `api`.
