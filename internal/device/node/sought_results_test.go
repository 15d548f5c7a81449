package node_test

import (
	"testing"
	"time"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/network/link"
	"github.com/strandline/strandline/internal/network/wire"
)

func TestRowsSurviveALeaderThatHasNoLogOfThem(t *testing.T) {
	run(t, 1, 1, func(c *cluster) {
		founder, phone := c.devices[0], c.devices[1]
		id := founder.strand().ID()
		m := &wire.Submit{Incarnation: 7, Floor: 1, JoinedAt: 1 << 40, Transactions: []*wire.Transaction{
			{Sequence: 1, Program: phone.program(increment + " RETURNING n")}, {Sequence: 2, Program: phone.program(increment + " RETURNING -n")},
		}}
		ask := func(leader *device) (results [2]string) {
			submit := wire.Marshal(&wire.Envelope{Strand: id[:], Body: &wire.Envelope_Submit{Submit: m}})
			for _, e := range c.overhear(nil, func() { leader.node.Receive(phone.id, link.Urgent, submit); time.Sleep(time.Second) }) {
				for _, v := range e.GetVerdicts().GetVerdicts() {
					if v.GetIncarnation() == 7 && !v.GetResultsLost() {
						results[v.GetSequence()-1] = string(v.GetResults())
					}
				}
			}
			return results
		}
		first := ask(founder)
		c.awaitVoters(3, c.join("write,storage"), c.join("write,storage")) // they copy pages, and so have no log of it
		founder.stop()
		leader := c.leader()
		founder.start()
		leader.mustExec(increment)
		time.Sleep(time.Minute)
		if leader = c.leader(); leader == founder {
			c.Fatal("the founder leads again")
		}
		if again := ask(leader); first[0] == "" || first[0] == first[1] || again != first {
			c.Fatalf("the results were %q, and now are %q", first, again)
		}

		sought := &wire.ResultsAt{Positions: []uint64{1, 2, 3, 4, 5, 6, 7, 8, 9, 10}}
		answered := func(asker ids.Device) bool {
			call := &wire.Call{Request: &wire.Call_ResultsAt{ResultsAt: sought}}
			reply, err := founder.strand().Router().Serve(c.Context(), asker, call, nil)
			return err == nil && len(reply.GetBody()) > 0
		}
		if !answered(leader.id) || answered(phone.id) {
			c.Error("results must be given to voters, and to them alone")
		}
	})
}
