package node_test

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/commit/outbox"
	"github.com/strandline/strandline/internal/lab/packetnet"
	"github.com/strandline/strandline/internal/network/link"
	"github.com/strandline/strandline/internal/network/wire"
	"github.com/strandline/strandline/internal/strands/strand"
	"github.com/strandline/strandline/internal/trust/roster"
)

var visitSeeds = flag.Uint64("visit-seeds", 3, "how many stories TestWokenPhonesAreToldTheTruthWhateverFails tells")

// tillRoll records what phones that wake and sleep are told of their payments, each of which adds its own row.
type tillRoll struct {
	*world
	// acknowledged counts the direct payments that have succeeded.
	acknowledged, numbered atomic.Int64
	// outage is since when two of the voters have been away, or nil.
	outage atomic.Pointer[time.Time]
	// sent has the programs that have left their devices, which takes a majority's word.
	sent sync.Map

	mu sync.Mutex
	// told says of each payment's number whether it has committed. One in doubt is missing.
	told map[int64]bool
}

// tillTap notes what a device sends.
type tillTap struct {
	link.Network
	roll *tillRoll
}

func (t tillTap) Send(to ids.Device, m link.Message) {
	for _, tx := range envelopeOf(m.Data).GetSubmit().GetTransactions() {
		t.roll.sent.Store(string(tx.GetProgram()), true)
	}
	t.Network.Send(to, m)
}

func (r *tillRoll) tell(number int64, committed bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.told[number] = committed
}

// payment is now and then too large for a letter, or has a result that is too large for a reply.
func (r *tillRoll) payment(phone *device, shape int) (number int64, program []byte) {
	number = r.numbered.Add(1)
	insert := fmt.Sprintf("INSERT INTO paid VALUES(%d)", number)
	switch shape {
	case 0:
		insert += " -- " + strings.Repeat("x", 2000)
	case 1:
		insert += " RETURNING randomblob(3000)"
	}
	return number, phone.program(insert, increment)
}

func (r *tillRoll) pay(ctx context.Context, phone *device, shape int) error {
	number, program := r.payment(phone, shape)
	began := time.Now()
	if outage := r.outage.Load(); outage != nil && began.Sub(*outage) >= 2*time.Second {
		defer time.AfterFunc(5*time.Second, func() {
			if r.outage.Load() == outage {
				r.Errorf("with no majority, payment %d has had no answer in 5 s", number)
			}
		}).Stop()
	}
	_, err := phone.strand().Submit(ctx, strand.Request{Program: program})
	_, sent := r.sent.Load(string(program))
	if took := time.Since(began); took > 30*time.Second || errors.Is(err, failure.NoQuorum) && !sent && took > 5*time.Second {
		r.Errorf("payment %d took %v: %v", number, took, err)
	}
	if !errors.Is(err, failure.UnknownOutcome) {
		r.tell(number, err == nil)
	}
	if err == nil {
		r.acknowledged.Add(1)
	}
	return err
}

func (r *tillRoll) read(phone *device) {
	least := r.acknowledged.Load()
	if n, err := phone.count(strand.Fresh); err == nil && n < least {
		r.Errorf("a fresh read on %s shows %d payments, after %d were acknowledged", phone.name, n, least)
	}
}

// shop wakes a phone for a few requests at a time, until the end. It returns the queued payments' numbers by their ids.
func (r *tillRoll) shop(phone *device, random *rand.Rand, end time.Time) (queued map[string]int64) {
	queued = map[string]int64{}
	upTo := func(limit time.Duration) time.Duration {
		return time.Duration(random.Int64N(int64(limit))) >> random.IntN(6)
	}
	for time.Now().Before(end) {
		phone.node.Resume()
		ctx, hangUp := context.WithCancel(r.Context())
		var requests sync.WaitGroup
		for range 1 + random.IntN(3) {
			switch shape := random.IntN(8); random.IntN(6) {
			case 0:
				requests.Go(func() { r.read(phone) })
			case 1, 2:
				number, program := r.payment(phone, shape)
				id, err := phone.strand().Outbox().Add(r.Context(), program, "", time.Time{})
				if queued[id] = number; err != nil {
					r.Error(err)
				} else if shape == 2 {
					time.Sleep(upTo(time.Second))
					_ = phone.strand().Outbox().Cancel(r.Context(), id) // it may have its verdict
				}
			default:
				requests.Go(func() { _ = r.pay(ctx, phone, shape) })
			}
			time.Sleep(upTo(6 * time.Second))
		}
		if random.IntN(5) == 0 {
			hangUp()
		}
		requests.Wait()
		if hangUp(); random.IntN(6) == 0 {
			r.powerOff(phone)
			phone.start()
		}
		phone.node.Suspend()
		time.Sleep(upTo(30 * time.Second))
	}
	return queued
}

