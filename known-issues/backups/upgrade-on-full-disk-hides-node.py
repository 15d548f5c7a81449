#!/usr/bin/env python3
"""A folder of the second release is first opened by this one on a disk that is wholly full. The node runs, but the command line
says no_node, so there are no stale reads and no way to free space by it. In the control this release had made the folder."""
import os, sys
sys.path.insert(0, os.path.dirname(os.path.abspath(__file__)))
from rig import *

own_mounts()
with Lab() as lab:
    ada = lab.node("ada", relays=[lab.relay()], exe=EXE if CONTROL else release("9df918d"), start=False)
    disk = lab.own_disk(ada, "200m")
    ada.start().must("create", "club")
    ada.must("sql", "club", LEDGER + ";" + pay("ada", 1, "tea"))
    ada.stop()
    fill(disk)
    ada.exe = EXE
    reply = ada.start().cli("sql", "club", "--stale", "SELECT count(*) FROM payments")
    say("the node is running:", ada.process.poll() is None, "; its API says:", sql(ada, "SELECT count(*) FROM payments", read="stale"))
    verdict([[1]], code(reply) or reply["rows"])
