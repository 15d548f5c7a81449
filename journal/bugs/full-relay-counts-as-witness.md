# A relay that had refused a mark counted as its witness

A model found this by reading, in the part `voter-fixes`.

**How it showed.** Only in a test. An only voter would acknowledge a commit on the answer of a relay with no room, before another relay had taken the mark.

**Cause.** A put's reply only counts its refusals, and any reply ended the wait.

**Fix.** A mark travels alone, so the reply is about it. After a refusal the commit waits for the other relays. If all refuse, it [goes on](../receipts.md#why-it-cant-wait-for-ever), and the node logs a warning once a minute.

**Cost.** A commit waits for the nearest relay that has room.

**Test.** `TestARelayWithNoRoomGivesNoReceipt`.
