package poolclient

import (
	"context"
	"crypto/ed25519"
	"errors"
	"maps"
	"slices"
	"sync"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/basics/task"
	"github.com/strandline/strandline/internal/basics/timing"
	"github.com/strandline/strandline/internal/network/link"
	"github.com/strandline/strandline/internal/network/wire"
	"github.com/strandline/strandline/internal/state/member"
	"github.com/strandline/strandline/internal/trust/council"
	"github.com/strandline/strandline/internal/trust/invite"
	"github.com/strandline/strandline/internal/trust/roster"
)

// FoundStrand is what a pool's hosts say of a strand that has had a personal key.
type FoundStrand struct {
	*wire.FoundStrands_Strand
	// Disputed says that their addresses lead to different voters. Anyone can have a host store a strand under another's id,
	// as a removed admin does with a recovery, so no address is better for being newer.
	Disputed bool
}

// add takes in one more host's answer. Word that the key has ended counts for most, since no history reopens one.
func (f FoundStrand) add(s *wire.FoundStrands_Strand) FoundStrand {
	switch {
	case f.FoundStrands_Strand == nil, s.GetAddress() == "" && f.GetUsedBy() == nil:
		return FoundStrand{FoundStrands_Strand: s}
	case f.GetAddress() != "":
		a, b := votersOf(f.GetAddress()), votersOf(s.GetAddress())
		f.Disputed = f.Disputed || council.History(a) != council.History(b) || !slices.Equal(council.Devices(a), council.Devices(b))
	}
	return f
}

// Refusal says why a device can't return to the strand. Without one, it has an address, or the device has used the key there.
func (f FoundStrand) Refusal(self ids.Device) error {
	switch user, used := ids.DeviceFrom(f.GetUsedBy()); {
	case f.Disputed:
		return failure.New(failure.Conflict, "the pool's hosts disagree on which devices store the strand. If that lasts, ask a member for its address, and join with that")
	case f.GetAddress() != "":
		return nil
	case !used:
		return roster.ErrKeyEnded
	case user != self:
		return roster.ErrKeyUsed
	}
	return nil
}

// ErrLeftSince is for a device that has used the key in a strand, and is no member.
var ErrLeftSince error = failure.New(failure.Removed, "this device has used the key in this strand, and has since left it or been removed")

func votersOf(address string) *wire.Council {
	l, ok := invite.ParseAddress(address)
	if voters := new(wire.Council); ok && wire.Unmarshal(l.View, voters) == nil {
		return voters
	}
	return nil
}

// FindStrands asks all of a pool's hosts for the strands that have had a personal key. It returns those that it has heard of
// even with an error, which says that there may be others.
func (p Pool) FindStrands(ctx context.Context, d *member.Device, key ed25519.PrivateKey) ([]FoundStrand, error) {
	var hosts []ids.Device
	for _, h := range p.Hosts {
		hosts = append(hosts, h.Device)
	}
	errand, done := p.reach(d, hosts...)
	defer done()
	var mu sync.Mutex
	var asking task.Group
	byID, unheard := map[string]FoundStrand{}, 0
	for _, host := range hosts {
		asking.Go(func() {
			found, err := askForStrands(link.Awaited(ctx), d, errand, host, p.Token, key)
			mu.Lock()
			defer mu.Unlock()
			if (err != nil || found.GetPartial()) && !p.Host(host).Failed { // the others have taken a failed host's guests
				unheard++
			}
			for _, s := range found.GetStrands() {
				byID[string(s.GetId())] = byID[string(s.GetId())].add(s)
			}
		})
	}
	asking.Wait()
	strands := slices.Collect(maps.Values(byID))
	if unheard > 1 || unheard == len(hosts) { // a key is on two of its strand's three hosts at least
		return strands, failure.New(failure.NoQuorum, "%d of the pool's %d hosts are off, starting or not upgraded, so there may be more strands", unheard, len(hosts))
	} else if len(strands) == 0 {
		return nil, failure.New(failure.NotFound, "no strand on the pool knows the recovery key: it is for another pool, or its device has made a newer one")
	}
	return strands, nil
}

func askForStrands(ctx context.Context, d *member.Device, errand ids.Strand, host ids.Device, token []byte, key ed25519.PrivateKey) (found *wire.FoundStrands, err error) {
	request := &wire.FindStrands{Token: token, Key: key[ed25519.SeedSize:], Proof: invite.ProveKey(key, d.Self, host)}
	for range 2 { // a host that has just restarted may never get the first
		attempt, cancel := context.WithTimeout(ctx, timing.Answer)
		reply, silence := d.Call(attempt, host, link.Urgent, errand, &wire.Call{Request: &wire.Call_FindStrands{FindStrands: request}}, nil)
		if cancel(); silence == nil {
			found = new(wire.FoundStrands)
			return found, wire.Unmarshal(reply.GetBody(), found)
		} else if err = silence; !errors.Is(err, context.DeadlineExceeded) {
			break
		}
	}
	return nil, err
}
