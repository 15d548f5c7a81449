#!/usr/bin/env python3
"""An emptied device had three strands called club, club-2 and club-3. It opens their links at once, and one comes back under another name, though its own ends up free.
A race, so it tries five times. --control opens them one by one."""
from concurrent.futures import ThreadPoolExecutor
from lib import *

with Lab() as lab:
    relay = lab.relay()
    owners, names = [lab.node(f"owner{i}", relays=[relay]) for i in range(3)], ["club", "club-2", "club-3"]
    for owner in owners:
        owner.must("create", "club")
    for attempt in range(5):
        phone = lab.node(f"phone{attempt}")
        for owner in owners:
            owner.admit(phone)
        time.sleep(2), phone.stop()
        key = open(phone.data + "/device.key", "rb").read()
        shutil.rmtree(phone.data), os.mkdir(phone.data, 0o700)
        with open(os.open(phone.data + "/device.key", os.O_CREAT | os.O_WRONLY, 0o600), "wb") as f:
            f.write(key)
        phone.start()
        links = [owner.must("invite", "club")["link"] for owner in reversed(owners)]
        with ThreadPoolExecutor(1 if CONTROL else 3) as pool:
            got = [reply["strand"] for reply in pool.map(lambda link: phone.must("join", link), links)][::-1]
        phone.stop()
        if got != names:
            break
    verdict(names, got)
