package sizes

import (
	"context"
	"errors"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/strandline/strandline"
	"github.com/strandline/strandline/internal/interfaces/api/client"
	"github.com/strandline/strandline/internal/lab/load"
)

const (
	watchers, mostWatchedRows = 300, 200_000
	watchedStrand             = "watched"
	watchedChangeEvery        = 200 * time.Millisecond
)

// watch has many clients of the leader's node watch a sum over another strand's table, which keeps changing.
// It ends once each has seen the last sum, and none may see one that the table never had.
func (r *run) watch(ctx context.Context) error {
	leader, err := r.bed.Leader(ctx)
	if err != nil {
		return err
	}
	if _, err := leader.Client().Create(ctx, watchedStrand, strandline.CreateOptions{}); err != nil {
		return err
	}
	db := leader.Client().DB(watchedStrand, client.Fresh)
	rows, changes := min(r.plain.payments, mostWatchedRows), int64(r.Watch/watchedChangeEvery)
	if _, err := db.Exec(ctx, fmt.Sprintf("CREATE TABLE t AS SELECT 1 AS n FROM generate_series(1, %d)", rows)); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, r.Watch+2*time.Minute)
	defer cancel()
	clients, ctx := errgroup.WithContext(ctx)
	for i := range int64(watchers) {
		clients.Go(func() error {
			last := int64(0)
			for result, err := range leader.Client().Strand(watchedStrand).Watch(ctx, "SELECT sum(n) - count(*) FROM t WHERE n > ?", -i) {
				seen, unread := load.Scalar(result.Rows)
				if err = errors.Join(err, unread); err != nil || seen == changes {
					return err
				}
				if seen < last || seen > changes {
					return fmt.Errorf("a live query gave %d after %d, of %d changes", seen, last, changes)
				}
				last = seen
			}
			return fmt.Errorf("a live query ended at change %d of %d", last, changes)
		})
	}
	clients.Go(func() error {
		for i := range changes {
			load.SleepUntil(ctx, time.Now().Add(watchedChangeEvery))
			if _, err := db.Exec(ctx, "UPDATE t SET n = n + 1 WHERE rowid = ?", 1+i%rows); err != nil {
				return err
			}
		}
		return nil
	})
	return clients.Wait()
}
