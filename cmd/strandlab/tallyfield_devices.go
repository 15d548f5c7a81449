package main

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/strandline/strandline"
	"github.com/strandline/strandline/internal/basics/task"
	"github.com/strandline/strandline/internal/lab/crowd"
	"github.com/strandline/strandline/internal/lab/load"
)

// Habits are what people do besides paying. Each can be left out, to see what it costs.
const (
	sizesHabit       = "sizes"
	laptopsHabit     = "closing-laptops"
	liveQueriesHabit = "live-queries"
	chatHabit        = "chat"
	wakingHabit      = "waking-into-busy"
)

var habits = []string{sizesHabit, laptopsHabit, liveQueriesHabit, chatHabit, wakingHabit}

const (
	// alwaysOnPercent of devices never sleep. The others wake to pay, and linger.
	alwaysOnPercent = 15
	// One strand in laptopEvery has a voter on a laptop, which is open or shut for laptopSpell on average.
	laptopEvery, laptopSpell = 10, time.Minute
	// One online seat in watchEvery has a live query, and one payment in chatEvery comes with a message.
	watchEvery, chatEvery = 20, 20
	// A sleeping device pays into a busy strand at most this often a second, or it would never fall asleep.
	sleeperRate = 0.05
	// One sleeping device in herdEvery wakes and pays within herdTime.
	herdEvery, herdTime = 20, 2 * time.Second
)

var chatTable = strandline.SQL("CREATE TABLE chat(id INTEGER PRIMARY KEY, author INTEGER NOT NULL, text TEXT NOT NULL)")

func (t *tallyfield) has(habit string) bool { return !slices.Contains(t.without, habit) }

// scatter deals numbers from 0 to 99 evenly over the parts and the strands.
func scatter(n int) int { return n * 37 % 100 }

func (t *tallyfield) isOnline(s *crowd.Seat) bool {
	return !t.phones.owns(s) && (t.isBusy(s.Index) && s.Rank == 0 || scatter(s.Node.Number) < alwaysOnPercent)
}

// devices is one part's share of the people.
type devices struct {
	*tallyfield
	part    *crowd.Part
	streams int
	running sync.WaitGroup
}

func (t *tallyfield) playDevices(ctx context.Context, p *crowd.Part) (err error) {
	for _, s := range p.Seats {
		if t.isOnline(s) {
			release, _ := s.Node.Hold()
			defer release()
		}
	}
	var sleepers []*phone
	if slices.Contains(t.phases, stormPhase) {
		if sleepers, err = t.phones.queue(ctx, p); err != nil {
			return err
		}
	}
	// Without sizes nobody is behind, whatever an earlier run on a kept network has left.
	start, err := t.growth.follow(ctx, p, func(s *crowd.Seat) bool { return t.isOnline(s) || !t.has(sizesHabit) && !t.phones.owns(s) })
	if err != nil {
		return err
	}
	d := &devices{tallyfield: t, part: p}
	living, stop := context.WithCancel(ctx)
	d.keepHabits(living)
	var stormErr error
	err = t.offerLoad(ctx, p, start, people{
		traffic: func(multiple float64) crowd.Traffic {
			return crowd.Traffic{Pay: d.pay, Rate: func(s *crowd.Seat) float64 { return d.share * multiple * d.rateOf(s) }}
		},
		random: func() *rand.Rand { return p.Env.Random(d.nextStream()) },
		prepare: func(phase phase) {
			switch phase.Name {
			case herdPhase:
				d.stampede(ctx, phase.From)
			case relayDeathPhase:
				d.gather(ctx, phase)
			case stormPhase:
				d.running.Go(func() { stormErr = t.phones.comeBack(ctx, p, sleepers, phase.Window) })
			}
		},
	})
	stop()
	d.running.Wait()
	for _, s := range p.Seats {
		s.Unaudited = s.Unaudited || !t.isAudited(s)
	}
	return errors.Join(err, stormErr)
}

func (d *devices) nextStream() int {
	d.streams++
	return d.part.Stream(d.streams)
}

