# A link that a fast only voter made outlived its lifetime

A model found it, testing the operator's tools (`tops`).

**How it showed.** An only voter's clock was two hours fast as it made a link for 10 s. It was stopped, corrected and started, and the link admitted a device after 29 s. Both relays always had the right time.

It did so too if it was handed to another voter, with no restart (`new-voter-times-link-afresh`).

**Cause.** The relays' clocks could only postpone a link's expiries, so each carried the voter's lead.

**Fix.** A link has another expiry, by the median of the voter's clock and its relays', taking the earlier of two. A voter that may have missed time compares it with the same median. So a clock that stays wrong ends no link early. It only refuses a join, and never closes the link.

**Cost.** Eight bytes an open invitation, where earlier releases don't look. With one relay, nothing tells a fast voter from a slow relay. If that relay was slow as the link was made, the link ends that much sooner once the leader has restarted or changed and goes by right clocks. Admitting is worse than refusing.

**Still open.** If no relay was in reach as the link was made, no right clock saw that moment. Links of earlier releases lack the new expiry.

**Tests.** `TestALinkLastsItsLifetimeOverARestartThoughOneClockWasWrong` fails without the fix. `TestALinkEndsInTimeThoughNoOtherClockTimedIt` is expected to fail.
