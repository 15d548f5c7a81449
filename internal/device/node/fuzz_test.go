package node_test

import (
	"slices"
	"testing"
	"time"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/network/link"
	"github.com/strandline/strandline/internal/network/wire"
	"github.com/strandline/strandline/internal/strands/strand"
	"github.com/strandline/strandline/internal/trust/roster"
)

// FuzzMessagesFromUntrustedDevices hands any bytes to every node, from a stranger and from a member who may only read.
// Nothing may crash, change the data, unseat a voter or stop commits.
// Fuzz it with -fuzzminimizetime 0: coverage varies from run to run, so minimising never ends.
func FuzzMessagesFromUntrustedDevices(f *testing.F) {
	huge := uint64(1<<64 - 1)
	voters := []*wire.Council{{Epoch: 1, Devices: [][]byte{make([]byte, 32), {1}}, Signatures: []*wire.Signature{{}}}}
	transactions := []*wire.Transaction{{Sequence: 1, Program: []byte{1, 2}, Key: "k"}, {Sequence: 2, Op: roster.TakeSeat(5, nil)}, {Sequence: huge, Cancel: true}}
	for _, e := range []*wire.Envelope{
		{Body: &wire.Envelope_Probe{Probe: &wire.Probe{Epoch: huge}}},
		{Body: &wire.Envelope_Standing{Standing: &wire.Standing{Term: 9, Leading: true, Voting: true, RemovedAt: huge, Councils: voters}}},
		{Body: &wire.Envelope_Submit{Submit: &wire.Submit{JoinedAt: huge, Transactions: transactions}}},
		{Body: &wire.Envelope_Submit{Submit: &wire.Submit{JoinedAt: huge, Floor: 2, Ordered: true, Transactions: transactions}}},
		{Body: &wire.Envelope_Verdicts{Verdicts: &wire.Verdicts{Index: 1, Verdicts: []*wire.Verdict{{Refused: true}}}}},
		{Body: &wire.Envelope_Check{Check: &wire.Check{Transactions: []*wire.TransactionId{{Sequence: 1}}}}},
		{Body: &wire.Envelope_Follow{Follow: &wire.Follow{Applied: huge, Restart: true}}},
		{Body: &wire.Envelope_Feed{Feed: &wire.Feed{TooFarBehind: true, Entries: []*wire.Entry{{Index: 12, Data: []byte{9}}}}}},
		{Body: &wire.Envelope_Peer{Peer: &wire.Peer{Raft: []byte{8, 8, 32, 99}, Stamp: &wire.Stamp{TimeMs: 1 << 60}, Endorse: voters[0]}}},
		{Body: &wire.Envelope_Call{Call: &wire.Call{Request: &wire.Call_Pages{Pages: []byte("\x08\x01\"\x04\x08\x01\x10\x01")}}}},
		{Body: &wire.Envelope_Call{Call: &wire.Call{Request: &wire.Call_RemoteRead{RemoteRead: []byte{1, 2}}}}},
		{Body: &wire.Envelope_Call{Call: &wire.Call{Request: &wire.Call_Enlist{Enlist: &wire.Enlist{Link: "x"}}}}},
		{Body: &wire.Envelope_Call{Call: &wire.Call{Request: &wire.Call_Close{Close: wire.Marshal(&wire.Close{Recovery: voters[0]})}}}},
		{Body: &wire.Envelope_Call{Call: &wire.Call{Request: &wire.Call_Close{Close: wire.Marshal(&wire.Close{Choice: &wire.Choice{KeepOld: true}})}}}},
		{Body: &wire.Envelope_Reply{Reply: &wire.Reply{Id: 1}}},
		{Body: &wire.Envelope_Unknown{Unknown: &wire.Unknown{}}},
		{Body: &wire.Envelope_Ticket{Ticket: &wire.Ticket{Councils: voters}}},
		{Body: &wire.Envelope_StaleDisk{StaleDisk: &wire.StaleDisk{Run: 1}}},
		{Body: &wire.Envelope_Summons{Summons: &wire.Summons{}}},
	} {
		f.Add(wire.Marshal(e))
	}
	f.Fuzz(func(t *testing.T, message []byte) {
		run(t, 2, 1, func(c *cluster) {
			honest, reader, id := c.devices[:3], c.join("read"), c.devices[0].strand().ID()
			// A later field overrides an earlier one, so this addresses whatever parses.
			for _, m := range [][]byte{message, wire.Append(slices.Clip(message), &wire.Envelope{Strand: id[:]})} {
				for _, d := range honest {
					for _, from := range []ids.Device{{1}, reader.id} {
						d.node.Receive(from, link.Urgent, append([]byte(nil), m...))
					}
				}
			}
			time.Sleep(time.Second)
			for i, d := range honest {
				d.mustExec(increment)
				d.wantCount(strand.Fresh, int64(i+1))
				if status := d.strand().Status(); len(status.Storage) != 2 || !status.Ready {
					c.Fatalf("%s is left as %+v", d.name, status)
				}
			}
		})
	})
}
