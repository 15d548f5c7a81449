#!/usr/bin/env python3
"""A node starts on a read-only disk, and another program has its API's last port. It exits, since it can't replace its token.

--control leaves the port free.
"""
import urllib.parse
from lib import *

own_mounts()
with Lab() as lab, socket.socket() as other:
    server = lab.node("server")
    server.must("create", "club")
    server.stop()
    subprocess.run(["mount", "--bind", "-o", "ro", server.data, server.data], check=True)
    if not CONTROL:
        other.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        other.bind(("127.0.0.1", urllib.parse.urlsplit(server.url).port))
        other.listen()
    try:
        server.start().stop()
        outcome = "a start"
    except RuntimeError as refusal:
        if "last port is taken" not in (outcome := str(refusal)):
            raise
    finally:
        subprocess.run(["umount", "--lazy", server.data], check=True)
    verdict("a start", outcome)
