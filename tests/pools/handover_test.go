package pools_test

import (
	"context"
	"strings"
	"testing"
	"time"

	"github.com/strandline/strandline"
	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/device/node"
	"github.com/strandline/strandline/internal/device/placement"
	"github.com/strandline/strandline/internal/strands/poolclient"
	"github.com/strandline/strandline/internal/trust/invite"
)

func TestUnansweredOffersFailAHandOverOnlyIfTheStrandStillLacksHosts(t *testing.T) {
	inPool(t, unnamed(5), func(w *world) {
		ctx, admin := w.Context(), w.newMachine(nil)
		s, n := must(admin.Create(ctx, "s0", strandline.CreateOptions{})), node.Unwrap(admin.Node)
		w.strands = append(w.strands, s.Name())
		handOver := func(meanwhile func()) error {
			return placement.HandOver(ctx, must(n.Strand("s0")), 0, must(n.FindPool(ctx, w.address)), must(ids.ParseDevice(admin.id)),
				func(context.Context, poolclient.Pool, ids.Device, invite.Link, int64) error {
					meanwhile()
					return failure.New(failure.NoQuorum, "silence")
				})
		}
		if err := handOver(func() {}); err == nil || !strings.Contains(err.Error(), "lacks some of its hosts") {
			w.Fatalf("with no host, got %v", err)
		}
		w.is(handOver(func() { w.is(s.SetPool(ctx, w.address), nil) }), nil)
		w.within(time.Minute, "the strand has three hosts", w.whole)
	})
}
