#!/usr/bin/env python3
"""A host is backed up, removed and added again, and later restored from the backup. It replays its old removal, and stays "removed" for good.

The strand still counts it as one of three voters, so one more loss stops commits.
--forgotten: a phone's backup is from between `forget` and the new `join`.
--control: the backup is made after it was added again.
"""
from lib import *

PHONE = FORGOTTEN = "--forgotten" in sys.argv
with Lab() as lab:
    relay = lab.relay()
    ada, other = lab.node("ada", relays=[relay]), lab.node("other", "--host", relays=[relay])
    node = lab.node("node", *["--host"] * (not PHONE), relays=[relay])
    ada.must("create", "club", *["--host", other.address] * (not PHONE))
    ada.must("sql", "club", "CREATE TABLE t(a)")

    def add():
        if PHONE:
            return ada.admit(node)
        ada.must("hosts", "club", "add", node.address)
        until("three vote", lambda: len(ada.voters()) == 3)

    def back_up(now):
        if now:
            node.stop(); subprocess.run(["cp", "-a", node.data, lab.dir + "/backup"], check=True); node.start()
    add()
    back_up(not CONTROL and not FORGOTTEN)
    node.must("leave", "club", "--yes") if PHONE else ada.must("hosts", "club", "remove", node.address)
    if FORGOTTEN:
        node.must("forget", "club", "--yes")
    back_up(not CONTROL and FORGOTTEN)
    add()
    back_up(CONTROL)
    ada.must("sql", "club", "INSERT INTO t VALUES (1)")
    time.sleep(6)
    node.stop(); shutil.rmtree(node.data); os.rename(lab.dir + "/backup", node.data); node.start()
    ada.must("sql", "club", "INSERT INTO t VALUES (2)")
    node.cli("sql", "club", "SELECT 1")
    time.sleep(10)
    until(None, lambda: not code(node.cli("sql", "club", "SELECT 1")), 30)
    member = any(d["id"] == node.device and not d.get("removed") for m in ada.must("members", "club")["members"] for d in m["devices"] or [])
    got = dict(member=member, read=code(node.cli("sql", "club", "SELECT 1")))
    other.kill()
    got["strand commits"] = bool(until(None, lambda: not code(ada.cli("sql", "club", "INSERT INTO t VALUES (3)")), 15))
    verdict({"member": True, "read": None, "strand commits": True}, got)
