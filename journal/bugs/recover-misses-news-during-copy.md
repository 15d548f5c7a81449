# `recover` passed over what turned up while it copied

A model found it by reading. Go tests then showed three cases.

**How it showed.** While `recover` copied a member's replica, another admin recovered the strand, or the old majority came back, or a device with later commits did. It succeeded all the same, and their acknowledged commits were lost.

**Cause.** Nobody was asked after the last survey. A copy can take hours, and so can saving an abandoned replica.

**Fix.** Just before it starts its history, it asks every device once more. It refuses if a rival works. If a device has more to offer, or storage that was silent answers, it begins again, and refuses after three attempts: a member that keeps gaining commits shows that the strand runs somewhere. `--lost` overrides that.
Two recoveries that end within a round trip of each other can still both succeed, and the later stands.

The same question shows which members' devices have been silent throughout, so the result now names them.

**Cost.** Up to 3 s more while any device is silent, which after a disaster is always. A second attempt waits for silent voters again.

**Tests.** Those in `internal/device/node/last_look_test.go`.
