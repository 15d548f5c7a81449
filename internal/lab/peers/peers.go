// Package peers runs the payment workload on PostgreSQL and rqlite, for comparison.
package peers

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"time"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/lab/load"
)

const maxBackoff = 64 * time.Millisecond

// Peer is a connection to one replica.
type Peer interface {
	load.DB
	Close()
}

// onLoopback keeps a load away from anyone's real database.
func onLoopback(address string) error {
	if a, err := netip.ParseAddrPort(address); err != nil || !a.Addr().IsLoopback() {
		return fmt.Errorf("%q is not a loopback address and port, such as 127.0.0.1:5432", address)
	}
	return nil
}

// retry repeats an attempt that conflicts, with the full-jitter backoff that these databases need.
func retry(ctx context.Context, attempt func() error) error {
	for backoff := time.Millisecond; ; backoff = min(2*backoff, maxBackoff) {
		err := attempt()
		if !errors.Is(err, failure.Conflict) || !load.SleepUntil(ctx, time.Now().Add(rand.N(backoff))) {
			return err
		}
	}
}