// strike causes one fault, and mends it.
func (r *tillRoll) strike(voters, phones []*device, random *rand.Rand) {
	lasts := func() { time.Sleep(time.Duration(random.IntN(12_000)) * time.Millisecond >> random.IntN(4)) }
	victims := []*device{voters[random.IntN(3)], voters[random.IntN(3)]}[:1+random.IntN(2)]
	stayAway := func() {
		if victims[0] != victims[len(victims)-1] {
			r.outage.Store(new(time.Now()))
		}
		lasts()
		r.outage.Store(nil)
	}
	switch random.IntN(6) {
	case 0:
		for _, d := range victims {
			r.kill(d)
		}
		stayAway()
		for _, d := range victims {
			if d.node == nil {
				d.start()
			}
		}
	case 1:
		r.cyclePower(victims[0])
	case 2:
		for i, wait := range []func(){stayAway, lasts} {
			for _, d := range victims {
				r.block(r.hosts[d], r.hosts[d], i == 0)
			}
			wait()
		}
	case 3:
		relay := r.relays[random.IntN(3)]
		relay.kill()
		lasts()
		relay.start()
	default:
		wild := packetnet.Link{Delay: oneWay, Jitter: 6 * time.Second >> random.IntN(6), Loss: random.Float64() / 3, Duplicate: 0.2}
		for _, l := range []packetnet.Link{wild, {Delay: oneWay}} {
			for _, d := range [][]*device{phones, victims}[random.IntN(2)] {
				r.packets.SetLink(r.hosts[d].String(), l)
			}
			lasts()
		}
	}
	lasts()
}

func TestWokenPhonesAreToldTheTruthWhateverFails(t *testing.T) {
	for seed := range *visitSeeds {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			runWorld(t, 3, func(w *world) {
				r := &tillRoll{world: w, told: map[int64]bool{}}
				w.tap = func(n link.Network) link.Network { return tillTap{n, r} }
				voters, phone := w.foundWithPayee(3)
				phones := []*device{phone, w.admit(voters[0], w.newNode(), "write"), w.admitWithoutCopy(voters[0]), w.admitWithoutCopy(voters[0])}
				voters[0].mustExec("CREATE TABLE paid(number)")
				end := time.Now().Add(4 * time.Minute)
				queued := make([]map[string]int64, len(phones))
				var shopping sync.WaitGroup
				for i, phone := range phones {
					shopping.Go(func() { queued[i] = r.shop(phone, rand.New(rand.NewPCG(seed, uint64(1+i))), end) })
				}
				for random := rand.New(rand.NewPCG(seed, 0)); time.Now().Before(end); {
					r.strike(voters, phones, random)
				}
				shopping.Wait()
				for _, d := range w.devices {
					w.packets.SetLink(w.hosts[d].String(), packetnet.Link{Delay: oneWay})
				}
				time.Sleep(time.Minute)
				for i, phone := range phones {
					phone.node.Resume()
					w.must(r.pay(w.Context(), phone, 2))
					for id, number := range queued[i] {
						r.tell(number, phone.settled(id).State == outbox.Committed)
					}
				}
				r.audit(voters[0])
			})
		})
	}
}

func (r *tillRoll) audit(voter *device) {
	refused := 0
	for number := int64(1); number <= r.numbered.Load(); number++ {
		rows, _ := voter.value(fmt.Sprint("SELECT count(*) FROM paid WHERE number = ", number)).(int64)
		committed, known := r.told[number]
		if rows > 1 || known && committed != (rows == 1) {
			r.Errorf("payment %d has %d rows, and its phone was told that it committed: %v", number, rows, committed)
		}
		if known && !committed {
			refused++
		}
	}
	r.Logf("AUDIT of %d payments, %d were refused and %d left in doubt", r.numbered.Load(), refused, int(r.numbered.Load())-len(r.told))
}

func TestAForgettingsMarkTravelsInLetters(t *testing.T) {
	runVillage(t, func(v *village) {
		phone := v.admitWithoutCopy(v.voters[0])
		phone.mustExec(increment) // so that its next queued write goes ahead
		phone.node.Suspend()
		old := phone.queueUnder("rent", increment)
		v.must(v.voters[0].op(roster.ForgetKeys()))
		time.Sleep(time.Minute)
		phone.node.Resume()
		phone.wantOutcome(old, outbox.Spent)
		phone.wantOutcome(phone.queueUnder("eggs", increment), outbox.Committed)
		if relays := phone.node.Network().Relays(phone.strand().ID()); slices.ContainsFunc(relays, func(r link.RelayState) bool { return r.Reserved }) {
			v.Error("the phone has taken a reservation, as for a session")
		}
		v.voters[0].wantCount(strand.Fresh, 4)
	})
}

