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
		away                 time.Duration
		// The phone's clock is wrong by before as it queues, and by after as it returns.
		before, after time.Duration
		// It ends as kept if the strand keeps its keys, and as forgotten if an admin forgets them meanwhile.
		kept, forgotten outbox.State
	}{
		"a repeat":                       {key: "used", away: 3 * life, kept: outbox.Spent, forgotten: outbox.Spent},
		"a withdrawn write":              {key: "used", withdrawn: true, away: 3 * life, kept: outbox.Spent, forgotten: outbox.Spent},
		"keys now last longer":           {key: "used", lengthens: true, away: 3 * life, kept: outbox.Spent, forgotten: outbox.Spent},
		"its clock is fast":              {key: "used", away: 3 * life, before: 3 * life, after: 3 * life, kept: outbox.Spent, forgotten: outbox.Spent},
		"its clock stood still":          {key: "used", away: 3 * life, after: -3 * life, kept: outbox.Spent, forgotten: outbox.Spent},
		"its fast clock is put right":    {key: "used", away: 3 * life, before: 3 * life, kept: outbox.Spent, forgotten: outbox.Spent},
		"a short wait by a slow clock":   {key: "new", away: life / 2, before: -3 * life, after: -3 * life, kept: outbox.Committed, forgotten: outbox.Spent},
		"its slow clock is put right":    {key: "new", before: -3 * life, kept: outbox.Committed, forgotten: outbox.Spent},
		"a long wait with a new key":     {key: "new", away: 3 * life, kept: outbox.Committed, forgotten: outbox.Spent},
		"an automatic key":               {key: wire.AutomaticKey + "k", away: 3 * life, kept: outbox.Committed, forgotten: outbox.Committed},
		"a direct write's automatic key": {key: wire.DirectKey + "k", away: 3 * life, kept: outbox.Committed, forgotten: outbox.Spent},
		"a live key":                     {key: "used", away: life / 2, kept: outbox.Committed, forgotten: outbox.Committed},
		"a live withdrawal":              {key: "used", withdrawn: true, away: life / 2, kept: outbox.Rejected, forgotten: outbox.Spent},
		"live, and its clock is fast":    {key: "used", away: life / 2, before: 2 * life, after: 2 * life, kept: outbox.Committed, forgotten: outbox.Committed},
		"live, and keys now last longer": {key: "used", lengthens: true, away: life / 2, kept: outbox.Committed, forgotten: outbox.Committed},
		"live, and its clock stands":     {key: "used", away: life / 2, after: -life / 2, kept: outbox.Committed, forgotten: outbox.Committed},
		"live, and its clock goes back":  {key: "used", away: life / 2, before: 2 * life, kept: outbox.Committed, forgotten: outbox.Committed},
		"no key":                         {away: 3 * life, kept: outbox.Committed, forgotten: outbox.Committed},
	} {
		for forgets, want := range map[bool]outbox.State{false: way.kept, true: way.forgotten} {
			t.Run(fmt.Sprint(name, ", forgets ", forgets), func(t *testing.T) {
				run(t, 1, 1, func(c *cluster) {
					admin, phone := c.devices[0], c.devices[1]
					c.must(admin.op(roster.SetKeyLifetime(life)))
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
					admin.clockError.Store(int64(way.away))
					phone.clockError.Store(int64(way.away + way.after))
					time.Sleep(time.Minute)
					admin.mustExec("CREATE TABLE later(a)")
					if forgets {
						c.must(admin.op(roster.ForgetKeys()))
					}
					_, err = admin.strand().Submit(c.Context(), strand.Request{Program: admin.program("DROP TABLE later"), Key: "sweeps"})
					c.must(err)
					if way.lengthens {
						c.must(admin.op(roster.SetKeyLifetime(roster.DefaultKeyLifetime)))
						admin.crash()
						admin.start()
					}
					c.net.SetFate(healthy)
					phone.wantOutcome(id, want)
					paid := int64(0)
					if !way.withdrawn {
						paid++
					}
					if way.key != "used" && want == outbox.Committed {
						paid++
					}
					phone.wantCount(strand.Fresh, paid)
				})
			})
		}
	}
}

