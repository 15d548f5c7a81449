# A live query went on saying that it lacked the device's writes

A model found it by reading, while testing the clients (`clients`).

**How it showed.** A live query that began while the replica lacked one of the device's commits was labelled `LacksOwnWrites`. If that commit didn't change its rows, no other result came.

**Cause.** Only changes to its own tables woke it, and only other rows counted as news.

**Fix.** While its result has the label, it looks each second whether the replica has caught up. The first result without the label is sent, whatever its rows.

**Cost.** One more result.

**Test.** `TestALiveQuerySaysWhenItNoLongerLacksOwnWrites`.
