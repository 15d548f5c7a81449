package pools_test

import (
	"context"
	"testing"
	"time"

	"github.com/strandline/strandline/internal/device/node"
)

func TestAFeedOfAllStrandsLetsThoseWithNoHistoryFold(t *testing.T) {
	inPool(t, unnamed(3), func(w *world) {
		w.found(1)
		host := w.hosts[0]
		open := must(node.Unwrap(host.Node).Strand("s0"))
		ctx, cancel := context.WithTimeout(w.Context(), 7*time.Minute)
		defer cancel()
		for commit := range host.Changes(ctx, nil) {
			w.Fatalf("the feed has %+v", commit)
		}
		select {
		case <-open.Closed():
		default:
			w.Fatal("the strand is still open")
		}
	})
}
