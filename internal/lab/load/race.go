package load

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/strandline/strandline/internal/lab/rig"
)

// racePatience is long, since the race is about who wins and not how fast.
const racePatience = time.Minute

// Credit is all that an account can still spend.
type Credit struct {
	Account int
	Left    int64
}

// RaceForLastCredit has every device try at once to spend all that one account has left. Exactly one may win.
// The payments go into the journal, for the audit.
func (e Economy) RaceForLastCredit(ctx context.Context, random *rand.Rand, shape Shape, devices []DB, j *Journal) (rig.Verdict, error) {
	credit, err := LastCredit(ctx, devices[0])
	if err != nil {
		return rig.Verdict{}, err
	}
	records := e.Race(ctx, random, shape, credit, devices)
	j.Add(records...)
	return JudgeRace(records), nil
}

// LastCredit waits for the ledger to come to rest, and picks an account to race for.
func LastCredit(ctx context.Context, db DB) (Credit, error) {
	if err := settle(ctx, db); err != nil {
		return Credit{}, err
	}
	rows, err := db.Query(ctx, Statement{SQL: "SELECT id, balance + credit FROM account WHERE id > 0 AND balance + credit > 100 ORDER BY id DESC LIMIT 1"})
	if err != nil {
		return Credit{}, fmt.Errorf("find an account with credit left: %w", err)
	}
	numbers, ok := integers(slices.Concat(rows...))
	if !ok || len(numbers) != 2 {
		return Credit{}, fmt.Errorf("find an account with credit left: got %v", rows)
	}
	return Credit{int(numbers[0]), numbers[1]}, nil
}

// Race has every device try at once to spend the whole credit.
func (e Economy) Race(ctx context.Context, random *rand.Rand, shape Shape, credit Credit, devices []DB) []Record {
	teller, payments := e.Teller(shape), e.Payments(random)
	teller.Patience = racePatience
	records := make([]Record, len(devices))
	var racers sync.WaitGroup
	start := time.Now()
	for i, db := range devices {
		p := payments.By(credit.Account)
		p.Amount = credit.Left - e.Fee
		racers.Go(func() { records[i] = teller.Pay(ctx, db, p, start) })
	}
	racers.Wait()
	return records
}

// JudgeRace checks that all the racers were answered, and that exactly one won.
func JudgeRace(records []Record) (v rig.Verdict) {
	winners := 0
	for _, r := range records {
		if r.Outcome == Committed {
			winners++
		} else if !r.Answered() {
			v.Violate("a device had no answer in the race for the last credit: %s", r.Code)
		}
	}
	if winners != 1 {
		v.Violate("%d devices won the race for the last credit", winners)
	}
	return v
}

var countEntries = Statement{SQL: "SELECT count(*) FROM ledger"}

// settle waits until the ledger stops growing, since payments that were given up on may still commit.
func settle(ctx context.Context, db DB) error {
	const quiet = time.Second
	var last any
	for deadline := time.Now().Add(racePatience); time.Now().Before(deadline); SleepUntil(ctx, time.Now().Add(quiet)) {
		rows, err := db.Query(ctx, countEntries)
		if err != nil {
			return fmt.Errorf("count the ledger: %w", err)
		}
		if rows[0][0] == last {
			return nil
		}
		last = rows[0][0]
	}
	return fmt.Errorf("the ledger still grows %v after the load ended", racePatience)
}
