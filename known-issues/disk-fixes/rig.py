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


def feed(node, after=0):
    """The positions that `log` gives, and its error or None."""
    done = subprocess.run([node.exe, "log", "club", "--after", str(after), "--data", node.data, "--json"], capture_output=True, text=True, timeout=60)
    lines = [json.loads(line) for line in done.stdout.splitlines()]
    lines = [c for line in lines for c in line.get("commits", [line])]
    return [c["position"] for c in lines if "changes" in c], next((c["error"] for c in lines if "error" in c), None)


def log_of(node):
    return open(f"{node.lab.dir}/{node.name}.log").read()
