#!/usr/bin/env python3
"""A read-only member learns the address of a --relayed-only fellow, by filing a rendezvous record that names a socket of its own as a relay.
The fellow calls there the next time that it misses the voters for a few seconds. --control: the member files nothing."""
import atexit, http.client, json, os, shutil, signal, socket, subprocess, sys, tempfile, time, urllib.error, urllib.request

EXE, CONTROL = os.path.join(os.environ["BIN"], "strandline"), "--control" in sys.argv
TMP, CHILDREN = tempfile.mkdtemp(prefix="strandline-"), []
HTTP = urllib.request.build_opener(urllib.request.ProxyHandler({}))

@atexit.register
def clean():
    for child in CHILDREN:
        child.kill(), child.wait()
    shutil.rmtree(TMP, ignore_errors=True)

def broken(*why):
    print("set-up failed:", *why[:2], flush=True), clean(), os._exit(2)
sys.excepthook = broken
signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))

def until(check, seconds=30):
    end = time.monotonic() + seconds
    while not (result := check()) and time.monotonic() < end:
        time.sleep(.1)
    return result

def free_port():
    while True:
        with socket.socket() as tcp, socket.socket(type=socket.SOCK_DGRAM) as udp:
            tcp.bind(("127.0.0.1", 0))
            try:
                udp.bind(tcp.getsockname())
                return tcp.getsockname()[1]
            except OSError:
                pass

class Process:
    def run(self, *args):
        with open(self.dir + ".out", "w") as out, open(self.dir + ".log", "a") as log:
            self.child = subprocess.Popen([EXE, *args, "--data", self.dir, "--json"], stdin=subprocess.DEVNULL, stdout=out, stderr=log)
        CHILDREN.append(self.child)
        until(lambda: open(self.dir + ".out").read().endswith("}\n")) or broken(self.dir, open(self.dir + ".log").read())
        return json.load(open(self.dir + ".out"))

    def stop(self, how=signal.SIGTERM):
        self.child.send_signal(how), self.child.wait(60)

class Relay(Process):
    def __init__(self, name, *flags):
        self.dir, self.port = f"{TMP}/{name}", free_port()
        self.start(*flags)

    def start(self, *flags):
        self.address = self.run("relay", "--listen", f"127.0.0.1:{self.port}", "--drain", "1s", *flags)["address"]

class Node(Process):
    def __init__(self, name, *flags):
        self.dir, self.port = f"{TMP}/{name}", free_port()
        self.start(*flags)

    def start(self, *flags):
        self.ready = self.run("node", "--listen", f"127.0.0.1:{self.port}", "--relayed-only", *flags)
        self.url, self.token = (open(f"{self.dir}/api.{f}").read().strip() for f in ("address", "token"))

    def ask(self, method, path, body=None, timeout=35):
        request = urllib.request.Request(self.url.rstrip("/") + "/v1" + path, body and json.dumps(body).encode(), method=method,
                                         headers={"Authorization": "Bearer " + self.token, "Content-Type": "application/json"})
        try:
            return json.loads(HTTP.open(request, timeout=timeout).read() or "{}")
        except urllib.error.HTTPError as e:
            return json.load(e)
        except (OSError, http.client.HTTPException) as e:
            return {"error": {"code": "no answer", "message": repr(e)}}

    def must(self, *args):
        reply = self.ask(*args)
        return broken(args, reply) if "error" in reply else reply

    def sql(self, strand, text, **more):
        return self.ask("POST", f"/strands/{strand}/sql", {"sql": text, **more})

    def create(self, strand, **more):
        self.must("POST", "/strands", {"name": strand, **more})
        self.must("POST", f"/strands/{strand}/sql", {"sql": "CREATE TABLE t(x)"})

    def admit(self, other, strand, can="write", **more):
        return other.must("POST", "/join", {"link": self.must("POST", f"/strands/{strand}/invitations", {"can": can})["link"], **more})

def outcome(reply):
    return reply.get("error", {}).get("code", "ok")

CLIENT = '''package main
import (
	"crypto/ed25519"; "crypto/x509"; "encoding/pem"; "os"; "time"
	"github.com/strandline/strandline/internal/ids"
	"github.com/strandline/strandline/internal/link"
	"github.com/strandline/strandline/internal/mesh"
	"github.com/strandline/strandline/internal/roster"
	"github.com/strandline/strandline/internal/wire"
)
type inbox chan []byte
func (inbox) Displaced() {}
func (in inbox) Receive(_ ids.Device, _ link.Lane, b []byte) {
	if e := new(wire.Envelope); wire.Unmarshal(b, e) == nil && e.GetReply().GetBody() != nil { in <- e.GetReply().GetBody() }
}
func main() { // key file, relay, strand, voter, the address to name
	text, _ := os.ReadFile(os.Args[1])
	block, _ := pem.Decode(text)
	key, _ := x509.ParsePKCS8PrivateKey(block.Bytes)
	strand, _ := ids.ParseStrand(os.Args[3])
	voter, _ := ids.ParseDevice(os.Args[4])
	in := make(inbox, 1)
	m, _ := mesh.New(key.(ed25519.PrivateKey), in, mesh.Options{Listen: "127.0.0.1:0"})
	m.SetCircle(strand, link.Circle{Relays: os.Args[2:3], Peers: []ids.Device{voter}})
	call := &wire.Call{Id: 1, Request: &wire.Call_Outline{Outline: &wire.Outline{}}}
	m.Send(voter, link.Message{Lane: link.Urgent, Data: wire.Marshal(&wire.Envelope{Strand: strand[:], Body: &wire.Envelope_Call{Call: call}})})
	r, err := roster.FromOutline(<-in)
	if err != nil { panic(err) }
	m.Publish(r.DiscoveryKeys[0], os.Args[2:3], wire.Marshal(&wire.Whereabouts{Relays: os.Args[5:6]}))
	time.Sleep(2 * time.Second)
}'''
source = os.path.realpath(os.environ["SRC"])
open(f"{TMP}/main.go", "w").write(CLIENT)
json.dump({"Replace": {f"{source}/cmd/filer/main.go": f"{TMP}/main.go"}}, open(f"{TMP}/overlay.json", "w"))
subprocess.run(["go", "build", "-buildvcs=false", "-overlay", f"{TMP}/overlay.json", "-o", f"{TMP}/client", "./cmd/filer"], cwd=source, check=True)

relay = Relay("relay")
admin, hidden, nosy = Node("admin", "--relay", relay.address), Node("hidden"), Node("nosy")  # all are --relayed-only
admin.create("club"), admin.admit(hidden, "club")
strand = admin.admit(nosy, "club", "read")["id"]
nosy.stop()
trap = socket.socket(type=socket.SOCK_DGRAM)
trap.bind(("127.0.0.1", 0)), trap.settimeout(3)
if not CONTROL:
    named = f"127.0.0.1:{trap.getsockname()[1]}/{nosy.ready['device']}/{'a' * 16}"
    subprocess.run([f"{TMP}/client", f"{nosy.dir}/device.key", relay.address, strand, admin.ready["device"], named], check=True, timeout=30)
admin.stop()  # the voter is away for a moment
hidden.sql("club", "SELECT 1"), hidden.sql("club", "SELECT 1")
try:
    seen = trap.recvfrom(2000)[1]
except TimeoutError:
    seen = None
print(f"expected: the member sees nothing of 127.0.0.1:{hidden.port}; got: {'a packet from %s:%d' % seen if seen else 'nothing'}")
sys.exit(seen == ("127.0.0.1", hidden.port))
