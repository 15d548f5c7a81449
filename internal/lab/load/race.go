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

// RaceForLastCredit has every device try at once to spend all that one account has left. Exactly one may win.
// The payments go into the journal, for the audit.
func (e Economy) RaceForLastCredit(ctx context.Context, random *rand.Rand, shape Shape, devices []DB, j *Journal) (v rig.Verdict, err error) {
	teller, payments := e.Teller(shape), e.Payments(random)
	teller.Patience = racePatience
	if err := settle(ctx, devices[0]); err != nil {
		return v, err
	}
	rows, err := devices[0].Query(ctx, Statement{SQL: "SELECT id, balance + credit FROM account WHERE id > 0 AND balance + credit > 100 ORDER BY id DESC LIMIT 1"})
	if err != nil || len(rows) != 1 {
		return v, fmt.Errorf("find an account with credit left: %w", err)
	}
	account, ok := integers(rows[0])
	if !ok {
		return v, fmt.Errorf("an account is %v", rows[0])
	}

	records := make([]Record, len(devices))
	var racers sync.WaitGroup
	start := time.Now()
	for i, db := range devices {
		p := payments.By(int(account[0]))
		p.Amount = account[1] - e.Fee
		racers.Go(func() { records[i] = teller.Pay(ctx, db, p, start) })
	}
	racers.Wait()
	j.Add(records...)

	if i := slices.IndexFunc(records, func(r Record) bool { return !r.Answered() }); i >= 0 {
		v.Violate("a device had no answer in the race for the last credit: %s", records[i].Code)
	}
	if winners := len(slices.DeleteFunc(records, func(r Record) bool { return r.Outcome != Committed })); winners != 1 {
		v.Violate("%d devices won the race for the last credit", winners)
	}
	return v, nil
}

// settle waits until the ledger stops growing, since payments that were given up on may still commit.
func settle(ctx context.Context, db DB) error {
	const quiet = time.Second
	var last any
	for deadline := time.Now().Add(racePatience); time.Now().Before(deadline); SleepUntil(ctx, time.Now().Add(quiet)) {
		rows, err := db.Query(ctx, Statement{SQL: "SELECT count(*) FROM ledger"})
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
