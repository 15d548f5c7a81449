"""What the scripts of this folder share."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.dirname(os.path.dirname(os.path.abspath(__file__))))
from lib import *
import glob, sqlite3, threading, urllib.request, urllib.error

BEGAN = time.monotonic()
LEDGER = "CREATE TABLE payments(note TEXT)"


def say(*words):
    print(f"[{time.monotonic() - BEGAN:5.1f}]", *(str(w)[:700] for w in words), flush=True)


class Pool:
    def __init__(self, lab, relay, replace_after="5s", name="commons", exe=EXE):
        self.lab, self.relay, self.name, self.hosts = lab, relay, name, []
        self.keeper = lab.node("keeper-" + name, relays=[relay], exe=exe)
        self.keeper.must("pool", "create", name, "--replace-after", replace_after)

    def add(self, name, *flags, site=None, exe=EXE):
        return self.admit(self.lab.node(name, "--host", *flags, relays=[self.relay], exe=exe), site)

    def admit(self, host, site=None):
        host.must("pool", "join", self.keeper.must("pool", "invite", self.name)["link"], *(["--site", site] if site else []))
        if host not in self.hosts:
            self.hosts.append(host)
        return host

    def status(self):
        return self.keeper.http("GET", "/v1/pools/" + self.name)

    @property
    def address(self):
        return self.status()["address"]

    def states(self):
        return {names(self.lab, [h["device"]])[0]: h["state"] + "*" * h.get("voter", 0) for h in self.status().get("hosts", [])}

    def among(self, devices):
        return [h for h in self.hosts if h.device in devices]


def sql(node, text, strand="club", timeout=40, **more):
    return node.http("POST", f"/v1/strands/{strand}/sql", {"sql": text, **more}, timeout=timeout)


def pay(note):
    return f"INSERT INTO payments VALUES ('{note}')"


def works(node, text="SELECT 1", seconds=60, strand="club"):
    return until(f"{node.name} can run {text[:40]}", lambda: (lambda r: not code(r) and r)(sql(node, text, strand)), seconds)


def notes(node, strand="club"):
    return [r[0] for r in works(node, "SELECT note FROM payments", strand=strand)["rows"]]


def voters(node, strand="club"):
    sql(node, "SELECT 1", strand)
    return set(node.http("GET", "/v1/strands/" + strand).get("storage") or [])


def guests(host):
    return host.http("GET", "/v1/host/guests").get("guests", [])


def names(lab, devices):
    return sorted(p.name for p in lab.all if getattr(p, "device", None) in devices)


def health(port):
    try:
        return urllib.request.build_opener(urllib.request.ProxyHandler({})).open(f"http://127.0.0.1:{port}/health", timeout=30).status
    except urllib.error.HTTPError as e:
        return e.code


def clock(lab, name, offset="0s"):
    """Sets the offset of one node's clock, and returns the flags that have the node heed it."""
    path = f"{lab.dir}/{name}.clock"
    with open(path + ".new", "w") as f:
        f.write(offset)
    os.rename(path + ".new", path)
    return ["--clock-offset-file", path]


def empty(node):
    """Leaves a stopped node only its key."""
    key = open(node.data + "/device.key", "rb").read()
    shutil.rmtree(node.data)
    os.mkdir(node.data, 0o700)
    with open(os.open(node.data + "/device.key", os.O_WRONLY | os.O_CREAT, 0o600), "wb") as f:
        f.write(key)


def reboot(node):
    """A stopped node will start with none of its notes in memory."""
    node.prefix = ["env", "RUNTIME_DIRECTORY=" + tempfile.mkdtemp(dir=os.environ["RUNTIME_DIRECTORY"])]
    return node


def hosted(lab, relay, ada, *flags, hosts=None):
    """Creates club on three hosts."""
    hosts = hosts or [lab.node(f"h{i}", "--host", relays=[relay]) for i in range(3)]
    ada.must("create", "club", "--as", "ada", *flags, *(x for h in hosts for x in ("--host", h.address)))
    until("the hosts vote", lambda: voters(ada) == {h.device for h in hosts})
    works(ada, LEDGER)
    return hosts


def lost(*nodes):
    return [x for n in nodes for x in ("--lost", n.device)]


def own_ext4(lab, node):
    """Puts a node that has yet to start on an ext4 image of its own. Call own_mounts first."""
    disk = node.data + "-disk"
    os.mkdir(disk)
    for command in (["truncate", "-s", "300M", disk + ".img"], ["mkfs.ext4", "-q", "-m0", disk + ".img"], ["mount", "-o", "loop", disk + ".img", disk]):
        subprocess.run(command, check=True)
    lab.disks.append(disk)
    node.data = disk + "/data"
    return disk


def shut_down(disk):
    """Has ext4 fail every call with EIO, as it does when its device has gone."""
    import fcntl, struct
    assert os.path.ismount(disk)
    fd = os.open(disk, os.O_RDONLY)
    fcntl.ioctl(fd, 0x8004587D, struct.pack("I", 2))
    os.close(fd)
