#!/usr/bin/env python3
"""A node that starts on a thin volume whose pool is full never finishes starting, if its probe lands on blocks that the pool has already given.

It is started again and again, each time with a little more room in the pool. --control leaves the pool ample room. Needs root, for loop devices.
"""
from rig import *

own_mounts()
with Lab() as lab:
    node = lab.node("ada", relays=[lab.relay()], start=False)
    disk = thin_volume(lab, node)
    found([node])
    for kilobytes in range(0, 400, 8):
        node.kill()
        run("sync", "-f", disk.path) if not kilobytes else os.remove(disk.pool + "/filler")
        fill(disk.pool, 500 << 20 if CONTROL else 8 << 10)
        starting = threading.Thread(target=node.start, daemon=True)
        starting.start()
        starting.join(35)
        if starting.is_alive():
            print(log_of(node).splitlines()[-1])
            verdict("a node that starts, and serves stale reads", f"no start in 35 s, once the pool had given {kilobytes + 8} kB")
        ok(sql(node, "SELECT count(*) FROM pay", read="stale"))
    verdict("stale reads", "stale reads")
