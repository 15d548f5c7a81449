package light_test

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/basics/task"
	"github.com/strandline/strandline/internal/disk/kv"
)

var kills = flag.Int("kills", 25, "how many times each phone is killed")

// payment is what an application knows of one.
type payment struct {
	id string
	// ticket is its id in the outbox, if it was queued or is in doubt. Otherwise outcome is final.
	ticket  string
	outcome error
	queued  bool
}

// payUntilKilled alternates queued and direct payments, and returns those whose calls returned while the phone lived.
func payUntilKilled(ctx context.Context, p *phone, name string) (known []payment) {
	for n := 0; ; n++ {
		next := payment{id: fmt.Sprint(name, "/", n), queued: n%4 != 3}
		if next.queued {
			next.ticket, next.outcome = p.Queue(ctx, "", time.Time{}, pay(next.id, 1))
		} else {
			hurried, cancel := context.WithTimeout(ctx, time.Duration(n%20)*time.Millisecond)
			_, next.outcome = p.Commit(hurried, "", pay(next.id, 1))
			cancel()
		}
		if p.dead.Load() {
			return known
		}
		known = append(known, next.withTicket())
	}
}

// payUntilAcknowledged makes direct payments with no deadline, since on a slow machine no hurried one may meet its own.
func payUntilAcknowledged(ctx context.Context, p *phone, name string) (known []payment) {
	for n := 0; n == 0 || n < 20 && known[n-1].outcome != nil; n++ {
		next := payment{id: fmt.Sprint(name, "/", n)}
		_, next.outcome = p.Commit(ctx, "", pay(next.id, 1))
		known = append(known, next.withTicket())
	}
	return known
}

func (p payment) withTicket() payment {
	if errors.Is(p.outcome, failure.UnknownOutcome) {
		p.ticket = failure.From(p.outcome).ID
	}
	return p
}

func TestNoPaymentIsLostOrDoubledWhilePhonesAndVotersAreKilled(t *testing.T) {
	w := startWorld(t)
	phones := []*phone{w.addPhone(), w.addPhone(), w.addPhone(), w.addPhone()}
	known := make([][]payment, len(phones))
	var paying, failing sync.WaitGroup
	for i := range phones {
		paying.Go(func() {
			random := rand.New(rand.NewPCG(1, uint64(i)))
			for run := range *kills {
				p, left := phones[i], make(chan *kv.Memory)
				time.AfterFunc(time.Duration(random.IntN(400))*time.Millisecond, func() { left <- p.sleep() })
				known[i] = append(known[i], payUntilKilled(w.ctx, p, fmt.Sprint(i, "/", run))...)
				phones[i] = w.open(<-left)
			}
			known[i] = append(known[i], payUntilAcknowledged(w.ctx, phones[i], fmt.Sprint(i, "/last"))...)
			phones[i] = w.open(phones[i].sleep())
		})
	}
	ctx, stop := context.WithCancel(w.ctx)
	failing.Go(func() {
		for n := 0; task.Sleep(ctx, 700*time.Millisecond); n++ {
			v := w.voters[n%len(w.voters)]
			v.vanish()
			task.Sleep(ctx, 700*time.Millisecond)
			v.restart()
		}
	})
	paying.Wait()
	stop()
	failing.Wait()

	for _, p := range phones {
		w.eventually("an empty outbox", func() bool { return p.Outbox().Waiting() == 0 })
	}
	places := map[string]int{}
	for place, row := range w.rows("SELECT id FROM paid ORDER BY rowid") {
		id := row[0].(string)
		if places[id] != 0 {
			t.Errorf("%s committed twice", id)
		}
		places[id] = place + 1
	}
	for i, p := range phones {
		w.checkPayments(p, known[i], places)
	}
}

func (w *world) checkPayments(p *phone, payments []payment, places map[string]int) {
	last, counts := 0, map[string]int{}
	for _, paid := range payments {
		kind := "direct"
		if paid.ticket != "" {
			kind, paid.outcome = "in doubt", w.verdict(p, paid.ticket)
		}
		place := places[paid.id]
		if (paid.outcome == nil) != (place != 0) {
			w.Errorf("%s is payment number %d, but its outcome is %v", paid.id, place, paid.outcome)
		}
		if paid.queued {
			if place <= last {
				w.Errorf("%s is payment number %d, but was queued after number %d: %v", paid.id, place, last, paid.outcome)
			}
			kind, last = "queued", max(last, place)
		}
		counts[fmt.Sprint(kind, ", committed=", place != 0)]++
	}
	if w.Log(counts); counts["direct, committed=true"] == 0 || counts["queued, committed=true"] == 0 {
		w.Error("too few payments committed to show anything")
	}
}
