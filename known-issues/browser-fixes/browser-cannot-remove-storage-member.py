#!/usr/bin/env python3
"""An admin's browser removes a member who has one of three storage devices, and tries again as the error advises.
In the control that member has no storage."""
from rig import *

with Lab() as lab:
    relay, server = club(lab, "CREATE TABLE notes(body)")
    tab = Browser(lab).tab()
    tab.join(server, "--can", "admin")
    server.admit(lab.node("bob"), "--can", "write,storage")
    server.admit(lab.node("eve"), "--can", "write" if CONTROL else "write,storage")
    until("they vote", lambda: CONTROL or len(server.voters()) == 3, 60)
    told = []
    until(None, lambda: told.append(tab.call("device.remove('eve')")) or told[-1]["code"] != "overloaded" or time.sleep(2), 35)
    verdict("a removal, or a refusal that says what to do", told[-1], told[-1]["code"] != "overloaded")
