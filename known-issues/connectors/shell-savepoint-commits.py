#!/usr/bin/env python3
"""In the shell, a pasted SAVEPOINT ... ROLLBACK TO ... RELEASE commits what it undoes. sqlite3 leaves nothing.

The SAVEPOINT is refused, and the lines behind it then commit one by one. The control uses BEGIN and ROLLBACK.
"""
from lib import *


def check(net):
    ada = net["device-1"]
    ada.sql("CREATE TABLE payments(amount); INSERT INTO payments VALUES (5)")
    lines = ["BEGIN;", "DELETE FROM payments;", "ROLLBACK;"] if CONTROL else ["SAVEPOINT trial;", "DELETE FROM payments;", "ROLLBACK TO trial;", "RELEASE trial;"]
    shell = Shell(ada)
    try:
        os.write(shell.fd, "\r".join(lines).encode() + b"\r")
        time.sleep(3)
        print(shell.read(5))
    finally:
        shell.close()
    return verdict([[5]], ada.sql("SELECT * FROM payments"))


main(check, devices=1, storage=1)
