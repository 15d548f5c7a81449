package placement

import (
	"context"
	"crypto/ed25519"
	"crypto/hmac"
	"slices"
	"sync"
	"time"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/basics/task"
	"github.com/strandline/strandline/internal/basics/timing"
	"github.com/strandline/strandline/internal/network/link"
	"github.com/strandline/strandline/internal/network/wire"
	"github.com/strandline/strandline/internal/state/member"
	"github.com/strandline/strandline/internal/strands/discovery"
	"github.com/strandline/strandline/internal/strands/strand"
	"github.com/strandline/strandline/internal/trust/council"
	"github.com/strandline/strandline/internal/trust/invite"
	"github.com/strandline/strandline/internal/trust/pool"
	"github.com/strandline/strandline/internal/trust/roster"
	"github.com/strandline/strandline/internal/trust/roster/rosterpb"
)

// A pool's address names no host, so it outlasts them all. It has the pool's first voters, its relays and its token.
// Anyone who has it can pose as a host at the relays. So a device believes only a majority of voters that prove their
// descent from the first, as the holder of a link does, and takes only the hosts that all of those list.

// maxAsked bounds the devices that one search calls.
const maxAsked = 2 * pool.MaxHosts

// Address returns the address by which apps bring strands to a pool.
func Address(s *strand.Strand) (string, error) {
	r, err := s.Roster()
	if err != nil {
		return "", err
	}
	chain := s.Councils()
	if r.Pool == nil {
		return "", roster.ErrNoPool
	} else if len(chain) == 0 || len(r.Pool.Token) != pool.TokenSize {
		return "", failure.New(failure.Invalid, "this device needs a copy of the pool: fetch one first")
	}
	if recovered := council.SinceRecovery(chain); recovered != nil {
		chain = recovered
	}
	first := council.Renumbered(chain[0], chain[0].GetNumber(), council.Devices(chain[0])...)
	return invite.Link{Strand: s.ID(), Name: r.Name, Key: ed25519.NewKeyFromSeed(r.Pool.Token), Relays: r.Relays, View: wire.Marshal(first)}.PoolAddress(), nil
}

// Read returns a pool of which this device is a member, fresh.
func Read(ctx context.Context, s *strand.Strand) (Pool, error) {
	if err := s.Refresh(ctx); err != nil {
		return Pool{}, err
	}
	return Last(s)
}

// Last is [Read] for the pool as this device last saw it.
func Last(s *strand.Strand) (Pool, error) {
	r, err := s.Roster()
	if err != nil {
		return Pool{}, err
	} else if r.Pool == nil {
		return Pool{}, roster.ErrNoPool
	}
	return Pool{s.ID(), r.Relays, r.Pool}, nil
}

// Admits reports whether a token is that of the pool's address.
func (p Pool) Admits(token []byte) bool { return p.Table != nil && hmac.Equal(token, p.Token) }

var errWrongAddress = failure.New(failure.Forbidden, "the pool's address is wrong")

// ServeTable answers the call that [Find] makes.
func ServeTable(ctx context.Context, s *strand.Strand, token []byte) (*wire.Reply, error) {
	if p, _ := Last(s); !p.Admits(token) {
		return nil, errWrongAddress
	}
	p, err := Read(ctx, s)
	if err != nil {
		return nil, err
	}
	return &wire.Reply{Body: wire.Marshal(p.Encode()), Councils: s.Councils()}, nil
}

// search is one call of [Find].
type search struct {
	device  *member.Device
	address invite.Link
	errand  ids.Strand
	calls   sync.WaitGroup
	news    task.Signal

	mu sync.Mutex
	// voters is the newest council that has been proved.
	voters *wire.Council
	asked  []ids.Device
	tables map[ids.Device]*pool.Table
}

// Find reads a pool, fresh, on a device that has only its address.
func Find(ctx context.Context, d *member.Device, address invite.Link) (Pool, error) {
	s := &search{device: d, address: address, errand: ids.NewStrand(), voters: new(wire.Council), tables: map[ids.Device]*pool.Table{}}
	if wire.Unmarshal(address.View, s.voters) != nil {
		return Pool{}, errWrongAddress
	}
	ctx, cancel := context.WithTimeoutCause(ctx, 2*timing.Search, failure.New(failure.NoQuorum,
		"the pool %q did not answer: check that most of its hosts are running, and that this device can reach its relays", address.Name))
	defer d.Network.DropCircle(s.errand)
	defer s.calls.Wait()
	defer cancel()
	s.ask(ctx)
	s.calls.Go(func() {
		// A relay may have only records of hosts that are gone, so each look after the first asks one of them in turn.
		for i, relays := 0, address.Relays; i == 0 || task.Sleep(ctx, time.Second/2); i++ {
			_ = d.Network.Lookup(ctx, discovery.LastResort(address.Strand), relays, func(voter ids.Device, _ []byte) { s.ask(ctx, voter) }) // it is repeated
			relays = address.Relays[i%len(address.Relays):][:1]
		}
	})
	found := Pool{ID: address.Strand, Relays: address.Relays}
	err := s.news.Until(ctx, func() bool {
		found.Table = s.agreed()
		return found.Table != nil
	})
	return found, err
}

// ask calls each device that has not been called yet.
func (s *search) ask(ctx context.Context, devices ...ids.Device) {
	s.mu.Lock()
	defer s.mu.Unlock()
	before := len(s.asked)
	for _, d := range devices {
		if !slices.Contains(s.asked, d) && (len(s.asked) < maxAsked || council.Has(s.voters, d)) {
			s.asked = append(s.asked, d)
		}
	}
	s.device.Network.SetCircle(s.errand, link.Circle{Relays: s.address.Relays, Peers: s.asked, Unproven: s.asked})
	for _, d := range s.asked[before:] {
		s.calls.Go(func() {
			for s.call(ctx, d) != nil && task.Sleep(ctx, time.Second) {
			}
		})
	}
}

func (s *search) call(ctx context.Context, d ids.Device) error {
	attempt, cancel := context.WithTimeout(ctx, timing.Answer)
	defer cancel()
	reply, err := s.device.Call(attempt, d, link.Urgent, s.address.Strand, &wire.Call{Request: &wire.Call_PoolTable{PoolTable: s.address.Key.Seed()}}, nil)
	if err != nil {
		return err
	}
	table := new(rosterpb.Pool)
	if err := wire.Unmarshal(reply.GetBody(), table); err != nil {
		return err
	}
	s.mu.Lock()
	known := s.voters
	voters := council.Advance(s.address.Strand, known, reply.GetCouncils(), nil)
	s.voters, s.tables[d] = voters, pool.Decode(table)
	s.mu.Unlock()
	if voters != known {
		s.ask(ctx, council.Devices(voters)...)
	}
	s.news.Broadcast()
	return nil
}

// agreed returns the table once a majority of the voters has answered, and until then nil.
func (s *search) agreed() *pool.Table {
	s.mu.Lock()
	defer s.mu.Unlock()
	var answers []*pool.Table
	for _, d := range council.Devices(s.voters) {
		if t := s.tables[d]; t != nil {
			answers = append(answers, t)
		}
	}
	if len(answers) < council.Majority(s.voters) {
		return nil
	}
	agreed := answers[0].Clone()
	agreed.Hosts = slices.DeleteFunc(agreed.Hosts, func(h pool.Host) bool {
		return slices.ContainsFunc(answers, func(t *pool.Table) bool { return t.Host(h.Device) == nil })
	})
	return agreed
}
