package node_test

import (
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/basics/level"
	"github.com/strandline/strandline/internal/commit/outbox"
	"github.com/strandline/strandline/internal/device/node"
	"github.com/strandline/strandline/internal/network/link"
	"github.com/strandline/strandline/internal/network/wire"
	"github.com/strandline/strandline/internal/strands/strand"
	"github.com/strandline/strandline/internal/trust/roster"
)

func (d *device) execUnder(key, sql string) (strand.Receipt, error) {
	return d.strand().Submit(d.Context(), strand.Request{Program: d.program(sql), Key: key})
}

func (d *device) queueUnder(key, sql string) string {
	d.Helper()
	id, err := d.strand().Outbox().Add(d.Context(), d.program(sql), key, time.Time{})
	d.must(err)
	return id
}

// doubtUnder makes a write whose messages are all lost, and returns its id.
func (d *device) doubtUnder(key, sql string) (id string) {
	d.Helper()
	d.mustExec("UPDATE t SET pad = NULL")
	d.overhear(func(e *wire.Envelope) bool { return e.GetSubmit() != nil }, func() {
		_, err := d.execUnder(key, sql)
		if id = failure.From(err).ID; !errors.Is(err, failure.UnknownOutcome) {
			d.Fatal("a lost write gave", err)
		}
	})
	return id
}

func TestARepeatInDoubtGetsItsKeysOutcome(t *testing.T) {
	run(t, 3, 1, func(c *cluster) {
		phone := c.devices[3]
		first, err := phone.execUnder("made", increment)
		c.must(err)
		if w := phone.settled(phone.doubtUnder("made", increment)); w.State != outbox.Committed || w.Position != first.Position {
			c.Fatalf("it committed at %d, and its repeat is %+v", first.Position, w)
		}
		if w := phone.settled(phone.doubtUnder("unmade", increment)); w.State != outbox.Rejected {
			c.Fatalf("got %+v", w)
		}
		if w := phone.settled(phone.queueUnder("unmade", increment)); w.State != outbox.Committed {
			c.Fatalf("a doubt has used up its key: %+v", w)
		}
		phone.wantCount(strand.Fresh, 2)
	})
}

func TestADoubtDoesNotWaitBehindAQueuedWrite(t *testing.T) {
	run(t, 0, 0, func(c *cluster) {
		c.hostedOnly(2 << 20)
		phone := c.join("write")
		phone.queue(grow(4 << 20))
		id := phone.doubtUnder("", increment)
		c.eventually("the doubt's verdict", func() bool {
			w, err := phone.strand().Outbox().Get(id)
			return err == nil && w.State != outbox.Queued
		})
		if n := phone.strand().Outbox().Waiting(); n != 1 {
			c.Fatalf("%d writes wait for room", n)
		}
	})
}

func TestARemovedDeviceGetsEveryVerdictInSmallMessages(t *testing.T) {
	run(t, 3, 1, func(c *cluster) {
		phone := c.devices[3]
		c.isolate(phone)
		queued := []string{phone.queue("UPDATE t SET pad = '" + strings.Repeat("x", 300<<10) + "'")}
		for i := range 600 {
			queued = append(queued, phone.queueUnder(fmt.Sprintf("%0256d", i), increment))
		}
		c.devices[0].remove(phone)
		c.net.SetFate(func(from, _ ids.Device, _ link.Lane, message []byte) (time.Duration, bool) {
			return oneWay, from == phone.id && len(message) > 64<<10 // as the network does to a stranger's
		})
		c.eventually("every verdict", func() bool { return phone.strand().Outbox().Waiting() == 0 })
		for _, id := range queued {
			if w := phone.settled(id); !errors.Is(w.Reason, failure.Removed) {
				c.Fatalf("%s is %s: %v", id, w.State, w.Reason)
			}
		}
	})
}

func TestQueuedWritesDoNotPassToTheDevicesNextMember(t *testing.T) {
	run(t, 3, 1, func(c *cluster) {
		admin, phone := c.devices[0], c.devices[3]
		first, err := phone.execUnder("made", increment)
		c.must(err)
		c.isolate(phone)
		made, unmade := phone.queueUnder("made", increment), phone.queueUnder("unmade", increment)
		admin.remove(phone)
		c.overhear(func(e *wire.Envelope) bool { return e.GetSubmit().GetOrdered() }, func() {
			c.eventually("the news", phone.strand().Removed)
			_, err := phone.node.Join(c.Context(), admin.invite("write"), "next")
			c.must(err)
		})
		if w := phone.settled(made); w.Position != first.Position {
			c.Fatalf("it committed at %d, and is shown as %s: %v", first.Position, w.State, w.Reason)
		}
		if w := phone.settled(unmade); !errors.Is(w.Reason, failure.Removed) || phone.strand().Removed() {
			c.Fatalf("it is %s (%v), and the new member is removed: %v", w.State, w.Reason, phone.strand().Removed())
		}
		phone.wantCount(strand.Fresh, 1)
		if w := phone.settled(phone.queueUnder("unmade", increment)); w.State != outbox.Committed {
			c.Fatalf("the new member's own write is %s: %v", w.State, w.Reason)
		}
	})
}

