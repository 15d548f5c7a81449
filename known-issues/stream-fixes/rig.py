"""Common parts of these cases."""
import contextlib, heapq, itertools, os, select, sys, threading
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.dirname(os.path.dirname(os.path.abspath(__file__))))
from lib import *

HERE = os.path.dirname(os.path.abspath(__file__))


def takes(member, address):
    """Whether the host takes a new strand at an address: True, or the error's code."""
    name = "s%d" % time.monotonic_ns()
    member.must("create", name)
    return code(member.cli("hosts", name, "add", address)) or True


class SlowRelay:
    """A relay behind a UDP proxy. `delay` is the seconds that each packet takes either way. After spare(), only newcomers are delayed."""

    def __init__(self, lab):
        self.delay, self.backs, self.spared = 0, {}, set()
        self.outer, self.inner = free_port(), free_port()
        self.front = self.socket(self.outer)
        threading.Thread(target=self.run, daemon=True).start()
        self.process = Process(lab, "relay", ["relay", "--listen", f"127.0.0.1:{self.inner}", "--announce", f"127.0.0.1:{self.outer}", "--drain", "1s"], EXE).start()
        self.address = self.process.address

    def spare(self):
        self.spared = set(self.backs)

    def socket(self, port=0):
        s = socket.socket(type=socket.SOCK_DGRAM)
        s.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 8 << 20)
        s.bind(("127.0.0.1", port))
        return s

    def run(self):
        clients, due, order = {}, [], itertools.count()
        while True:
            for s in select.select([self.front, *clients], [], [], max(due[0][0] - time.monotonic(), 0) if due else 1)[0]:
                with contextlib.suppress(OSError):
                    data, sender = s.recvfrom(65536)
                    client = clients.get(s, sender)
                    if client not in self.backs:
                        self.backs[client] = self.socket()
                        clients[self.backs[client]] = client
                    way = (self.backs[client], ("127.0.0.1", self.inner)) if s is self.front else (self.front, client)
                    heapq.heappush(due, (time.monotonic() + (0 if client in self.spared else self.delay), next(order), data, *way))
            while due and due[0][0] <= time.monotonic():
                _, _, data, s, to = heapq.heappop(due)
                with contextlib.suppress(OSError):
                    s.sendto(data, to)
