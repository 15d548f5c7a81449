# Seeing that an idle strand lacks a voter

**Problem.** With one of three hosts dead and 2,000 circles a failure from stopping, a survivor's `doctor` exited with 0 after 6,000 lines, `guests` said `ok`, and no metric moved. An idle strand sends nothing, so nothing had noticed.

**Decision.** When someone asks, a node polls each of its 64 commonest fellow voters in three of their shared strands, and applies the answer to all. The other options were weighed by reasoning.

| Option | Why not |
|---|---|
| Poll every strand | A silent voter is waited for 3 s. At 256 strands at a time, 10,000 take two minutes |
| Ping fellows on a timer | Phones and unwatched hosts would pay for it, and a host that is up but in doubt would pass |
| Go by when a peer was last heard | Idle hosts are never heard |

The price is that a fault in one strand on a working host is not counted there by the others. That host counts it itself, and `doctor NAME` finds it anywhere.

A strand of one or two voters that all answer is also a failure from stopping. It stays a warning, since that is how the tutorial and every new strand begin.

The Debian package restarts nothing when it is upgraded, since unattended upgrades on two hosts would stop their strands. It has been installed and purged, but its units have not run under systemd, and the dashboard has not been opened in Grafana.
