# A rolling upgrade cut a keyed request in half

Found by a model, in the part `review-b`.

**How it showed.** A request's first write committed under an older leader, and its second met an upgraded one. That was `invalid`, on its first attempt and for good, with the position of the other write's commit.

**Cause.** If a key had rows with no places, a write that matched none of them never ran, since one might be its own with other answers. The rule was meant for repeats, and a first attempt looks the same.

**Fix.** A part says how many one-shot transactions of its attempt have committed. Each of those has a row. If the key has no more rows than that, none can be this write's, and it runs.

**Cost.** One field, which an older leader ignores. A write is still `invalid` if the device that began the request was not yet upgraded and the leader was. It commits nothing then.

**Test.** `TestARequestThatTwoReleasesBeganIsFinishedOnce`.
