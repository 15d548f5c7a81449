"""What the scripts of this folder share."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.dirname(os.path.dirname(os.path.abspath(__file__))))
from lib import *


def keeps_or_refuses(script):
    """Imports a script that gives t one good row. With --control it has no IGNORE."""
    with Lab() as lab:
        node = lab.node("ada", relays=[lab.relay()])
        with open(path := lab.dir + "/club.sql", "w") as f:
            f.write(script.replace(" OR IGNORE", "") if CONTROL else script)
        refused = code(node.cli("create", "club", "--from", path))
        got = refused or node.rows("SELECT count(*) FROM t")[0][0]
        verdict("1 row" if CONTROL else "1 row, or a refusal", got, got == 1 or refused == "sql" and not CONTROL)
