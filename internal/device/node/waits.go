package node

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/basics/level"
	"github.com/strandline/strandline/internal/network/link"
	"github.com/strandline/strandline/internal/network/relayaddr"
	"github.com/strandline/strandline/internal/network/wire"
	"github.com/strandline/strandline/internal/sql/caps"
	"github.com/strandline/strandline/internal/strands/strand"
	"github.com/strandline/strandline/internal/trust/pool"
)

// A power cut while a host is dead can leave the pool itself without a majority. So its keeper calls each host, which
// goes by its own copy of the pool's roster.

// vouchesAtOnce is large, since each may first spend some seconds on a roll call.
const vouchesAtOnce = 256

const firstPatience = 300 * time.Millisecond

// AskHost returns what one of a pool's hosts is waiting for. If run is that of an earlier answer, it vouches for that run first.
func (n *Node) AskHost(ctx context.Context, own *strand.Strand, host ids.Device, run uint64) (*wire.Waits, error) {
	errand, stores := ids.NewStrand(), []ids.Device{host} // it is sought as a voter is, though it may be none of the pool's own
	n.device.Network.SetCircle(errand, link.Circle{Relays: own.Membership().GetRelays(), Peers: stores, Stores: stores})
	defer n.device.Network.DropCircle(errand)
	// A host that has restarted never gets what is sent in a session from before. So the question is repeated, ever more slowly.
	patience := firstPatience
	if run != 0 {
		patience = serveTimeout // an answer has ended any such session
	}
	var reply *wire.Reply
	err := context.DeadlineExceeded
	for ; reply == nil && errors.Is(err, context.DeadlineExceeded) && ctx.Err() == nil; patience *= 2 {
		attempt, cancel := context.WithTimeout(ctx, patience)
		reply, err = n.device.Call(attempt, host, link.Urgent, own.ID(), &wire.Call{Request: &wire.Call_PoolWaits{PoolWaits: run}}, nil)
		cancel()
	}
	if reply != nil && host != n.device.Self && n.device.Network.Level(host) < level.Ledger {
		return nil, failure.New(failure.UpgradeRequired, "the host's program is too old to take a keeper's word; its operator can run `strandline vouch`")
	} else if err != nil {
		return nil, err
	}
	waits := new(wire.Waits)
	return waits, wire.Unmarshal(reply.GetBody(), waits)
}

// serveWaits answers [Node.AskHost].
func (n *Node) serveWaits(ctx context.Context, asked *strand.Strand, from ids.Device, run uint64) (*wire.Reply, error) {
	_, own, err := n.host.tender.Pool()
	if err != nil || own.ID() != asked.ID() { // a guest may call itself a pool
		return nil, failure.New(failure.Forbidden, "the device is not a host of that pool")
	}
	r, err := own.Roster()
	if err != nil {
		return nil, err
	}
	_, may, err := r.Authority(from)
	switch {
	case err != nil:
		return nil, err
	case run != 0 && !may.Has(caps.Admin):
		return nil, failure.New(failure.Forbidden, "only a keeper of the pool can vouch for its hosts")
	case run != 0 && run != n.device.Witness.Run():
		return nil, failure.New(failure.CatchingUp, "the host has restarted meanwhile; try again")
	}
	waiting := func() []*strand.Strand {
		return n.waitingStrands(func(s *slot) bool { return s.id == own.ID() || s.facts().AsGuest().Pool == own.ID() })
	}
	waits := &wire.Waits{Run: n.device.Witness.Run()}
	if run != 0 {
		if err := n.AwaitAllOpen(ctx, false); err != nil {
			return nil, err
		}
		vouchFromAfar(ctx, waiting(), waits)
	}
	for _, s := range waiting() {
		voters, relays, _ := s.OwnWait()
		for _, d := range voters {
			if len(waits.GetAwaited()) < pool.MaxHosts && !slices.ContainsFunc(waits.GetAwaited(), func(id []byte) bool { return bytes.Equal(id, d[:]) }) {
				waits.Awaited = append(waits.Awaited, d[:])
			}
		}
		if waits.Strands++; relays != nil {
			waits.Relays = relayaddr.HostPorts(relays)
		}
	}
	return &wire.Reply{Body: wire.Marshal(waits)}, nil
}

func vouchFromAfar(ctx context.Context, strands []*strand.Strand, result *wire.Waits) {
	var mu sync.Mutex
	var vouching errgroup.Group
	vouching.SetLimit(vouchesAtOnce)
	for _, s := range strands {
		vouching.Go(func() error {
			vouched, err := s.VouchFromAfar(ctx)
			mu.Lock()
			defer mu.Unlock()
			if err != nil {
				result.Refusal = cmp.Or(result.GetRefusal(), err.Error())
			} else if vouched {
				result.Vouched++
			}
			return nil
		})
	}
	_ = vouching.Wait() // none fails
}

// waitingStrands returns those of some strands in which the node can't vote for want of proof of its disk. No dormant one is.
func (n *Node) waitingStrands(among func(*slot) bool) (waiting []*strand.Strand) {
	for _, slot := range n.openSlots() {
		if s := slot.live(); s != nil && among(slot) {
			if _, _, waits := s.OwnWait(); waits {
				waiting = append(waiting, s)
			}
		}
	}
	return waiting
}
