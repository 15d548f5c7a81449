package catchup

import (
	"context"
	"time"

	"github.com/strandline/strandline/internal/basics/task"
	"github.com/strandline/strandline/internal/basics/timing"
)

// Bulk yields to live traffic on a full link. But on a fast one a single copy takes a whole core, mostly in sealing and
// sending, which a host at its peak doesn't have. So long transfers rest while the node's own work waits for a core.
// See journal/whole-network.md.
const (
	// calmLag is what a copy alone can make other work wait.
	calmLag = 2 * time.Millisecond
	// Before a request for maxGet pages, the donor rests restPerLag times the lag beyond that, up to longestRest.
	restPerLag, longestRest = 16, 100 * time.Millisecond
	// lagHalfLife is how fast a lag is forgotten. Even a node that is nearly full is often idle for a moment.
	lagHalfLife = 250 * time.Millisecond
)

// courtesy is held by one request at a time, so that all long transfers share one pace.
type courtesy struct {
	lag  time.Duration
	asOf time.Time
}

// restFor takes a new measure of the lag, and returns how long to rest before sending some pages.
func (c *courtesy) restFor(now time.Time, lag time.Duration, pages int) time.Duration {
	c.lag, c.asOf = lag+timing.Fade(c.lag-lag, min(now.Sub(c.asOf), longestRest), lagHalfLife), now
	return min(restPerLag*max(c.lag-calmLag, 0), longestRest) * time.Duration(pages) / maxGet
}

// giveWay returns when a long transfer may have some more pages, or ctx has ended.
func (d *Donor) giveWay(ctx context.Context, pages int) {
	select {
	case c := <-d.courtesy:
		began := time.Now()
		d.AwaitTurn()
		if rest := c.restFor(time.Now(), min(time.Since(began), longestRest), pages); rest > 0 {
			task.Sleep(ctx, rest)
		}
		d.courtesy <- c
	case <-ctx.Done():
	}
}
