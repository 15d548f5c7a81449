#!/usr/bin/env python3
"""A node that is started once with another device's device.key runs as that device. After the true key is put back, the only voter never votes again.

--control: the true key is put back before the start.
"""
from lib import *
with Lab() as lab:
    relay = lab.relay()
    ada, bob, cy = lab.node("ada", relays=[relay]), lab.node("bob"), lab.node("cy")
    ada.must("create", "club"); ada.must("sql", "club", "CREATE TABLE t(a)"); ada.admit(bob)
    time.sleep(6); ada.stop(); cy.stop()
    key, device = ada.data + "/device.key", ada.device
    os.rename(key, lab.dir + "/key")
    if not CONTROL:
        shutil.copy(cy.data + "/device.key", key)
        try:
            ada.start(); print("it started as another device:", ada.device != device); time.sleep(2)
        except RuntimeError as refusal:
            print(refusal)
        ada.stop()
    os.replace(lab.dir + "/key", key)
    ada.start()
    got = {}
    until(None, lambda: got.update(write=code(ada.cli("sql", "club", "INSERT INTO t VALUES (1)")),
                                   stale=code(ada.cli("sql", "club", "--stale", "SELECT 1"))) or not any(got.values()), 45)
    verdict(dict(write=None, stale=None), got)
