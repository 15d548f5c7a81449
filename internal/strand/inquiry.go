package strand

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"github.com/strandline/strandline/internal/caps"
	"github.com/strandline/strandline/internal/council"
	"github.com/strandline/strandline/internal/courier"
	"github.com/strandline/strandline/internal/failure"
	"github.com/strandline/strandline/internal/ids"
	"github.com/strandline/strandline/internal/task"
	"github.com/strandline/strandline/internal/wire"
)

// A recovery rests on one admin's signature, and that admin may have been removed while this device slept. So before
// the device believes one, it brings its roster up to date from the voters that are said to be lost, if it can find them.

const (
	// inquiryTime is how long the voters must stay silent while the bearer of the news can be heard.
	inquiryTime  = 12 * time.Second
	inquiryPause = 250 * time.Millisecond
)

// inquiry is the search for voters who could contradict a recovery.
type inquiry struct {
	// claimed is when a recovery was last shown, and cleared when the roster was last as current as it can be made.
	claimed, cleared atomic.Pointer[time.Time]
	// unproven is when a recovery was last shown that this device, having no roster, can't check.
	unproven atomic.Pointer[time.Time]
}

func lately(t *atomic.Pointer[time.Time]) bool {
	at := t.Load()
	return at != nil && time.Since(*at) < courier.GiveUpAfter
}

// mayRecover believes only an admin. A device with no roster knows no admins, and takes a voter's word.
func (s *Strand) mayRecover(d ids.Device, votes bool) bool {
	if s.replica.State().Roster == nil {
		return votes
	}
	return lately(&s.inquiry.cleared) && s.isAdmin(d, votes)
}

func (s *Strand) isAdmin(d ids.Device, _ bool) bool {
	r := s.replica.State().Roster
	if r == nil {
		return false
	}
	_, allowed, err := r.Authority(d)
	return err == nil && allowed.Has(caps.Admin)
}

// noteClaim starts an inquiry if a chain of councils holds a recovery that this device has yet to believe, and might.
func (s *Strand) noteClaim(bearer ids.Device, chain []*wire.Council) {
	if len(chain) == 0 {
		return
	}
	known := s.courier.Voters()
	switch epoch := known.GetEpoch(); {
	case chain[len(chain)-1].GetEpoch() <= epoch:
	case s.replica.State().Roster == nil:
		s.inquiry.unproven.Store(new(time.Now()))
	case council.Advance(s.id, known, chain, s.isAdmin).GetEpoch() > epoch:
		s.inquiry.claimed.Store(new(time.Now()))
		s.chore(&s.chores.inquire, func(ctx context.Context) error { return s.inquire(ctx, bearer, epoch) })
	}
}

// inquire ends once the recovery is believed, or is no longer claimed by an admin.
func (s *Strand) inquire(ctx context.Context, bearer ids.Device, epoch uint64) error {
	for silentSince := time.Now(); lately(&s.inquiry.claimed) && s.courier.Voters().GetEpoch() == epoch; {
		s.courier.ExpectVoters()
		var err error = failure.NoQuorum
		if s.courier.Probe(wire.Probe_INSISTENT); s.courier.MajorityAnswers() {
			_, err = s.catchUp(ctx)
		}
		if !errors.Is(err, failure.NoQuorum) {
			silentSince = time.Now()
		}
		if err == nil || time.Since(silentSince) > inquiryTime {
			s.inquiry.cleared.Store(new(time.Now()))
		}
		s.courier.Introduce(bearer) // which repeats the claim
		if !task.Sleep(ctx, inquiryPause) {
			break
		}
	}
	return nil
}
