package sizes

import (
	"cmp"
	"context"
	"time"

	"github.com/strandline/strandline/internal/lab/load"
	"github.com/strandline/strandline/internal/lab/rig"
)

// undo starts a history, makes a mistake in five rows that payments keep changing, and buries it. Its task takes that back.
func (r *run) undo(ctx context.Context) (task, error) {
	const atOnce, allCredit = 256, "SELECT sum(credit) FROM account"
	admin := r.bed.StrandOn(r.bed.Admin())
	if _, err := admin.KeepHistory(ctx, 24*time.Hour); err != nil {
		return task{}, err
	}
	before, err := r.db().Exec(ctx, allCredit)
	credit, wrong := load.Scalar(before.Rows())
	if err := cmp.Or(err, wrong); err != nil {
		return task{}, err
	}
	mistake, err := r.db().Exec(ctx, "UPDATE account SET credit = credit + 1 WHERE id BETWEEN 1 AND 5")
	if err != nil {
		return task{}, err
	}
	teller, source, payments := economy.Teller(load.OneShot), economy.Payments(r.env.Random(4)), make([]load.Payment, r.Since)
	for i := range payments {
		payments[i] = source.Next()
	}
	err = rig.EachAtOnce(ctx, r.Since, atOnce, func(ctx context.Context, i int) error {
		r.payers.Journal.Add(teller.Pay(ctx, r.payers.Devices[0], payments[i], time.Now()))
		return nil
	})
	return task{func(ctx context.Context) error {
		position, err := admin.Undo(ctx, mistake.Position)
		if err == nil {
			r.log.Printf("the mistake was %d commits old", position-mistake.Position)
		}
		return err
	}, r.expect(credit, allCredit)}, err
}
