# A member with no relay loses the direct paths that fall idle

A model found it, testing the network (`late-last`), in the controls of this script.

**How it showed.** A till and two of three voters share a site that loses its relay. After about a minute the till got "1 of 3 storage members answered", for as long as the outage lasted. A till that was quiet for 20 s lost the leader too.

**Cause.** A route that is unused for 20 s is dropped, since a NAT may have forgotten it, and only a relay could arrange another. A busy till calls a follower only every 30 s.

**Fix.** When a packet times out at a relay that is down or late, the session also probes the last direct address that worked.

**Cost.** One small packet for each such timeout, and a round trip or two before the first message after a pause. A new session still needs a relay, so a restart during the outage ends the path. A quiet strand can now [keep a leader that has no relay](revived-path-keeps-stranded-leader.md), and a member [may have no path to revive](till-never-had-a-second-path.md).

**Test.** `TestAMemberWithNoRelayKeepsDirectPathsThatFallIdle` fails without it, for a busy till and a quiet one.