func TestAStandingOrderRefusesOnlyADeviceThatWasAwayForALife(t *testing.T) {
	const life = 2 * time.Hour
	for away, want := range map[time.Duration][2]outbox.State{life / 2: {outbox.Spent, outbox.Committed}, 2 * life: {outbox.Spent, outbox.Spent}} {
		t.Run(away.String(), func(t *testing.T) {
			run(t, 1, 1, func(c *cluster) {
				admin, phone := c.devices[0], c.devices[1]
				c.must(admin.op(roster.SetKeyLifetime(life)))
				c.must(admin.op(roster.KeepForgettingKeys(true)))
				pay := func(d *device, key string) {
					_, err := d.strand().Submit(c.Context(), strand.Request{Program: d.program(increment), Key: key})
					c.must(err)
				}
				paid := int64(1)
				trade := func(d time.Duration) {
					for range d / (life / 8) {
						time.Sleep(life / 8)
						paid++
						pay(admin, fmt.Sprint(paid))
					}
				}
				pay(phone, "rent")
				trade(life * 3 / 4)
				phone.wantCount(strand.Fresh, paid)
				c.isolate(phone)
				var queued [2]string
				for i, key := range []string{"rent", "new"} {
					var err error
					queued[i], err = phone.strand().Outbox().Add(c.Context(), phone.program(increment), key, time.Time{})
					c.must(err)
				}
				trade(away)
				c.net.SetFate(healthy)
				for i, id := range queued {
					if phone.wantOutcome(id, want[i]); want[i] == outbox.Committed {
						paid++
					}
				}
				pay(phone, "rent") // which is made after the key has become free
				phone.wantCount(strand.Fresh, paid+1)
			})
		})
	}
}

func TestForgettingGivesBackTheRoomOfAnIdleStrandsKeys(t *testing.T) {
	run(t, 1, 0, func(c *cluster) {
		const pagesOfKeys = "SELECT count(*) FROM strand_private_key_pages"
		admin := c.devices[0]
		c.must(admin.op(roster.SetKeyLifetime(time.Hour)))
		for n := range 100 {
			r := strand.Request{Program: admin.program(fmt.Sprintf("%s RETURNING %d, randomblob(100000)", increment, n)), Key: fmt.Sprint(n)}
			_, err := admin.strand().Submit(c.Context(), r)
			c.must(err)
		}
		time.Sleep(2 * time.Hour)
		before := admin.value(pagesOfKeys)
		c.must(admin.op(roster.ForgetKeys()))
		admin.crash() // the next leader goes on with it
		admin.start()
		admin.mustExec(increment)
		time.Sleep(time.Minute)
		if after := admin.value(pagesOfKeys); before != int64(101) || after != int64(1) || admin.keysInFirstPage() != 0 {
			c.Errorf("the keys had %v rows, and have %v", before, after)
		}
	})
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

func TestARejectedDoubtShowsItsRepeatFromAnyDeviceHoweverLate(t *testing.T) {
	for _, later := range []bool{false, true} {
		t.Run(fmt.Sprint("later ", later), func(t *testing.T) {
			run(t, 1, 0, func(c *cluster) {
				laptop := c.join("write,devices")
				phone := laptop.addPhone()
				payment := strand.Request{Program: phone.program(increment), Key: "k"}
				id := c.doubt(phone, payment, func(e *wire.Envelope) bool { return e.GetSubmit() != nil })
				phone.wantOutcome(id, outbox.Rejected)
				repeater := laptop
				if later {
					repeater = phone
					for _, d := range c.devices {
						d.clockError.Store(int64(2 * roster.DefaultKeyLifetime))
					}
					time.Sleep(time.Minute)
				}
				c.eventually("the repeat", func() bool { _, err := repeater.strand().Submit(c.Context(), payment); return err == nil })
				if w, err := phone.strand().Outbox().Await(c.Context(), id); w.State != outbox.Committed {
					c.Errorf("the doubt is %+v, %v", w, err)
				}
				phone.wantCount(strand.Fresh, 1)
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
