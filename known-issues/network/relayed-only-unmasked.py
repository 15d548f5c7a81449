#!/usr/bin/env python3
"""A read-only member learns the address of a --relayed-only fellow, by filing a rendezvous record that names a socket of its own as a relay.
The fellow calls there the next time that it misses the voters for a few seconds. --control: the member files nothing."""
from lib import *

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
