"""One server runs the relay and one of three hosts, and its clock is two hours fast. While another host is off, a queued payment with an expiry
is held until it expires, and those behind it wait, though a majority commits. --control: the relay's clock is right."""
from rig import *
RIGHT = "0s" if CONTROL else "-2h"  # a relay has no flag for its clock, so the sound ones are set back instead
with Lab() as lab:
    relay = lab.relay()
    ada = lab.node("ada", *clock(lab, "ada", RIGHT), relays=[relay])
    hosts = hosted(lab, relay, ada, hosts=[lab.node(f"h{i}", "--host", *clock(lab, f"h{i}", RIGHT), relays=[relay]) for i in range(3)])
    clock(lab, "h0", "2h" if CONTROL else "0s")
    restart(hosts[0])
    works(ada, pay("one"))
    hosts[2].stop()
    time.sleep(35)
    works(ada, pay("two"))
    ada.must("sql", "club", "--queue", "--expires", "40s", pay("urgent"))
    ada.must("sql", "club", "--queue", pay("next"))
    time.sleep(20)
    works(ada, pay("direct"))
    states = lambda: [w["state"] for w in ada.must("outbox", "club")["writes"]]
    say("after 20 s:", states())
    until(None, lambda: time.sleep(1) or set(states()) <= {"committed", "rejected"}, 60)
    verdict(["committed"] * 2, states())