// rateOf shares a strand's payments equally among its members. In a busy one they mostly use the device that stays online.
func (d *devices) rateOf(s *crowd.Seat) float64 {
	if s.Index >= len(d.rates) || d.phones.owns(s) {
		return 0
	}
	members := d.part.Plan.Strands[s.Index].Members
	own := slices.DeleteFunc(slices.Clone(members[s.Member-1]), func(device int) bool { return device >= d.phones.first })
	rate := d.rates[s.Index] / float64(len(members))
	other := rate / float64(len(own))
	if d.isBusy(s.Index) {
		if other = min(other, sleeperRate); !d.has(wakingHabit) {
			other = 0
		}
	}
	if s.Rank > 0 {
		return other
	}
	return rate - other*float64(len(own)-1)
}

func (d *devices) pay(ctx context.Context, s *crowd.Seat, payment load.Payment, start time.Time, linger time.Duration) load.Record {
	r := d.part.PayImpatiently(ctx, s, payment, start, linger)
	if r.Outcome == load.Committed && payment.ID[0]%chatEvery == 0 && d.has(chatHabit) {
		release, _ := s.Node.Hold()
		defer release()
		ctx, cancel := context.WithTimeout(ctx, load.TryPatience)
		defer cancel()
		_, err := s.Strand().Exec(ctx, "INSERT INTO chat(author, text) VALUES (?, ?)", s.Member, strings.Repeat(payment.ID.String(), 6))
		d.part.Count("chat", err)
	}
	return r
}

// keepHabits opens and shuts the laptops, and follows the live queries, until ctx ends.
func (d *devices) keepHabits(ctx context.Context) {
	for _, s := range d.part.Seats {
		if d.part.Plan.Strands[s.Index].Laptop && s.Member == 1 && s.Rank == 0 {
			d.running.Go(func() { d.useLaptop(ctx, s) })
		}
		if d.isOnline(s) && scatter(s.Node.Number/100+s.Index)%watchEvery == 0 && d.has(liveQueriesHabit) {
			d.running.Go(func() {
				for _, err := range s.Strand().Watch(ctx, strandline.SQL("SELECT balance FROM account WHERE id = ?", s.Member)) {
					d.part.Count("live", err)
				}
			})
		}
	}
}

func (d *devices) useLaptop(ctx context.Context, s *crowd.Seat) {
	stayOpen := func(wait func()) {
		release, _ := s.Node.Hold()
		defer release()
		wait()
	}
	if !d.has(laptopsHabit) {
		stayOpen(func() { <-ctx.Done() })
	}
	random := d.part.Env.Random(-1<<24 - s.Index)
	spell := func() { task.Sleep(ctx, time.Duration(random.ExpFloat64()*float64(laptopSpell))) }
	if random.IntN(2) == 0 {
		spell()
	}
	for ; ctx.Err() == nil; spell() {
		stayOpen(spell)
	}
}

// stampede has a herd of sleeping devices wake and pay at once, as after a notification. Each uses its busiest strand.
func (d *devices) stampede(ctx context.Context, at time.Time) {
	random, seen := d.part.Env.Random(d.nextStream()), map[*crowd.Node]bool{}
	for _, s := range d.part.Seats {
		if !seen[s.Node] && !d.isOnline(s) && !d.phones.owns(s) && random.IntN(herdEvery) == 0 {
			start, payment := at.Add(time.Duration(random.Int64N(int64(herdTime)))), d.part.Draw(random, s)
			d.running.Go(func() {
				load.SleepUntil(ctx, start)
				d.pay(ctx, s, payment, start, d.linger)
			})
		}
		seen[s.Node] = true
	}
}

// gather brings every device online whose home is about to die, and keeps it so through the phase.
func (d *devices) gather(ctx context.Context, p phase) {
	random := d.part.Env.Random(d.nextStream())
	for _, n := range d.part.Nodes {
		if n.Number < d.phones.first && d.part.IsHome(victim(d.part.Layout, crowd.Relay).Index, n) {
			early := time.Duration((0.25 + 0.75*random.Float64()) * float64(p.From.Sub(p.gathering.From)))
			d.running.Go(func() {
				load.SleepUntil(ctx, p.From.Add(-early))
				release, _ := n.Hold()
				defer release()
				load.SleepUntil(ctx, p.To)
			})
		}
	}
}
