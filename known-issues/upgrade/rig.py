"""What the scripts of this folder share."""
import fcntl, os, struct, sys, threading, sqlite3
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.dirname(os.path.dirname(os.path.abspath(__file__))))
from lib import *

OLD = os.path.join(os.environ["RELEASES"], "b063cec2", "strandline")
BEGAN = time.monotonic()
LEDGER = "CREATE TABLE payments(note TEXT)"


def say(*words):
    print(f"[{time.monotonic() - BEGAN:5.1f}]", *(str(w)[:700] for w in words), flush=True)


def sql(node, text, strand="club", timeout=40, **more):
    return node.http("POST", f"/v1/strands/{strand}/sql", {"sql": text, **more}, timeout=timeout)


def status(node, strand="club"):
    return node.http("GET", "/v1/strands/" + strand)


def pay(note):
    return f"INSERT INTO payments VALUES ('{note}')"


def works(node, text="SELECT 1", seconds=60, strand="club"):
    last = [None]
    def attempt():
        last[0] = sql(node, text, strand)
        return not code(last[0])
    if not until(None, attempt, seconds):
        raise RuntimeError(f"{node.name} can't run {text[:40]}: {last[0]}")
    return last[0]


def notes(node, strand="club"):
    return [r[0] for r in works(node, "SELECT note FROM payments", strand=strand)["rows"]]


def voters(node, strand="club"):
    sql(node, "SELECT 1", strand)
    return set(status(node, strand).get("storage") or [])


def switch(node, exe=EXE):
    """Restarts a node or relay with another program."""
    node.stop()
    node.exe = exe
    return node.start()


def reboot(node):
    """A stopped node will start with none of its notes in memory."""
    node.prefix = ["env", "RUNTIME_DIRECTORY=" + tempfile.mkdtemp(dir=os.environ["RUNTIME_DIRECTORY"])]
    return node


def feed(node, after=0):
    """The positions that `log` gives, and its error or None."""
    done = subprocess.run([node.exe, "log", "club", "--after", str(after), "--data", node.data, "--json"], capture_output=True, text=True, timeout=60)
    lines = [json.loads(line) for line in done.stdout.splitlines()]
    lines = [c for line in lines for c in line.get("commits", [line])]
    return [c["position"] for c in lines if "changes" in c], next((c["error"] for c in lines if "error" in c), None)


def log_of(node):
    return open(f"{node.lab.dir}/{node.name}.log", errors="replace").read()


def brief(reply):
    return reply["rows"] if "rows" in reply else f"{code(reply)} ({reply['error'].get('message', '')[:300]})" if code(reply) else reply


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


def evict_cache(node):
    """Has the kernel drop the clean pages of a node's files, as it does when memory is wanted."""
    for folder, _, names in os.walk(node.data):
        for name in set(names) - {"lock"}:
            try:
                fd = os.open(os.path.join(folder, name), os.O_RDONLY)
            except OSError:
                continue
            os.posix_fadvise(fd, 0, 0, os.POSIX_FADV_DONTNEED)
            os.close(fd)
