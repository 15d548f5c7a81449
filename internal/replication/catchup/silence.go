package catchup

import (
	"context"
	"time"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/basics/task"
	"github.com/strandline/strandline/internal/disk/pages"
)

// On a slow link one reply may take minutes. Asking again would only put a second behind it, so a donor counts as
// silent only while nothing at all arrives from it.

// longestWait is how many bytes may arrive with no reply among them: twice the largest reply. Beyond that they are
// another strand's, and must not hide that this one's requests were lost.
const longestWait = 2 * inlinePages * pages.Size

// inflow follows the bytes that come from a donor while a reply is awaited.
type inflow struct {
	count func() int64
	// first and last are the counts when the wait began, and at the latest look.
	first, last int64
}

func (f *fetch) inflowFrom(donor ids.Device) inflow {
	now := f.Arrived(donor)
	return inflow{count: func() int64 { return f.Arrived(donor) }, first: now, last: now}
}

// isFlowing reports whether the reply may have come nearer since the last look.
func (i *inflow) isFlowing() bool {
	before := i.last
	i.last = i.count()
	return i.last > before && i.last-i.first < longestWait
}

// whileFlowing returns a context that ends once a donor has sent nothing for a whole period of patience.
func (f *fetch) whileFlowing(ctx context.Context, donor ids.Device, patience time.Duration) (context.Context, context.CancelFunc) {
	if patience == forever {
		return ctx, func() {}
	}
	ctx, cancel := context.WithCancelCause(ctx)
	in := f.inflowFrom(donor)
	go func() {
		for began := time.Now(); task.Sleep(ctx, patience) && in.isFlowing(); {
			// Such a link takes seconds over one lost packet, and giving up wastes all the time that the reply has taken.
			patience = max(maxPatience, time.Since(began)/8)
		}
		cancel(context.DeadlineExceeded)
	}()
	return ctx, func() { cancel(nil) }
}

// checkSilence returns an error once a storage member has sent nothing for too long. The network resends what is lost,
// so no single request is timed: one that has no answer is asked again in the next attempt.
func (f *fetch) checkSilence(s *source, now time.Time) error {
	if s.inFlight == 0 {
		return nil
	}
	if s.inflow.isFlowing() {
		s.heard = now
	}
	patience := f.patience
	if s.latest > 0 {
		patience = f.patience/2 + min(max(s.latest-askAhead, s.fastest), maxPatience) // a round trip may span a freeze of this process
	} else if s.inflow.last > s.inflow.first {
		patience = maxPatience // the first reply has begun, and may be slow
	}
	if now.Sub(s.heard) < patience {
		return nil
	}
	credit := s.size
	if s.latest == 0 {
		credit = max(min(credit, firstCredit)/4, minCredit) // the link may only be very slow
	}
	f.recordOf(s.device).credit = credit
	return &donorError{donor: s.device, err: context.DeadlineExceeded}
}
