#!/usr/bin/env python3
"""A pool's host stores a recovery that is then given up. Its drain must finish, or name that guest as unpooled or stuck.
In the control the recovery is chosen."""
from rig import *

with Lab() as lab:
    server, ada, hosts = pooled_fork(lab)
    frozen(server.start())
    ada.must("choose", "club", sides(ada)[CONTROL]["name"], "--yes")
    ends = lambda d: d["remaining"] == 0 or d["unpooled"] or d.get("stuck")
    until(None, lambda: ends(hosts[0].must("guests", "drain")) or time.sleep(2), 60)
    drain = hosts[0].must("guests", "drain")
    verdict("it ends, or names the guest", drain, bool(ends(drain)))
