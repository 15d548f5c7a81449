package node_test

import (
	"bytes"
	"crypto/ed25519"
	"testing"
	"time"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/basics/level"
	"github.com/strandline/strandline/internal/network/link"
	"github.com/strandline/strandline/internal/network/wire"
	"github.com/strandline/strandline/internal/sql/programs"
	"github.com/strandline/strandline/internal/trust/roster"
)

// forger sends the leader what a stopped device's program never would, and collects the answers.
type forger struct {
	*cluster
	as       ids.Device
	joinedAt uint64
	heard    func() [][]byte
}

func (c *cluster) forgeFor(d *device) forger {
	f := forger{c, d.id, d.strand().Membership().GetJoinedAt(), c.record(d.id)}
	d.stop()
	return f
}

// send returns all that the device is sent within a second.
func (f forger) send(e *wire.Envelope) []byte {
	before, leader := len(f.heard()), f.leader()
	id := leader.strand().ID()
	e.Strand = id[:]
	leader.node.Receive(f.as, link.Urgent, wire.Marshal(e))
	time.Sleep(time.Second)
	return bytes.Join(f.heard()[before:], nil)
}

func (f forger) submit(tx *wire.Transaction) []byte {
	m := &wire.Submit{Incarnation: 7, JoinedAt: f.joinedAt, Transactions: []*wire.Transaction{tx}}
	m.Form = uint32(level.Latest.Form(m.Kind()))
	return f.send(&wire.Envelope{Body: &wire.Envelope_Submit{Submit: m}})
}

// unrun returns a transaction at some time that has yet to run its one statement.
func (c *cluster) unrun(now time.Time, sql string) *programs.Proxy {
	p := programs.NewProxy(programs.Env{Now: now})
	_, err := p.Add(programs.Statement{SQL: sql})
	c.must(err)
	return p
}

// A transaction that is only validated has the position of the last commit, which is anyone's.
func TestARepeatThatCommittedNothingGetsNoOtherCommitsResults(t *testing.T) {
	for _, key := range []string{"", "key", wire.AutomaticKey + "x"} {
		t.Run(key, func(t *testing.T) {
			run(t, 3, 1, func(c *cluster) {
				c.addSecrets()
				eve := c.forgeFor(c.join(onlyOwn))
				c.devices[3].mustExec("INSERT INTO secrets VALUES (strand_member(), 'planted') RETURNING body")
				tx := &wire.Transaction{Sequence: 1, Key: key, Program: c.unrun(time.Now(), "SELECT count(*) FROM own").Request(false)}
				for range 3 {
					if told := eve.submit(tx); len(told) == 0 || bytes.Contains(told, []byte("planted")) {
						c.Fatalf("it was told %q", told)
					}
				}
			})
		})
	}
}

func TestAConfinedMemberCannotSetTheClockOfAView(t *testing.T) {
	run(t, 3, 0, func(c *cluster) {
		c.devices[0].mustExec("CREATE TABLE bids(body, opens, ends)", "CREATE VIEW open AS SELECT body FROM bids WHERE unixepoch() BETWEEN opens AND ends",
			"INSERT INTO bids VALUES ('planted', unixepoch('now', '+1 hour'), 9e9), ('planted', 0, unixepoch('now', '-1 hour')), ('shown', 0, 9e9)")
		eve := c.forgeFor(c.join("select:open"))
		for i, off := range []time.Duration{0, 2 * time.Hour, -2 * time.Hour} {
			step := &wire.Step{Session: uint64(i + 1), Open: true, ReadOnly: true, Program: c.unrun(time.Now().Add(off), "SELECT body FROM open").Request(true)}
			call := &wire.Call{Id: uint64(i + 1), Form: uint32(level.Latest.Form(level.Programs)), Request: &wire.Call_Step{Step: step}}
			if told := eve.send(&wire.Envelope{Body: &wire.Envelope_Call{Call: call}}); !bytes.Contains(told, []byte("shown")) || bytes.Contains(told, []byte("planted")) {
				c.Errorf("with a clock that is off by %v, it was told %q", off, told)
			}
		}
	})
}

func TestAConfinedMemberIsNotToldTheStrandsSize(t *testing.T) {
	run(t, 3, 0, func(c *cluster) {
		c.addSecrets()
		eve := c.forgeFor(c.join(onlyOwn))
		if told := eve.submit(&wire.Transaction{Sequence: 1, Op: roster.DropCopy(), RoomPages: 1}); len(told) == 0 || bytes.Contains(told, []byte(" MB")) {
			c.Errorf("a change of membership was answered %q", told)
		}
		// A confined joiner needs no room.
		_, key, err := ed25519.GenerateKey(nil)
		c.must(err)
		redeem, id := roster.Redeem(c.devices[0].invite(onlyOwn), key, "newcomer"), ids.DeviceOf(key)
		told := forger{c, id, 0, c.record(id)}.submit(&wire.Transaction{Sequence: 1, Op: redeem, RoomPages: 1})
		if r, err := c.leader().strand().Roster(); err != nil || !r.Admits(id) {
			c.Errorf("a redemption was answered %q", told)
		}
	})
}