// send hands a message to every voter, as from a device.
func (c *cluster) send(from *device, voters int, m *wire.Submit) {
	id := c.devices[0].strand().ID()
	for _, d := range c.devices[:voters] {
		d.node.Receive(from.id, link.Urgent, wire.Marshal(&wire.Envelope{Strand: id[:], Body: &wire.Envelope_Submit{Submit: m}}))
	}
}

// resultsSurviveTheLog reports whether a write that is sent again gets its results from a leader that has no log of it.
func (c *cluster) resultsSurviveTheLog(sql, key string) bool {
	voter, phone := c.devices[0], c.devices[1]
	m := &wire.Submit{Incarnation: 7, Floor: 1, JoinedAt: 1 << 40, Transactions: []*wire.Transaction{{Sequence: 1, Program: phone.program(sql), Key: key}}}
	ask := func() (verdict *wire.Verdict) {
		for _, e := range c.overhear(nil, func() { c.send(phone, 1, m); time.Sleep(time.Second) }) {
			for _, v := range e.GetVerdicts().GetVerdicts() {
				verdict = v
			}
		}
		return verdict
	}
	first := ask()
	for range 4200 { // more than a new leader looks back
		voter.mustExec("UPDATE t SET pad = random()")
	}
	voter.stop()
	voter.start()
	phone.wantCount(strand.Fresh, 1)
	again := ask()
	if len(first.GetResults()) == 0 || again.GetPosition() != first.GetPosition() {
		c.Fatalf("its verdict was %v, and now is %v", first, again)
	}
	return string(again.GetResults()) == string(first.GetResults())
}

func TestCountsSurviveALeaderThatHasNoLogOfThem(t *testing.T) {
	run(t, 1, 1, func(c *cluster) {
		if !c.resultsSurviveTheLog(increment, "") {
			c.Fatal("they were lost")
		}
	})
}

func TestAKeysRowsSurviveALeaderThatHasNoLogOfThem(t *testing.T) {
	run(t, 1, 1, func(c *cluster) {
		if !c.resultsSurviveTheLog(increment+" RETURNING n", "k") {
			c.Fatal("they were lost")
		}
	})
}

func TestRowsSurviveInALogThatIsFarBack(t *testing.T) {
	run(t, 1, 1, func(c *cluster) {
		if !c.resultsSurviveTheLog(increment+" RETURNING n", "") {
			c.Fatal("they were lost")
		}
	})
}

// restarts counts what a node's log says of its sequencer.
type restarts struct{ atomic.Int32 }

func (r *restarts) Write(line []byte) (int, error) {
	if strings.Contains(string(line), "the sequencer is starting over") {
		r.Add(1)
	}
	return len(line), nil
}

func (d *device) countRestarts() *restarts {
	r := new(restarts)
	d.adapt = func(c *node.Config) { c.Logger = slog.New(slog.NewTextHandler(r, nil)) }
	d.stop()
	d.start()
	d.mustExec("UPDATE t SET pad = NULL")
	return r
}

func TestNoTransactionEndsALeadersTenure(t *testing.T) {
	run(t, 1, 2, func(c *cluster) {
		voter, senders := c.devices[0], []*device{c.devices[1], c.devices[2], c.join("read")}
		restarts, random := voter.countRestarts(), rand.New(rand.NewPCG(22, 6))
		pick := func(n int) int { return random.IntN(n) }
		number := func() uint64 { return []uint64{0, 1, 2, 3, 4, 9, 60, 1<<32 - 1, 1 << 62, 1<<64 - 1}[pick(10)] }
		programs := [][]byte{nil, {1}, {1, 9}, voter.program(increment), voter.program("SELECT require(0, 'no')"), voter.program("SELECT 1")}
		programs = append(programs, c.requestOf(increment, "nonsense"), c.requestOf("BEGIN", increment))
		for i := range 4000 {
			if i == 2000 {
				voter.remove(senders[1])
			}
			m := &wire.Submit{Incarnation: uint64(pick(40)), Floor: number(), Ordered: pick(2) == 0, JoinedAt: number(), Chain: pick(9) == 0}
			for range 1 + pick(3) {
				tx := &wire.Transaction{
					Sequence: max(m.GetFloor()+uint64(pick(3)), 1) - uint64(pick(2)), Program: programs[pick(len(programs))], Cancel: pick(3) == 0,
					Key: []string{"", "a", "a\n2", "b", fmt.Sprint(i)}[pick(5)], Cause: wire.Cause(pick(5)), Digest: number(), ExpiresMs: int64(pick(2)),
					Op: [][]byte{nil, nil, nil, nil, {1}, roster.NameDevice("", "n")}[pick(6)],
				}
				if pick(4) == 0 {
					tx.Question = &wire.Question{Failure: number()}
				}
				if pick(9) == 0 {
					tx.After = &wire.TransactionId{Incarnation: uint64(pick(40)), Sequence: number()}
				}
				m.Transactions = append(m.Transactions, tx)
			}
			m.Form = uint32(level.Latest.Form(m.Kind()))
			c.send(senders[pick(len(senders))], 1, m)
			time.Sleep(time.Millisecond)
		}
		voter.mustExec(increment)
		if n := restarts.Load(); n != 0 {
			c.Fatalf("the sequencer started over %d times", n)
		}
	})
}
