# When a search for a device widens

A search asks few relays, because a crowd looks for its voters just when the network can least bear it. But a saving that never
gives way is an outage: three denials, four lists and the first record each hid a voter that was running.

| Option | Why not |
|---|---|
| Ask every relay after any failed round | One voter that is off is normal. Each of its callers would connect to a dozen relays, and one host's death would do that to thousands |
| Have a relay that has just started say "look further" | It covers a restart, but not a relay that was only out of the voter's reach |
| Have the voter return to its likely relays sooner | The gap shrinks and doesn't close, and a firewall may keep it away for good |
| **Widen when the strand has no majority, and among voters** | Chosen |

The transport can't know whether a silent voter matters. The courier can, and already says so when it turns to rendezvous. So the
circle now carries `Lost`, and the transport widens only for that. Voters are few and long-lived, and a voter that its fellows
can't find is one failure from an outage, so they always widen.

Only denials widen a search. Probes for a peer that is merely slow still go to three relays, as overload must not breed work.
