package strandline

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/basics/timing"
	"github.com/strandline/strandline/internal/device/node"
	"github.com/strandline/strandline/internal/device/placement"
	"github.com/strandline/strandline/internal/operations/handle"
	"github.com/strandline/strandline/internal/trust/invite"
	"github.com/strandline/strandline/internal/trust/pool"
	"github.com/strandline/strandline/internal/trust/roster"
)

// Pool is a set of hosts that store strands for others, and replace one another. Its keepers choose those hosts.
//
// A pool is itself a small strand of the same name, whose admins are its keepers. So that is where to add a keeper or a relay.
type Pool struct{ own *Strand }

// PoolOptions adjusts [Node.CreatePool].
type PoolOptions struct {
	// ReplaceAfter is how long a host may be silent or slow before its strands are moved. The default is 10 minutes.
	ReplaceAfter time.Duration `json:"replace_after_ns,omitempty"`
}

// CreatePool starts a pool with no hosts, which this device's member keeps. The device must stay on until three have joined.
func (n *Node) CreatePool(ctx context.Context, name string, o PoolOptions) (*Pool, error) {
	table := &pool.Table{Token: invite.NewKey().Seed(), ReplaceAfter: cmp.Or(o.ReplaceAfter, pool.DefaultReplaceAfter)}
	if err := pool.CheckReplaceAfter(table.ReplaceAfter); err != nil {
		return nil, err
	}
	inner := n.node()
	return handle.OnDisk(ctx, inner, true, func() (*Pool, error) {
		created, err := inner.Create(ctx, name, node.CreateOptions{MemberName: "keeper", Pool: table})
		if err != nil {
			return nil, err
		}
		return &Pool{n.wrap(inner, created)}, nil
	})
}

// Pool finds a pool that this device keeps or is a host of, by its name or id.
func (n *Node) Pool(name string) (*Pool, error) {
	s, err := n.Strand(name)
	if errors.Is(err, ErrNotFound) {
		return nil, failure.New(ErrNotFound, "this device is in no pool called %q", name)
	} else if err != nil {
		return nil, err
	}
	if _, err := placement.Last(s.strand().Strand); err != nil {
		return nil, err
	}
	return &Pool{s}, nil
}

// JoinPoolOptions adjusts [Node.JoinPool].
type JoinPoolOptions struct {
	// Site names what may fail together, such as a building or a provider. A strand's hosts are at as many sites as can be.
	Site string `json:"site,omitempty"`
}

// JoinPool makes this node one of a pool's hosts, by a link from [Pool.Invite]. It needs Config.Host, and serves one pool.
// The call may be repeated with the same link, which also changes the site, and ends a drain.
func (n *Node) JoinPool(ctx context.Context, link string, o JoinPoolOptions) (*Pool, error) {
	l, err := invite.Parse(link)
	if err := cmp.Or(err, roster.CheckName(o.Site)); err != nil {
		return nil, err
	}
	tender := n.node().Host().Tender()
	if tender == nil {
		return nil, failure.New(ErrInvalid, "only a host can join a pool: start this node with --host. The link has not been used")
	}
	if present, s, err := tender.Pool(); err == nil && present.ID != l.Strand {
		return nil, failure.New(ErrInvalid, "this host is in the pool %q, whose keeper must remove it first. The link has not been used", s.Name())
	}
	s, err := n.Join(ctx, link, JoinOptions{})
	if err != nil {
		return nil, err
	}
	if err := tender.Join(ctx, s.strand().Strand, o.Site); err != nil {
		return nil, failure.Unfinished(err, "this device has joined %q, but not as a pool's host: %v", s.Name(), err)
	}
	return &Pool{s}, nil
}

// Name is the pool's name on this device.
func (p *Pool) Name() string { return p.own.Name() }

// Address is what apps pass to [Strand.SetPool], or in [CreateOptions]. Whoever has it can store strands on the pool's hosts.
// It stays good as hosts come and go.
func (p *Pool) Address() (string, error) { return placement.Address(p.own.strand().Strand) }

// Invite commits an invitation for one host, which lasts a day. Only a keeper can.
func (p *Pool) Invite(ctx context.Context) (Invitation, error) {
	p.own.admin().AwaitRelay(ctx)
	l, issued, err := p.own.admin().Issue(ctx, invite.NewKey(), roster.Offer{Kind: roster.NewHost, Lifetime: invite.Lifetime})
	if err != nil {
		return Invitation{}, err
	}
	invitation := invitationOf(issued)
	invitation.Link = l.String()
	return invitation, nil
}

// Remove takes a host out of the pool, given its id, the start of that, or its address. The others then move its strands.
// It should stay on until they have, and deletes each as it goes. Only a keeper can remove a host.
func (p *Pool) Remove(ctx context.Context, host string) (Position, error) {
	if address, err := node.ParseHostAddress(host); err == nil {
		host = address.Device.String()
	}
	r, err := p.own.roster(ctx, nil)
	if err != nil {
		return 0, err
	}
	t, _ := r.Find(host) // RemoveHost refuses what is not found
	if d := r.Devices.Get(t.Device); r.Pool.Host(d.ID) != nil && !d.Host {
		return positionOf(p.own.held.Change(ctx, roster.Grant(d.ID.String(), r.Members.Get(d.Member).Caps))) // a keeper stays one
	}
	position, err := p.own.RemoveHost(ctx, host)
	if errors.Is(err, ErrNotFound) {
		err = failure.New(ErrNotFound, "the pool has no host %.64q: `strandline pool status` lists their ids", host)
	}
	return position, err
}

