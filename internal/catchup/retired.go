package catchup

import (
	"errors"
	"slices"
	"time"

	"github.com/strandline/strandline/internal/ids"
)

const (
	// reviewEvery is how often a transfer checks that its anchor is still a storage member.
	reviewEvery = 5 * time.Second
	// paceAfter is how long a storage member sends before its pace is compared with that of the donor that was left.
	paceAfter = 10 * time.Second
)

var (
	errRetired  = errors.New("it no longer stores the strand")
	errOutpaced = errors.New("it sends far more slowly than the donor before it")
)

// succession is what a fetch needs to leave a donor that has given up its storage, and to go back if that was a mistake.
type succession struct {
	tally tally
	// former is the donor that was left, if any, and formerPace what it had been sending.
	former     ids.Device
	formerPace float64
	// outpaced lists those that were left for being slower, since the former donor last made an offer.
	outpaced []ids.Device
}

// tally counts what the present anchor has sent.
type tally struct {
	donor ids.Device
	since time.Time
	pages int
}

// pace is in pages a second.
func (t tally) pace(now time.Time) float64 { return float64(t.pages) / now.Sub(t.since).Seconds() }

// anchorAt notes whose offer was taken.
func (s *succession) anchorAt(donor ids.Device) {
	if s.tally.donor != donor {
		s.tally = tally{donor: donor, since: time.Now()}
	}
	if donor == s.former {
		s.outpaced = nil
	}
}

// checkRetired returns an error once an anchor has given up its storage, and one that has it can be asked. A device that
// stored the strand for want of a better one, as after a recovery, would otherwise send a whole copy over its own poor link.
func (f *fetch) checkRetired(s *source, now time.Time) error {
	if f.Retired == nil || now.Sub(s.reviewed) < reviewEvery {
		return nil
	}
	if s.reviewed = now; !f.Retired(s.device) {
		return nil
	}
	if heirs := f.available(f.Trusted()); len(heirs) == 0 || s.device == f.former && f.allFailed(heirs) {
		return nil
	}
	return &donorError{donor: s.device, err: errRetired}
}

// checkPace returns an error if the anchor sends at under half the pace of the donor that was left. It does so only once
// unless that donor answers, since it may be gone. While peers send the pages, the anchor's pace says nothing.
func (f *fetch) checkPace(now time.Time) error {
	t := f.tally
	if t.donor == f.former || slices.Contains(f.outpaced, t.donor) || f.helped || now.Sub(t.since) < paceAfter || t.pace(now) >= f.formerPace/2 {
		return nil
	}
	f.outpaced = append(f.outpaced, t.donor)
	return &donorError{donor: t.donor, err: errOutpaced}
}

// withFormer adds the donor that was left, once every storage member has failed. It was one when it began to send,
// so it is trusted no more than if it had been kept.
func (f *fetch) withFormer(trusted []ids.Device) []ids.Device {
	// It may also have been left for a moment's silence.
	if t := f.tally; t.pages > 0 && f.Retired != nil && t.donor != f.former && !slices.Contains(trusted, t.donor) && f.Retired(t.donor) {
		f.former, f.formerPace = t.donor, t.pace(time.Now())
	}
	if f.former.IsZero() || slices.Contains(trusted, f.former) || !f.allFailed(trusted) {
		return trusted
	}
	return append(slices.Clone(trusted), f.former)
}

func (f *fetch) allFailed(donors []ids.Device) bool {
	return !slices.ContainsFunc(donors, func(d ids.Device) bool { return !f.recordOf(d).failed })
}