func TestARemovedLeaderCannotAcknowledgeAPaymentThatHasNotLeft(t *testing.T) {
	runAhead(t, 4, func(c *cluster, phone *device) {
		removed, admin := c.leader(), c.devices[0]
		if removed == admin {
			admin = c.join("admin")
		}
		var last atomic.Pointer[wire.Submit]
		c.net.SetFate(func(from, _ ids.Device, _ link.Lane, message []byte) (time.Duration, bool) {
			if s := envelopeOf(message).GetSubmit(); s != nil && from == phone.id {
				last.Store(s)
			}
			return oneWay, false
		})
		phone.node.Resume()
		phone.mustExec(increment) // from which the leader can tell the next one's id
		phone.node.Suspend()
		admin.remove(removed)
		removed.stop()
		time.Sleep(time.Minute)

		phone.node.Resume()
		id := phone.strand().ID()
		time.AfterFunc(oneWay, func() { // as it is probed
			forged := &wire.Verdict{Incarnation: last.Load().GetIncarnation(), Sequence: last.Load().GetTransactions()[0].GetSequence() + 1, Position: 1000}
			e := &wire.Envelope{Strand: id[:], History: phone.strand().Router().History(), Body: &wire.Envelope_Verdicts{Verdicts: &wire.Verdicts{Verdicts: []*wire.Verdict{forged}}}}
			phone.node.Receive(removed.id, link.Urgent, wire.Marshal(e))
		})
		if receipt := phone.mustExec(increment); receipt.Position == 1000 {
			c.Error("the phone has believed it")
		}
		admin.wantCount(strand.Fresh, 3)
	})
}

func TestAHaltedPhoneSendsNothingAhead(t *testing.T) {
	runAhead(t, 3, func(c *cluster, phone *device) {
		c.must(phone.strand().Router().Remember(func(m *wire.Membership) { m.Notices = append(m.Notices, &wire.Notice{Halted: true}) }))
		phone.node.Resume()
		phone.queue(increment)
		time.Sleep(time.Second)
		if !phone.strand().Membership().Halted() {
			c.Fatal("the phone is halted no more")
		}
		c.devices[0].wantCount(strand.Fresh, 1)
	})
}

// The leader has the write, and so knows its id, but the phone sleeps before any answer comes.
func TestARemovedLeaderCannotForgeTheVerdictOfAWriteThatWasInDoubt(t *testing.T) {
	type write func(phone *device) (committed func() (position uint64))
	queued := func(phone *device) func() uint64 {
		id := phone.queue(increment)
		return func() uint64 { return phone.settled(id).Position }
	}
	awaited := func(phone *device) func() uint64 {
		position := make(chan uint64, 1)
		go func() {
			receipt, _ := phone.exec(increment)
			position <- receipt.Position
		}()
		return func() uint64 { return <-position }
	}
	abandoned := func(phone *device) func() uint64 {
		ctx, cancel := context.WithTimeout(phone.Context(), 10*oneWay)
		defer cancel()
		_, err := phone.strand().Submit(ctx, strand.Request{Program: phone.program(increment)})
		return func() uint64 { return phone.settled(failure.From(err).ID).Position }
	}
	for name, begin := range map[string]write{"queued": queued, "awaited": awaited, "abandoned": abandoned} {
		t.Run(name, func(t *testing.T) {
			runAhead(t, 4, func(c *cluster, phone *device) {
				removed, admin := c.leader(), c.devices[0]
				if removed == admin {
					admin = c.join("admin")
				}
				var sent atomic.Pointer[wire.Submit]
				c.net.SetFate(func(from, to ids.Device, _ link.Lane, message []byte) (time.Duration, bool) {
					e := envelopeOf(message)
					if from == phone.id && e.GetSubmit() != nil {
						sent.CompareAndSwap(nil, e.GetSubmit())
					}
					return oneWay, to == phone.id && e.GetStanding() == nil
				})
				phone.node.Resume()
				outcome := begin(phone)
				time.Sleep(10 * oneWay)
				phone.node.Suspend()
				admin.remove(removed)
				removed.stop()
				admin.wantCount(strand.Fresh, 2)

				c.net.SetFate(healthy)
				phone.node.Resume()
				id, s := phone.strand().ID(), sent.Load()
				forged := &wire.Verdict{
					Incarnation: s.GetIncarnation(), Sequence: s.GetTransactions()[0].GetSequence(), Failure: wire.FailureOf(failure.New(failure.Rejected, "forged")),
				}
				e := &wire.Envelope{Strand: id[:], History: phone.strand().Router().History(), Body: &wire.Envelope_Verdicts{Verdicts: &wire.Verdicts{Verdicts: []*wire.Verdict{forged}}}}
				phone.node.Receive(removed.id, link.Urgent, wire.Marshal(e))
				if outcome() == 0 {
					c.Error("the phone doesn't know that its write has committed")
				}
				admin.wantCount(strand.Fresh, 2)
			})
		})
	}
}
