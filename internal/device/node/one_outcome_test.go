package node_test

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/commit/outbox"
	"github.com/strandline/strandline/internal/network/wire"
	"github.com/strandline/strandline/internal/sql/programs"
	"github.com/strandline/strandline/internal/strands/strand"
	"github.com/strandline/strandline/internal/trust/roster"
)

func TestAQueuedWriteThatOutwaitsItsKeyIsNotRunAsNew(t *testing.T) {
	const life = 2 * time.Hour
	for name, way := range map[string]struct {
		key                  string
		withdrawn, lengthens bool
		// kept says that it returns in its key's second life.
		kept bool
		away time.Duration
		// The phone's clock is wrong by before as it queues, and by after as it returns.
		before, after time.Duration
		want          outbox.State
	}{
		"a repeat":                         {key: "used", away: 3 * life, want: outbox.Rejected},
		"a withdrawn write":                {key: "used", withdrawn: true, away: 3 * life, want: outbox.Rejected},
		"keys now last longer":             {key: "used", lengthens: true, away: 3 * life, want: outbox.Rejected},
		"its clock is fast":                {key: "used", away: 3 * life, before: 3 * life, after: 3 * life, want: outbox.Rejected},
		"its clock stood still":            {key: "used", away: 3 * life, after: -3 * life, want: outbox.Rejected},
		"a short wait by a slow clock":     {key: "new", away: life / 2, before: -3 * life, after: -3 * life, want: outbox.Committed},
		"its fast clock is put right":      {key: "used", away: 3 * life, before: 3 * life, want: outbox.Rejected},
		"its slow clock is put right":      {key: "new", before: -3 * life, want: outbox.Committed},
		"an automatic key":                 {key: wire.AutomaticKey + "k", away: 3 * life, want: outbox.Committed},
		"a direct write's automatic key":   {key: wire.DirectKey + "k", away: 3 * life, want: outbox.Rejected},
		"a kept key":                       {key: "used", kept: true, away: 2 * life, want: outbox.Committed},
		"a kept withdrawal":                {key: "used", kept: true, withdrawn: true, away: 2 * life, want: outbox.Rejected},
		"kept, and now for longer":         {key: "used", kept: true, lengthens: true, away: 2 * life, want: outbox.Committed},
		"kept, and its clock is fast":      {key: "used", kept: true, away: 2 * life, before: 2 * life, after: 2 * life, want: outbox.Committed},
		"kept, and its clock stood still":  {key: "used", kept: true, away: 2 * life, after: -2 * life, want: outbox.Committed},
		"kept, and its clock is put right": {key: "used", kept: true, away: 2 * life, before: 2 * life, want: outbox.Committed},
		"no key":                           {away: 3 * life, want: outbox.Committed},
	} {
		t.Run(name, func(t *testing.T) {
			run(t, 1, 1, func(c *cluster) {
				admin, phone := c.devices[0], c.devices[1]
				c.must(admin.op(roster.SetKeyLifetime(life)))
				if !way.kept {
					time.Sleep(time.Hour) // for the shortening to count
				}
				phone.clockError.Store(int64(way.before))
				first := strand.Request{Program: phone.program(increment), Key: "used"}
				if way.withdrawn {
					first.Program = nil
				}
				if _, err := phone.strand().Submit(c.Context(), first); errors.Is(err, failure.Rejected) != way.withdrawn {
					c.Fatal("the first attempt gave", err)
				}
				c.isolate(phone)
				id, err := phone.strand().Outbox().Add(c.Context(), phone.program(increment), way.key, time.Time{})
				c.must(err)
				lengthenIf := func(now bool) {
					if now && way.lengthens {
						c.must(admin.op(roster.SetKeyLifetime(3 * life)))
						c.must(admin.op(roster.SetKeyLifetime(roster.DefaultKeyLifetime)))
						admin.crash()
						admin.start()
					}
				}
				lengthenIf(way.kept)
				admin.clockError.Store(int64(way.away))
				phone.clockError.Store(int64(way.away + way.after))
				time.Sleep(time.Minute)
				admin.mustExec("CREATE TABLE later(a)")
				_, err = admin.strand().Submit(c.Context(), strand.Request{Program: admin.program("DROP TABLE later"), Key: "sweeps"})
				c.must(err)
				lengthenIf(!way.kept)
				c.net.SetFate(healthy)
				phone.wantOutcome(id, way.want)
				if way.key == "used" && !way.withdrawn {
					phone.wantCount(strand.Fresh, 1)
				}
			})
		})
	}
}

