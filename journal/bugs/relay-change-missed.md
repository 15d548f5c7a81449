# A running device could still miss a change of relays

A model found it by reading [the first fix](idle-misses-relay-change.md).

**How it showed.** A phone was out of reach for a minute while the admin replaced a relay, or the leader lost power as that committed. The phone stayed at the old relay, which the voters had left, and was cut off.

**Cause.** The leader called four times in 25 s, and took no answers. The calls lived in its memory alone, and an idle strand elects nobody to make them.

**Fix.**

- A member answers with a receipt. The leader calls the rest nine times in 20 minutes.
- A voter saves the former list with the new one, so a restart in the first 25 s begins the calls again.
- Each voter asks for a read index before each round, which replaces a dead leader.
- Each voter keeps a place at each removed relay until the leader says that all have heard, or the calls end. `status` and `doctor` leave those relays out.

One circle for the whole former list was tried first. It gave a voter a place at only one relay, often the new one.

**Cost.** A removed relay sees the voters for up to 20 minutes, if a member is away. Each absent member costs nine searches, not four, and each present one a round of probes. `Summons` and `Membership` have new fields. A device that is away for all of that time has [slept through the change](../../docs/relays.md#retiring-one).

**Tests.** `TestADeviceThatWasOutOfReachHearsOfAChangeOfRelays`, `TestAChangeOfRelaysIsMadeKnownThoughItsLeaderCrashes` and `TestVotersLeaveAFormerRelayOnceEveryMemberHasHeard`.
