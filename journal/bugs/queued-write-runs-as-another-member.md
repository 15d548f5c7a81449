# A queued payment was made again as the device's earlier member

A model found this, in the part `operator`.

**How it showed.** A phone passed from Ben to Cleo, who paid. A recovery from before that made it Ben's again, and her payment was charged to him.

**Cause.** A queued write named no member, and the leader ran it as whoever had the device.

**Fix.** A write records its member as it is queued, or else as the device leaves a history, and the leader rejects it for any other. Refusing every message whose `joined_at` is too high would have shut the device out for good.

**Cost.** The member's id in each queued write. An earlier leader ignores it.

**Test.** `TestAQueuedWriteNeverRunsAsTheDevicesEarlierMember`.