// doubt sends a request while some messages are lost, and returns the id of its unknown outcome.
func (c *cluster) doubt(d *device, r strand.Request, lose func(*wire.Envelope) bool) string {
	c.Helper()
	var err error
	c.overhear(lose, func() {
		ctx, cancel := context.WithTimeout(c.Context(), 4*time.Second)
		defer cancel()
		_, err = d.strand().Submit(ctx, r)
	})
	if !errors.Is(err, failure.UnknownOutcome) {
		c.Fatal("the request gave", err)
	}
	return failure.From(err).ID
}

func TestARejectedDoubtShowsTheCommitOfItsRepeat(t *testing.T) {
	for _, way := range []string{"direct", "queued", "after a restart"} {
		t.Run(way, func(t *testing.T) {
			run(t, 1, 1, func(c *cluster) {
				phone := c.devices[1]
				payment := strand.Request{Program: phone.program(increment), Key: "k"}
				id := c.doubt(phone, payment, func(e *wire.Envelope) bool { return e.GetSubmit() != nil })
				phone.wantOutcome(id, outbox.Rejected)
				if way == "after a restart" {
					phone.crash()
					phone.start()
				}
				if way == "queued" {
					repeat, err := phone.queueWithin("k", increment)
					c.must(err)
					phone.wantOutcome(repeat, outbox.Committed)
				} else {
					c.eventually("the repeat", func() bool { _, err := phone.strand().Submit(c.Context(), payment); return err == nil })
				}
				phone.crash()
				phone.start()
				phone.wantOutcome(id, outbox.Committed)

				resume, err := phone.strand().Outbox().Recheck(0)
				c.must(err)
				resume()
				phone.wantOutcome(id, outbox.Committed)
			})
		})
	}
}

func TestARejectedDoubtShowsAnotherDevicesRepeatButNoLaterUseOfItsKey(t *testing.T) {
	for _, later := range []bool{false, true} {
		t.Run(fmt.Sprint("later ", later), func(t *testing.T) {
			run(t, 1, 0, func(c *cluster) {
				laptop := c.join("write,devices")
				phone := laptop.addPhone()
				payment := strand.Request{Program: phone.program(increment), Key: "k"}
				id := c.doubt(phone, payment, func(e *wire.Envelope) bool { return e.GetSubmit() != nil })
				phone.wantOutcome(id, outbox.Rejected)
				repeater, want := laptop, outbox.Committed
				if later {
					repeater, want = phone, outbox.Rejected
					for _, d := range c.devices {
						d.clockError.Store(int64(2 * roster.DefaultKeyLifetime))
					}
					time.Sleep(time.Minute)
				}
				c.eventually("the repeat", func() bool { _, err := repeater.strand().Submit(c.Context(), payment); return err == nil })
				if w, err := phone.strand().Outbox().Await(c.Context(), id); w.State != want {
					c.Errorf("the doubt is %+v, %v", w, err)
				}
			})
		})
	}
}

func TestTheOutboxShowsThatOnlyAPartOfARequestCommitted(t *testing.T) {
	for _, way := range []struct {
		key      string
		isRepeat bool
	}{{"", false}, {"k", false}, {"k", true}} {
		t.Run(fmt.Sprint(way), func(t *testing.T) {
			run(t, 1, 1, func(c *cluster) {
				phone := c.devices[1]
				program, err := programs.Request([]programs.Action{
					{Statement: programs.Statement{SQL: increment + " RETURNING n"}}, {Statement: programs.Statement{SQL: "SELECT require(0, 'too poor')"}},
				})
				c.must(err)
				request := strand.Request{Program: program, Key: way.key}
				if way.isRepeat {
					_, err = phone.strand().Submit(c.Context(), request)
					c.must(err)
				}
				id := c.doubt(phone, request, func(e *wire.Envelope) bool { return e.GetVerdicts() != nil })
				phone.wantOutcome(id, outbox.Committed)
				if w, _ := phone.strand().Outbox().Get(id); !errors.Is(w.Reason, failure.Rejected) || !strings.Contains(w.Reason.Error(), "too poor") {
					c.Errorf("its reason is %v", w.Reason)
				}
			})
		})
	}
}
