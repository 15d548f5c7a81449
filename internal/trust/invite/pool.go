package invite

import (
	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/trust/invite/invitepb"
)

const poolPrefix = "strandline://pool/"

// PoolAddress is the text by which apps bring strands to a pool. The key's seed is the pool's token, and admits no member.
func (l Link) PoolAddress() string { return l.encode(poolPrefix, &invitepb.Link{Seed: l.Key.Seed()}) }

// ParsePoolAddress reads the result of [Link.PoolAddress], as it was pasted. That has a key and a relay.
func ParsePoolAddress(text string) (Link, error) {
	switch l, err := parse(poolPrefix, text); {
	case err != nil:
		return Link{}, failure.New(failure.Invalid, "the pool's address can't be read: %v", err)
	case l == nil || l.Key == nil || len(l.Relays) == 0:
		return Link{}, failure.New(failure.Invalid, "that is not a pool's address, which starts with %s: `strandline pool status` prints it", poolPrefix)
	default:
		return *l, nil
	}
}
