package poolclient

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"slices"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/basics/level"
	"github.com/strandline/strandline/internal/basics/timing"
	"github.com/strandline/strandline/internal/network/link"
	"github.com/strandline/strandline/internal/network/wire"
	"github.com/strandline/strandline/internal/state/member"
	"github.com/strandline/strandline/internal/trust/council"
	"github.com/strandline/strandline/internal/trust/pool"
	"github.com/strandline/strandline/internal/trust/roster"
)

// Commission is a strand that a pool is to found.
type Commission struct {
	// Admin is the key of its first member's device, and Creator the one against whose share of each host it counts.
	Admin, Creator ed25519.PrivateKey
	// The rest are as in [wire.Found].
	Name, MemberName, DefaultCan, MigrationKey string
}

// salt is the same at each try, so that no host founds the strand twice.
func (c Commission) salt() uint64 {
	sum := sha256.Sum256(slices.Concat([]byte("strandline commission\x00"), c.Admin.Seed(), []byte(c.Name)))
	return binary.BigEndian.Uint64(sum[:]) | 1
}

// StrandAt returns the id that the strand has if a host founds it.
func (c Commission) StrandAt(host ids.Device) ids.Strand {
	id, _ := council.FirstWith(host, c.salt())
	return id
}

func creatorsWord(strand ids.Strand) []byte {
	return slices.Concat([]byte("strandline creator\x00"), strand[:])
}

// CheckFound returns the id of the strand that a host is asked to found, its admin's device and its creator, if both have signed for it.
func CheckFound(host ids.Device, m *wire.Found) (id ids.Strand, admin, creator ids.Device, _ error) {
	id, _ = council.FirstWith(host, m.GetSalt())
	admin, _ = ids.DeviceFrom(m.GetAdmin())
	creator, _ = ids.DeviceFrom(m.GetCreator())
	if m.GetSalt() == 0 || admin == host || creator.IsZero() || !roster.CheckConsent(admin, id, m.GetConsent()) || !ed25519.Verify(creator[:], creatorsWord(id), m.GetProof()) {
		return id, admin, creator, failure.New(failure.Invalid, "the request to found a strand is not signed for this host")
	}
	return id, admin, creator, nil
}

// Found has one of the pool's hosts found a strand, and returns its address. It passes that host to choose before asking it.
// After unknown_outcome, repeat it with that host as chosen: another is asked only if that one refuses, or the pool has lost it.
func (p Pool) Found(ctx context.Context, d *member.Device, c Commission, chosen ids.Device, choose func(ids.Device) error) (address string, err error) {
	if h := p.Host(chosen); h != nil && !h.Failed {
		if address, err = p.askToFound(ctx, d, c, chosen, false); err == nil || errors.Is(err, failure.UnknownOutcome) {
			return address, err
		}
	}
	host, err := p.willingHost(ctx, d, c)
	if err == nil {
		err = choose(host)
	}
	if err != nil {
		return "", err
	}
	return p.askToFound(ctx, d, c, host, false)
}

// willingHost returns the best host that would found a strand. It fails if refusals would leave that short of hosts for good.
func (p Pool) willingHost(ctx context.Context, d *member.Device, c Commission) (ids.Device, error) {
	var willing []ids.Device
	var refusal, silence error
	for _, host := range p.Next(pool.Guest{ID: c.StrandAt(ids.Device{})}, ids.Device{}).Appoint {
		err := errOldHost
		if p.Host(host).Level >= level.Ledger {
			_, err = p.askToFound(ctx, d, c, host, true)
		}
		switch {
		case ctx.Err() != nil:
			return host, context.Cause(ctx)
		case errors.Is(err, failure.NoQuorum):
			silence = err
		case err != nil:
			refusal = err
		default:
			if willing = append(willing, host); len(willing) == pool.Replicas {
				return willing[0], nil
			}
		}
	}
	if refusal != nil || len(willing) == 0 {
		return ids.Device{}, cmp.Or(refusal, silence, ErrNoHost)
	}
	return willing[0], nil
}

var errOldHost error = failure.New(failure.UpgradeRequired, "too few of the pool's hosts have been upgraded for it to found a strand")

func (p Pool) askToFound(ctx context.Context, d *member.Device, c Commission, host ids.Device, onlyAsking bool) (string, error) {
	id, admin, creator := c.StrandAt(host), ids.DeviceOf(c.Admin), ids.DeviceOf(c.Creator)
	request := &wire.Found{
		Token: p.Token, Salt: c.salt(), Admin: admin[:], Consent: roster.SignConsent(c.Admin, id), Creator: creator[:], Proof: ed25519.Sign(c.Creator, creatorsWord(id)),
		Name: wire.Text(c.Name), MemberName: wire.Text(c.MemberName), DefaultCan: wire.Text(c.DefaultCan), MigrationKey: wire.Text(c.MigrationKey), OnlyAsking: onlyAsking,
	}
	errand, done := p.reach(d, host)
	defer done()
	patience := timing.Call + timing.Answer // the host gives the others that long to take their seats
	if onlyAsking {
		patience = timing.Answer
	}
	ctx, cancel := context.WithTimeout(link.Awaited(ctx), patience)
	defer cancel()
	switch reply, err := d.Call(ctx, host, link.Urgent, errand, &wire.Call{Request: &wire.Call_Found{Found: request}}, nil); {
	case reply == nil && onlyAsking:
		return "", failure.New(failure.NoQuorum, "none of the pool's hosts has answered")
	case (reply == nil || errors.Is(err, failure.NoQuorum)) && !onlyAsking: // a host that is stopping says that
		return "", failure.New(failure.UnknownOutcome, "the pool may have founded the strand, but its host has not said so: repeat the call with the same name")
	default:
		return string(reply.GetBody()), err
	}
}
