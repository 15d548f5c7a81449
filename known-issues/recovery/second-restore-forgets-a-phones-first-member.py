#!/usr/bin/env python3
"""A recovery loses a phone's admission and its keyed payment, and a newer export brings the payment back. The phone joins as a new
member. A second recovery loses that admission too, and a newer export is restored again. The phone's repeat then pays twice.
With --control the second export is not restored."""
from rig import *

PAY = {"sql": "INSERT INTO payments VALUES ('eggs')", "key": "eggs"}


def sql(node, body={"sql": "SELECT note FROM payments"}):
    return node.http("POST", "/v1/strands/club/sql", body)


def notes(node):
    return until(node.name + " reads", lambda: (r := sql(node)) and not code(r) and r, 60)["rows"]


with Lab() as lab:
    admin, phone = lab.node("desk", relays=[lab.relay()]), lab.node("phone")
    admin.must("create", "club", "--as", "ada")
    admin.must("sql", "club", "CREATE TABLE payments(note)")
    for name in ("laptop", "tablet"):
        spare = lab.node(name)
        spare.must("join", admin.must("invite", "club", "--device")["link"]), notes(spare), spare.stop()
        admin.admit(phone), notes(phone)
        print("the payment:", code(sql(phone, PAY)) or "committed")
        phone.stop()
        admin.must("export", "club", path := f"{lab.dir}/{name}.db")
        admin.kill()
        spare.start().must("recover", "club", "--yes", "--lost", admin.device)
        admin = spare
        if name == "laptop" or not CONTROL:
            admin.must("restore", "club", path, "--yes")
        assert notes(admin) == [["eggs"]]
        phone.start()
    admin.admit(phone), notes(phone)
    print("the repeat:", code(sql(phone, PAY)) or "committed")
    verdict([["eggs"]], notes(admin))
