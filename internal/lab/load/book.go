package load

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/lab/rig"
)

// calmPatience is far longer than a recovery should take.
const calmPatience = 3 * time.Minute

// The lab's own reasons for a miss.
const (
	errTimeout failure.Code = "timeout"
	errUnsent  failure.Code = "unsent"
)

// Book is a strand whose payers are impatient, and all that was offered to it.
type Book struct {
	Economy Economy
	// Payers are shared among the members. Each must be a KeyedDB.
	Payers   []DB
	Replicas []DB
	Journal  Journal
	// Places, unless nil, bounds the payments in flight. Books may share it.
	Places chan struct{}

	teller Teller
}

// NewBook returns a book with no payers or replicas yet.
func NewBook(e Economy) *Book { return &Book{Economy: e, teller: e.Teller(OneShot)} }

// Pay makes a payment from its payer's device. One for which the lab has no room is a miss like any other.
func (b *Book) Pay(ctx context.Context, p Payment, start time.Time) (r Record) {
	defer func() { b.Journal.Add(r) }()
	if b.Places != nil {
		select {
		case b.Places <- struct{}{}:
			defer func() { <-b.Places }()
		default:
			return Record{Payment: p, Start: start.UnixNano(), End: time.Now().UnixNano(), Outcome: Refused, Code: errUnsent}
		}
	}
	device := b.Payers[b.PayerOf(p)].(KeyedDB)
	return b.teller.PayImpatiently(ctx, p.Client(device), p, start)
}

// PayerOf returns the index of the device that makes a payment.
func (b *Book) PayerOf(p Payment) int { return p.Payer % len(b.Payers) }

// AwaitCalm waits until every device has had a few payments in a row answered in good time.
func (b *Book) AwaitCalm(ctx context.Context, random *rand.Rand) error {
	const inARow = 3
	payments := b.Economy.Payments(random)
	for good, deadline := 0, time.Now().Add(calmPatience); good < inARow; good++ {
		if time.Now().After(deadline) || !SleepUntil(ctx, time.Now().Add(250*time.Millisecond)) {
			return errors.Join(ctx.Err(), fmt.Errorf("payments still fail %v after the load ended", calmPatience))
		}
		var round sync.WaitGroup
		var missed atomic.Bool
		for payer := range b.Payers {
			p := payments.By(payer + 1)
			round.Go(func() { missed.CompareAndSwap(false, !b.Pay(ctx, p, time.Now()).Good()) })
		}
		if round.Wait(); missed.Load() {
			good = -1
		}
	}
	return nil
}

// AwaitReplicas waits for what was committed to reach every replica, since feeds yield to payments.
func (b *Book) AwaitReplicas(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, calmPatience)
	defer cancel()
	for i, db := range b.Replicas {
		for {
			_, err := db.Query(ctx, Statement{SQL: "SELECT 1"})
			if err == nil {
				break
			}
			if !errors.Is(err, failure.CatchingUp) || ctx.Err() != nil {
				return fmt.Errorf("replica %d never caught up: %w", i+1, err)
			}
		}
	}
	return nil
}

// Audit checks every replica against all that the payers were told, and that slowness explains every miss.
func (b *Book) Audit(ctx context.Context) (v rig.Verdict, err error) {
	if err := b.AwaitReplicas(ctx); err != nil {
		v.Violate("%v", err)
		return v, ctx.Err()
	}
	records := b.Journal.Records()
	_, v, err = Audit{Economy: b.Economy, Records: records}.Replicas(ctx, b.Replicas)
	v.Add(CheckMisses(records))
	return v, err
}

// CheckMisses finds the payments that failed for a reason which no load or slowness gives.
func CheckMisses(records []Record) (v rig.Verdict) {
	for _, r := range records {
		switch r.Code {
		case "", errTimeout, errUnsent, failure.Overloaded, failure.NoQuorum, failure.UnknownOutcome:
		default:
			v.Violate("payment %v failed with %s", r.ID, r.Code)
		}
	}
	return v
}

// Books are strands that are loaded together.
type Books []*Book

// Offer spreads an open-loop load evenly over the books, and returns when every payment has ended.
func (books Books) Offer(ctx context.Context, random *rand.Rand, w Window, rate float64) {
	books.OfferSkewed(ctx, random, w, rate, 0)
}

// OfferSkewed is Offer by Zipf's law with the given exponent. The first book is the busiest.
func (books Books) OfferSkewed(ctx context.Context, random *rand.Rand, w Window, rate, skew float64) {
	popularity := skewedZipf(len(books), skew)
	OpenLoop(ctx, random, w, rate, func(start time.Time) func() {
		b := books[popularity.Draw(random)-1]
		p := b.Economy.Payments(random).Next()
		return func() { b.Pay(ctx, p, start) }
	})
}

// Records returns all that has been offered to any of the books.
func (books Books) Records() (all []Record) {
	for _, b := range books {
		all = append(all, b.Journal.Records()...)
	}
	return all
}

// Audit audits every book.
func (books Books) Audit(ctx context.Context) (v rig.Verdict, err error) {
	verdicts := make([]rig.Verdict, len(books))
	err = rig.Each(ctx, len(books), func(ctx context.Context, i int) (err error) {
		verdicts[i], err = books[i].Audit(ctx)
		return err
	})
	for _, verdict := range verdicts {
		v.Add(verdict)
	}
	return v, err
}
