"""A closed network with a delay and a loss for each direction between two machines, and some shorthands."""
import fcntl, os, struct, sys, threading
sys.path.insert(0, os.path.dirname(os.path.dirname(os.path.abspath(__file__))))
from lib import *

HERE = os.path.dirname(os.path.abspath(__file__))


def own_network():
    """Runs the script again in a network namespace of its own, which needs root."""
    if not os.environ.get("OWN_NETWORK"):
        if subprocess.run(["unshare", "--net", "true"]).returncode:
            sys.exit(2)
        os.rmdir(os.environ["RUNTIME_DIRECTORY"])
        os.execvpe("unshare", ["unshare", "--net", sys.executable, *sys.argv], {**os.environ, "OWN_NETWORK": "1"})


class Wire:
    """Call own_network first. Only UDP passes."""

    def __init__(self, lab, delay=5):
        self.lab, self.delay, self.machines = lab, delay, []
        shutil.copy(HERE + "/wire.go.txt", lab.dir + "/wire.go")
        subprocess.run(["go", "build", "-o", "wire", "wire.go"], cwd=lab.dir, check=True)
        self.process = subprocess.Popen([lab.dir + "/wire"], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True, bufsize=1)
        self.process.stdout.readline()
        for line in ("link set lo up", "link set wire up txqueuelen 10000", "address add 10.0.0.254/32 dev wire", "route add 10.1.0.0/24 dev wire"):
            subprocess.run(["ip", *line.split()], check=True)
        subprocess.run(["nft", "table ip wire { chain out { type filter hook output priority 0; ip daddr 10.0.0.0/24 drop; }; }"], check=True)

    def plug(self, make):
        number = len(self.machines) + 1
        subprocess.run(["ip", "address", "add", f"10.0.0.{number}/32", "dev", "wire"], check=True)
        p = make(number)
        p.number = number
        self.machines.append(p)
        self.set([p], self.machines)
        return p.start()

    def relay(self, name="relay"):
        return self.plug(lambda n: Process(self.lab, name, ["relay", "--listen", f"10.0.0.{n}:4710", "--announce", f"10.1.0.{n}:4710", "--drain", "1s"], EXE))

    def node(self, name, *flags, relays=(), exe=EXE):
        flags = [*flags, *(x for r in relays for x in ("--relay", r.address))]
        return self.plug(lambda n: Process(self.lab, name, ["node", "--listen", f"10.0.0.{n}:4711", *flags], exe))

    def set(self, some, others, delay=None, loss=0, both=True):
        for a in some:
            for b in others:
                for x, y in [(a, b), (b, a)][:1 + both]:
                    self.process.stdin.write(f"{x.number} {y.number} {self.delay if delay is None else delay} {loss}\n")

    def cut(self, some, others=None, both=True):
        self.set(some, others or [m for m in self.machines if m not in some], loss=100, both=both)

    def heal(self):
        self.set(self.machines, self.machines, both=False)


def sql(node, text, strand="club", timeout=40, **more):
    return node.http("POST", f"/v1/strands/{strand}/sql", {"sql": text, **more}, timeout=timeout)


def status(node, strand="club", timeout=40):
    return node.http("GET", f"/v1/strands/{strand}", timeout=timeout)


def forget_boot(node):
    """Deletes a stopped node's note in the machine's memory, as a reboot does."""
    for entry in os.scandir(os.environ["RUNTIME_DIRECTORY"]):
        if open(entry.path, "rb").read()[40:] == node.data.encode():
            os.remove(entry.path)


def run(*command):
    return subprocess.run(command, check=True, capture_output=True, text=True).stdout.strip()


class Volume:
    """An ext4 file system for a node that has yet to start. Call own_mounts first."""

    def __init__(self, lab, node, megabytes=700, folder=None, options="errors=remount-ro", prepare=None):
        self.node, self.path, self.options = node, node.data + "-disk", options
        self.image = os.path.join(folder or lab.dir, node.name + ".img")
        os.mkdir(self.path)
        with open(self.image, "wb") as f:
            f.truncate(megabytes << 20)
        run("mkfs.ext4", "-q", "-m", "0", "-b", "4096", "-E", "lazy_itable_init=0,lazy_journal_init=0", self.image)
        if prepare:
            prepare(self.image)
        self.mount()
        lab.disks.insert(0, self.path)
        node.data = self.path + "/data"

    def mount(self):
        run("mount", "-o", "loop," + self.options, self.image, self.path)

    def remount(self):
        until("the disk is free", lambda: subprocess.run(["umount", self.path], capture_output=True).returncode == 0)
        self.mount()

    def cut_power(self):
        """Nothing more reaches the disk. Kill the node and call remount next."""
        assert os.path.ismount(self.path)
        fd = os.open(self.path, os.O_RDONLY)
        assert os.major(os.fstat(fd).st_dev) == 7
        fcntl.ioctl(fd, 0x8004587D, struct.pack("I", 2))
        os.close(fd)


def ok(reply):
    if code(reply):
        raise RuntimeError(str(reply))
    return reply


def log_of(node):
    return open(os.path.join(node.lab.dir, node.name + ".log"), errors="replace").read()


def brief(reply):
    return reply["rows"] if "rows" in reply else f"{code(reply)} ({reply['error'].get('message', '')[:160]})" if code(reply) else "done"


def thin_volume(lab, node, megabytes=900):
    """A Volume whose free blocks come from a pool of its own: fill(volume.pool) makes its syncs fail."""
    pool = node.data + "-pool"
    os.mkdir(pool)
    run("mount", "-t", "tmpfs", "-o", f"size={megabytes + 20}m", "none", pool)
    lab.disks.append(pool)

    def provide_metadata(image):
        free, fd, at = [], os.open(image, os.O_RDWR), 0
        for line in run("dumpe2fs", image).splitlines():
            if line.startswith("  Free blocks: ") and line.split(":")[1].strip():
                free += [[int(x) for x in part.split("-")] for part in line.split(":")[1].split(",")]
        for span in free:
            if span[0] > at:
                os.posix_fallocate(fd, at * 4096, (span[0] - at) * 4096)
            at = span[-1] + 1
        os.close(fd)

    volume = Volume(lab, node, megabytes, folder=pool, prepare=provide_metadata)
    volume.pool, volume.provide = pool, provide_metadata
    return volume


def power_cut(*volumes):
    for v in volumes:
        v.node.send(signal.SIGSTOP)
        v.cut_power()
    for v in volumes:
        v.node.kill()
        v.remount()
        forget_boot(v.node)


def found(nodes):
    """Starts the nodes, and makes a strand in which all of them vote."""
    first = [n.start() if not n.process else n for n in nodes][0]
    first.must("create", "club")
    ok(sql(first, "CREATE TABLE pay(n)"))
    for n in nodes[1:]:
        first.admit(n, "--can", "write,storage")
    until("all vote", lambda: all(len(n.voters()) == len(nodes) for n in nodes))
    time.sleep(3)
