#!/usr/bin/env python3
"""An app has the address that `pool status` prints once three hosts have joined, as the manual advises. Those three are later
replaced. They start their old backups, and that of their own relay, while the true hosts are paused. The pool's other relay, which
is the app's own, has the true hosts' records. The app's new strand must not go to the former hosts.

--control lets the true hosts go on before the app makes its strand.
"""
from rig import *

with Lab() as lab:
    relay, theirs = SlowRelay(lab), lab.relay("theirs")
    keeper, ada = lab.node("keeper", relays=[relay, theirs]), lab.node("ada", relays=[relay])
    keeper.must("pool", "create", "commons")
    status = lambda: keeper.http("GET", "/v1/pools/commons")

    def hosts(*names):
        made = [lab.node(name, "--host", relays=[relay, theirs]) for name in names]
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
    relay.spare()  # the backups keep away from the true pool's relay, whose marks would show them to be old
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

    if CONTROL:
        for node in true:
            node.send(signal.SIGCONT)
        until("the true pool works", lambda: not code(true[0].cli("sql", "commons", "SELECT 1")), 60)
    created = ada.cli("create", "club", "--pool", address)
    print("create:", created.get("error") or "ok")
    if not code(created):
        ada.must("sql", "club", "CREATE TABLE notes AS SELECT 'private' AS body")
    holders = lambda: [h.name for h in former if h.http("GET", "/v1/host/guests").get("guests")]
    verdict("former hosts with the strand: []", f"former hosts with the strand: {until(None, holders, 10)}")
