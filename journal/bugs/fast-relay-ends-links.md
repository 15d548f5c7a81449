# An only relay's fast clock ends good links

A model found it, testing the core. It is still open.

**How it showed.** An only voter had one relay, whose clock was two days ahead. After the voter's restart its unexpired links got `invite_expired`, and `doctor` said nothing of the relay's clock.

**Cause.** After a restart the voter goes by the median of its own clock and its relays', and of two that is the later.

**Why it stays.** The voter sees the same two clocks if its own is two days slow and the link has expired. Taking the earlier would admit that link. A second relay or three voters settle it.

**What was changed.** `doctor` [names the difference](hints-that-cannot-work.md), and the guarantees list the case.

**Test.** `TestALinkLastsOverARestartThoughTheOnlyRelayIsFast` is expected to fail.
