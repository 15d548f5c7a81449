package placement

import (
	"cmp"
	"context"
	"crypto/ed25519"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/network/wire"
	"github.com/strandline/strandline/internal/strands/poolclient"
	"github.com/strandline/strandline/internal/strands/strand"
	"github.com/strandline/strandline/internal/trust/council"
	"github.com/strandline/strandline/internal/trust/invite"
	"github.com/strandline/strandline/internal/trust/pool"
	"github.com/strandline/strandline/internal/trust/roster"
)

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
	last := chain[len(chain)-1]
	voters := council.Renumbered(last, last.GetNumber(), council.Devices(last)...)
	return invite.Link{Strand: s.ID(), Name: r.Name, Key: ed25519.NewKeyFromSeed(r.Pool.Token), Relays: r.Relays, View: wire.Marshal(voters)}.PoolAddress(), nil
}

// Read returns a pool of which this device is a member, fresh.
func Read(ctx context.Context, s *strand.Strand) (poolclient.Pool, error) {
	if err := s.Refresh(ctx); err != nil {
		return poolclient.Pool{}, err
	}
	return Last(s)
}

// Last is [Read] for the pool as this device last saw it.
func Last(s *strand.Strand) (poolclient.Pool, error) {
	r, err := s.Roster()
	if err != nil {
		return poolclient.Pool{}, err
	} else if r.Pool == nil {
		return poolclient.Pool{}, roster.ErrNoPool
	}
	return poolclient.Pool{ID: s.ID(), Relays: r.Relays, Table: r.Pool}, nil
}

// ServeTable answers the call that [Find] makes.
func ServeTable(ctx context.Context, s *strand.Strand, token []byte) (*wire.Reply, error) {
	if p, _ := Last(s); !p.Admits(token) {
		return nil, poolclient.ErrWrongAddress
	}
	p, err := Read(ctx, s)
	if err = cmp.Or(err, s.Shut()); err != nil { // after a recovery, this table is no longer the pool's
		return nil, err
	}
	return &wire.Reply{Body: wire.Marshal(p.Encode()), Councils: s.Councils(), Relays: p.Relays}, nil
}