// PoolStatus describes a pool.
type PoolStatus struct {
	Name         string        `json:"name"`
	ID           string        `json:"id"`
	Address      string        `json:"address"`
	ReplaceAfter time.Duration `json:"replace_after_ns"`
	Hosts        []PoolHost    `json:"hosts"`
	// Stale says that no majority of the pool's voters has answered, so the rest is as this device last saw it.
	// A pool in that state takes no new strand and moves none. Its strands go on without it.
	Stale bool `json:"stale,omitempty"`
	// Paused says that so many hosts are silent or slow at once that none of them is replaced, unless a keeper removes it.
	Paused bool `json:"paused,omitempty"`
}

// PoolHost is one of a pool's hosts, as of its last report.
type PoolHost struct {
	Device string `json:"device"`
	Site   string `json:"site,omitempty"`
	// State is "ok"; "silent" or "slow", and after ReplaceAfter "failed"; "recovering" from that; or "draining".
	State string `json:"state"`
	// Waiting is nil unless the host has just said that it waits. [Pool.Vouch] ends that.
	Waiting *HostWait `json:"waiting,omitempty"`
	// Strands is how many it stores, of at most Capacity. The pool fills its hosts in proportion to that.
	Strands  int `json:"strands"`
	Capacity int `json:"capacity"`
	// Bytes is their size, and Room how much more it can take.
	Bytes int64 `json:"bytes"`
	Room  int64 `json:"room"`
	// Silence is about how long ago it reported, and Lag how long a sync of its disk and a round trip then took.
	Silence time.Duration `json:"silence_ns"`
	Lag     time.Duration `json:"lag_ns"`
	// Voter says that it is among those that store the pool's own strand.
	Voter bool `json:"voter,omitempty"`
}

// Status lists the pool's hosts, with their load and health.
func (p *Pool) Status(ctx context.Context) (PoolStatus, error) {
	s := p.own.strand().Strand
	unreached := s.Refresh(ctx)
	if unreached != nil && !errors.Is(unreached, ErrNoQuorum) && !errors.Is(unreached, ErrOverloaded) {
		return PoolStatus{}, unreached
	}
	table, err := placement.Last(s)
	if err != nil {
		return PoolStatus{}, err
	}
	address, err := p.Address()
	return PoolStatus{
		Name: p.Name(), ID: p.own.ID(), Address: address, ReplaceAfter: table.ReplaceAfter, Stale: unreached != nil, Paused: table.Paused(),
		Hosts: eachHost(table.Hosts, func(h pool.Host) PoolHost {
			state, waiting := p.stateOf(ctx, table.Table, h.Device, unreached != nil)
			return PoolHost{
				Device: h.Device.String(), Site: h.Site, State: string(state), Waiting: waiting, Strands: h.Strands, Capacity: h.Capacity,
				Bytes: h.Bytes, Room: h.Room, Silence: h.Silence, Lag: h.Lag, Voter: slices.Contains(s.Voters(), h.Device),
			}
		}),
	}, err
}

// stateOf asks a host what it waits for. Whether it answers is also all that is known of its health, if the table is stale.
func (p *Pool) stateOf(ctx context.Context, table *pool.Table, host ids.Device, stale bool) (pool.State, *HostWait) {
	state, within := table.State(table.Host(host)), timing.Patience
	if !stale && !table.Well(table.Host(host)) {
		return state, nil
	} else if !stale {
		within = time.Second // one that has only just died is not worth more
	}
	waits, err := p.ask(ctx, host, 0, within)
	if stale && errors.Is(err, errSilentHost) && state != pool.Failed {
		state = pool.Silent
	}
	return state, waitOf(waits)
}

// SetPool has the pool with that [Pool.Address] choose the strand's hosts from now on. The pool keeps three of its hosts in
// the strand, and they can read it. Any other storage stays until an admin removes it. A strand with no relay takes the pool's.
// After any error it can be called again, and carries on.
func (s *Strand) SetPool(ctx context.Context, address string) error {
	found, err := s.owner.node().FindPool(ctx, address)
	if err != nil {
		return err
	}
	return s.admin().HandOver(ctx, found)
}

// LeavePool takes the choice of hosts back from the strand's pool. The present hosts stay until an admin removes them.
func (s *Strand) LeavePool(ctx context.Context) (Position, error) {
	return positionOf(s.held.Change(ctx, roster.SetPool(ids.Strand{}, nil)))
}

// PoolID is the id of the pool that chooses the strand's hosts, or empty if none does.
func (s *Strand) PoolID() string {
	if r, err := s.strand().Roster(); err == nil {
		if id, pooled := r.PoolID(); pooled {
			return id.String()
		}
	}
	return ""
}

func (s *Strand) isPool() bool {
	_, err := placement.Last(s.strand().Strand)
	return err == nil
}
