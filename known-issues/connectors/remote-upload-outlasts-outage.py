#!/usr/bin/env python3
"""All voters hang 3 s into a phone's remote read with a 1.5 MB argument, at 1 Mbit/s. no_quorum comes 14 to 24 s later.

The manual promises 5 s; this allows 10. The control sends a small read as they hang.
"""
from slow import *
import signal


def check(founder, phone):
    phone.sql("SELECT 1")
    phone.up.rate = phone.down.rate = 125000
    phone.up.delay = phone.down.delay = 0.03
    hung = []

    def hang():
        for voter in founder.voters:
            os.kill(voter.pid, signal.SIGSTOP)
        hung.append(time.monotonic())

    hang() if CONTROL else threading.Timer(3, hang).start()
    status, reply = phone.api("POST", "/sql", {"sql": "SELECT length(?)", "args": ["x" * (10 if CONTROL else 1500000)]})
    took = time.monotonic() - hung[0]
    print(f"{status} {reply}, {took:.1f} s after the voters hung")
    return int(took > 10)


run(check)
