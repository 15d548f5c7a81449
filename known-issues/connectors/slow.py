"""Three voters and a phone with no copy, whose UDP to the relay passes a proxy on loopback that can make its link slow."""
import queue, socket, threading
from lib import *


def free_port():
    while True:
        with socket.socket() as tcp, socket.socket(type=socket.SOCK_DGRAM) as udp:
            tcp.bind(("127.0.0.1", 0))
            try:
                udp.bind(tcp.getsockname())
                return tcp.getsockname()[1]
            except OSError:
                pass


def spawn(work, *args):
    def quietly():
        try:
            work(*args)
        except OSError:
            pass
    threading.Thread(target=quietly, daemon=True).start()


class Leg:
    """One direction: a rate in bytes a second (0 for none), a delay, and a queue of 200 ms that drops what doesn't fit."""

    def __init__(self):
        self.rate, self.delay, self.free, self.bytes, self.line = 0, 0, 0, 0, queue.Queue()
        spawn(self.deliver)

    def send(self, data, how):
        now = time.monotonic()
        if self.free - now <= 0.2:
            self.free = max(self.free, now) + (len(data) / self.rate if self.rate else 0)
            self.bytes += len(data)
            self.line.put((self.free + self.delay, data, how))

    def deliver(self):
        for due, data, how in iter(self.line.get, None):
            time.sleep(max(0, due - time.monotonic()))
            how(data)


def run(check):
    children = []
    with tempfile.TemporaryDirectory(prefix="tclients-") as tmp:
        def start(name, *args):
            out = f"{tmp}/{name}.out"
            with open(out, "w") as file:
                children.append(subprocess.Popen([EXE, *args, "--data", f"{tmp}/{name}", "--json"], stdin=subprocess.DEVNULL, stdout=file, stderr=subprocess.DEVNULL))
            until(lambda: open(out).read().endswith("}\n"))
            return json.load(open(out))

        def node(name, *flags):
            port = free_port()
            start(name, "node", "--listen", f"127.0.0.1:{port}", "--relayed-only", *flags)
            url, token = (open(f"{tmp}/{name}/api.{f}").read().strip() for f in ("address", "token"))
            return Node({"url": url, "token": token, "data": f"{tmp}/{name}", "udp": port, "pid": children[-1].pid})

        def join(founder, other, can, **more):
            status, reply = other.http("POST", "/v1/join", {"link": founder.must("POST", "/invitations", {"can": can})["link"], **more})
            if status != 200:
                raise RuntimeError(reply)

        try:
            outer, inner, slowed, up, down, flows = free_port(), free_port(), set(), Leg(), Leg(), {}
            front = socket.socket(type=socket.SOCK_DGRAM)
            front.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4 << 20)
            front.bind(("127.0.0.1", outer))

            def back(flow, to):
                while True:
                    data = flow.recv(2000)
                    down.send(data, lambda d: front.sendto(d, to)) if to[1] in slowed else front.sendto(data, to)

            def forth():
                while True:
                    data, source = front.recvfrom(2000)
                    if source not in flows:
                        flows[source] = socket.socket(type=socket.SOCK_DGRAM)
                        flows[source].connect(("127.0.0.1", inner))
                        spawn(back, flows[source], source)
                    up.send(data, flows[source].send) if source[1] in slowed else flows[source].send(data)

            spawn(forth)
            relay = start("relay", "relay", "--listen", f"127.0.0.1:{inner}", "--announce", f"127.0.0.1:{outer}")["address"]
            founder, phone = node("founder", "--relay", relay), node("phone")
            founder.http("POST", "/v1/strands", {"name": "dev"})
            founder.voters = [founder, node("second"), node("third")]
            for voter in founder.voters[1:]:
                join(founder, voter, "write,storage")
            slowed.add(phone.udp)
            join(founder, phone, "write", no_copy=True)
            time.sleep(3)
            phone.up, phone.down = up, down
            status = check(founder, phone)
        except Exception:  # not a verdict on the bug
            traceback.print_exc()
            status = 2
        finally:
            for child in reversed(children):
                child.kill()
                child.wait()
    sys.exit(status)
