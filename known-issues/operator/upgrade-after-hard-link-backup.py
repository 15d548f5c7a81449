#!/usr/bin/env python3
"""A founder's node of the first release is stopped in good order, backed up by hard links, and upgraded. It never votes again.

--chown: the folder's owner is set in place of the backup. --move: it is moved to another disk.
--control: the new program ran before the stop too. Needs OLD_BIN.
"""
from lib import *

FIRST = EXE if CONTROL else os.path.join(os.environ["OLD_BIN"], "strandline")
with Lab() as lab:
    relay = lab.relay(exe=FIRST)
    ada, bob = lab.node("ada", relays=[relay], exe=FIRST), lab.node("bob", exe=FIRST)
    ada.must("create", "club")
    ada.must("sql", "club", "CREATE TABLE t(a)")
    ada.admit(bob)
    time.sleep(6)
    for p in ada, bob, relay:
        p.stop()
    how = ('chown -R "$(id -u)" "$0"' if "--chown" in sys.argv else
           'cp -a "$0" "$0.2" && rm -r "$0" && mv "$0.2" "$0"' if "--move" in sys.argv else 'cp -al "$0" "$0.backup"')
    subprocess.run(["sh", "-c", how, ada.data], check=True)
    for p in relay, ada, bob:
        p.exe = EXE; p.start()
    got = {}
    until(None, lambda: got.update(write=code(ada.cli("sql", "club", "INSERT INTO t VALUES (1)")),
                                   stale=code(ada.cli("sql", "club", "--stale", "SELECT 1"))) or not any(got.values()), 40)
    verdict(dict(write=None, stale=None), got)
