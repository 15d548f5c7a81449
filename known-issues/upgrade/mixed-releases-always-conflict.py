"""A device of b063cec2 and an upgraded leader give different answers to a query of the catalog that names `rowid`.
A transaction that worked before the upgrade now gets `conflict` at every try, with no other writer, and never `upgrade_required`.

--control leaves the leader as it was.
"""
from rig import *


def attempt(node):
    baton, errors = None, []
    for text in ("BEGIN", "SELECT name FROM sqlite_schema ORDER BY rowid", "SELECT rowid, name FROM sqlite_schema", pay("rent"), "COMMIT"):
        reply = node.http("POST", "/strands/club/v3/pipeline", {"baton": baton, "requests": [{"type": "execute", "stmt": {"sql": text}}]})
        baton, errors = reply["baton"], errors + [r["error"]["code"] for r in reply["results"] if "error" in r]
    node.http("POST", "/strands/club/v3/pipeline", {"baton": baton, "requests": [{"type": "close"}]})
    return errors[0] if errors else "committed"


with Lab() as lab:
    relay = lab.relay()
    server, phone = (lab.node(name, relays=[relay], exe=OLD) for name in ("server", "phone"))
    server.must("create", "club")
    works(server, LEDGER)
    server.admit(phone)
    assert attempt(phone) == "committed"
    switch(server, OLD if CONTROL else EXE)
    works(phone, pay("milk"))
    outcomes = {attempt(phone) for _ in range(10)}
    verdict("a commit, or upgrade_required", outcomes, any(o == "committed" or "UPGRADE" in o for o in outcomes))
