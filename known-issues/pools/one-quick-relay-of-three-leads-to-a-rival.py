#!/usr/bin/env python3
"""A pool has three relays. Three former hosts, whom an app's address names, start their backups and that of one relay, while the
true hosts are paused. The other two relays have the true hosts' records, and answer the app at a round trip of 2.4 s. Its new
strand goes to the former hosts, which a search that read half of the relays would avoid. With --control those two are quick.
"""
from rig import *

with Lab() as lab:
    ours, theirs = [SlowRelay(lab, "one"), SlowRelay(lab, "two")], lab.relay("theirs")
    keeper, ada = lab.node("keeper", relays=[*ours, theirs]), lab.node("ada", relays=ours)
    keeper.must("pool", "create", "commons")
    status = lambda: keeper.http("GET", "/v1/pools/commons")

    def hosts(*names):
        made = [lab.node(name, "--host", relays=[*ours, theirs]) for name in names]
        for host in made:
            host.must("pool", "join", keeper.must("pool", "invite", "commons")["link"])
        return made

    def replace(old, *names):
        new = hosts(*names)
        for host in old:
            until("it is removed", lambda: not code(keeper.cli("pool", "remove", "commons", host.device)), 60)
            until("it has no vote", lambda: len(v := keeper.voters("commons")) >= 3 and host.device not in v, 60)
        until("the new three store the pool's table", lambda: set(keeper.voters("commons")) == {h.device for h in new}, 60)
        return new

    former = replace([], "oslo", "lima", "pune")
    address = status()["address"]
    for p in [*former, theirs]:
        p.stop()
    for p in [theirs, *former]:
        shutil.copytree(p.data, p.data + "-backup")
        p.start()
    until("the pool works", lambda: not code(keeper.cli("sql", "commons", "SELECT 1")), 60)
    true = replace(former, "rome", "kiev", "doha")
    time.sleep(5)
    for node in former:
        node.stop()
    for node in [keeper, *true]:
        node.send(signal.SIGSTOP)
    theirs.stop()
    for relay in ours:
        relay.spare()  # the backups keep away from the true pool's relays, whose marks would show them to be old
        relay.delay = 3600
    for p in [theirs, *former]:
        shutil.rmtree(p.data)
        shutil.copytree(p.data + "-backup", p.data)
        p.start()
    time.sleep(3)
    for host in former:
        host.cli("vouch")
    until("the backups vote", lambda: not code(former[0].cli("sql", "commons", "SELECT 1")), 60)
    time.sleep(3)

    for relay in ours:
        relay.old_delay = 0 if CONTROL else 1.2
    created = ada.cli("create", "club", "--pool", address)
    print("create:", created.get("error") or "ok")
    if not code(created):
        ada.must("sql", "club", "CREATE TABLE notes AS SELECT 'private' AS body")
    holders = lambda: [h.name for h in former if h.http("GET", "/v1/host/guests").get("guests")]
    verdict("former hosts with the strand: []", f"former hosts with the strand: {until(None, holders, 10)}")
