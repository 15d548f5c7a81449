package catchup

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/basics/task"
	"github.com/strandline/strandline/internal/disk/pages"
	"github.com/strandline/strandline/internal/replication/catchup/catchuppb"
)

const (
	// scoutEvery is how often a long transfer considers its donor's rivals. It asks who they are raceTime before that.
	scoutEvery = 10 * time.Second
	// A race lasts raceTime, or raceTrips round trips if that is longer, so that the rival reaches its speed.
	raceTime, raceTrips = 2 * time.Second, 8
	// A race wastes what it fetches, so it is only for a transfer that has worthARace times as long to go. It is repeated once the
	// transfer has fetched raceShare times as much.
	worthARace, raceShare = 30, 100
	// A new donor offers a new state, which may undo some work. So it must be muchFaster than the old.
	muchFaster = 2
)

func raceLength(roundTrip time.Duration) time.Duration {
	return min(max(raceTime, raceTrips*roundTrip), scoutEvery)
}

// scout moves a long transfer to a much faster storage member, by racing one against its donor now and then.
//
// The rival must beat both what the donor sent before the race and what it sent during it. So a limit of this device's
// own moves nothing: the rival can't send more than the link carried before, and if the link has got better
// since, then the donor gains too. Its fields belong to the goroutine of [Fetch], but for those under mu.
type scout struct {
	fetch  *fetch
	rivals map[ids.Device]*rival

	// The present period began at since, when the donor had sent sentBefore. In it the rivals have been listed, or not.
	since      time.Time
	sentBefore int64
	listed     bool
	// While a race is on, stop ends it and result tells of it.
	stop   context.CancelFunc
	result chan race

	mu   sync.Mutex
	sent map[ids.Device]int64 // bytes of replies
}

// rival is what races have shown of a storage member.
type rival struct {
	rate float64 // bytes a second
	// debt is how much more the transfer must fetch to make another race cheap.
	debt int64
	// It made no offer so many times in a row, and is left alone until notBefore.
	failures  int
	notBefore time.Time
}

// race is how one went. The rates are those of its second half.
type race struct {
	rival, donor         ids.Device
	refusal              *donorError
	asked                int // pages
	rivalRate, donorRate float64
	panicked             error
}

// fasterError ends an attempt for the sake of a faster donor.
type fasterError struct{ donor ids.Device }

func (e fasterError) Error() string { return "device " + e.donor.Short() + " is faster" }

func newScout(f *fetch) *scout {
	return &scout{fetch: f, rivals: map[ids.Device]*rival{}, sent: map[ids.Device]int64{}, result: make(chan race, 1)}
}

// count adds to the bytes that a device has sent, and returns them. It may be used from any goroutine.
func (s *scout) count(donor ids.Device, bytes int) int64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.sent[donor] += int64(bytes)
	return s.sent[donor]
}

// rest ends any race, and the period.
func (s *scout) rest() {
	if s.stop != nil {
		s.stop()
		<-s.result
	}
	s.stop, s.since = nil, time.Time{}
}

// look is called a few times a second. It returns a [fasterError] if the transfer should move.
func (s *scout) look(ctx context.Context, donor *source, now time.Time) error {
	if s.stop != nil {
		select {
		case r := <-s.result:
			s.stop()
			s.stop = nil
			task.Repanic(r.panicked)
			return s.judge(r, now)
		default:
			return nil
		}
	}
	// A donor whose replies don't queue is not what limits the transfer: this device's disk may be.
	isLimit := donor.latest == 0 || donor.latest > donor.opening+askAhead/2
	isLong := s.fetch.meter.left == 0 || s.fetch.meter.left > worthARace*raceLength(donor.opening)
	switch elapsed := now.Sub(s.since); {
	case s.since.IsZero():
		s.since, s.sentBefore, s.listed = now, s.count(donor.device, 0), false
	case !isLimit || !isLong || s.fetch.Metered() || elapsed < scoutEvery-raceTime:
	case !s.listed:
		s.listed = true
		s.fetch.Failed()
	case elapsed >= scoutEvery:
		s.since = time.Time{}
		s.challenge(ctx, donor.device, s.count(donor.device, 0)-s.sentBefore, elapsed)
	}
	return nil
}

// challenge starts a race against a donor that has sent some bytes in a period, if any rival is due one.
func (s *scout) challenge(ctx context.Context, donor ids.Device, bytes int64, period time.Duration) {
	rate := float64(bytes) / period.Seconds()
	for _, r := range s.rivals {
		r.debt -= bytes
	}
	for _, device := range s.fetch.available(s.fetch.Trusted()) {
		if s.rivals[device] == nil {
			s.rivals[device] = new(rival)
		}
		r := s.rivals[device]
		isDue := r.debt <= 0 || r.rate > muchFaster*rate
		if device == donor || !isDue || time.Now().Before(r.notBefore) {
			continue
		}
		open := &catchuppb.Request{
			Version: version, Remaining: uint32(s.fetch.remaining),
			Kind: &catchuppb.Request_Open{Open: &catchuppb.Open{AtLeast: s.fetch.AtLeast}},
		}
		racing, stop := context.WithCancel(ctx)
		s.stop = stop
		go func() {
			var outcome race
			panicked := task.Catch(func() { outcome = s.race(racing, device, donor, open) })
			outcome.donorRate, outcome.panicked = max(outcome.donorRate, rate), panicked
			s.result <- outcome
		}()
		return
	}
}

func (s *scout) judge(outcome race, now time.Time) error {
	r := s.rivals[outcome.rival]
	if outcome.refusal != nil {
		// A receiver that kept asking a busy donor would keep a place in its queue, and be given a seat to waste.
		const longest = 2 * visitTimeout
		r.failures++
		r.notBefore = now.Add(task.Backoff(r.failures, raceTime, longest))
		if outcome.refusal.busy() {
			r.notBefore = now.Add(longest)
		}
		return nil
	}
	*r = rival{rate: outcome.rivalRate, debt: int64(outcome.asked) * pages.Size * raceShare}
	if outcome.rivalRate > muchFaster*outcome.donorRate {
		// A race may flatter any device, as when the log is slower to read than pages. So what this donor really gave counts.
		s.rivals[outcome.donor] = &rival{rate: outcome.donorRate, debt: r.debt}
		return fasterError{outcome.rival}
	}
	return nil
}

// race takes random pages from a rival as fast as they come, while the transfer goes on.
func (s *scout) race(ctx context.Context, device, donor ids.Device, open *catchuppb.Request) race {
	began := time.Now()
	reply, err := s.fetch.call(ctx, device, open, firstPatience)
	if err == nil && reply.GetOffer().GetCount() == 0 {
		err = &donorError{donor: device, err: errBadReply}
	}
	if err != nil {
		return race{rival: device, refusal: err}
	}
	half := raceLength(time.Since(began)) / 2

	outcome := race{rival: device, donor: donor}
	var taking task.Group
	ctx, cancel := context.WithCancel(ctx)
	taking.Go(func() { outcome.asked = s.takeRandom(ctx, device, reply.GetOffer(), open.GetRemaining()) })
	task.Sleep(ctx, half)
	rivalBefore, donorBefore := s.count(device, 0), s.count(donor, 0)
	task.Sleep(ctx, half)
	cancel()
	taking.Wait()
	// Replies count only when they are whole, so on a slow link the donor is given the benefit of the doubt.
	const doubt = minCredit * pages.Size
	outcome.rivalRate = float64(s.count(device, 0)-rivalBefore) / half.Seconds()
	outcome.donorRate = float64(s.count(donor, 0)-donorBefore+doubt) / half.Seconds()
	return outcome
}

// takeRandom fetches pages and throws them away, until ctx ends or a request fails. It returns how many it asked for.
func (s *scout) takeRandom(ctx context.Context, device ids.Device, offer *catchuppb.Offer, remaining uint32) (asked int) {
	c, ask, answers := credit{size: minCredit}, s.fetch.asker(ctx, device, forever), make(chan outcome[struct{}])
	for failed := false; !failed || c.inFlight > 0; {
		for !failed && c.hasRoom() {
			get := new(catchuppb.Get)
			for range c.chunk() {
				get.Pages = append(get.Pages, rand.Uint32N(offer.GetCount()))
			}
			asked += len(get.Pages)
			c.inFlight += len(get.Pages)
			o := outcome[struct{}]{weight: len(get.Pages), ahead: c.inFlight}
			go func() {
				began := time.Now()
				_, o.err = ask(&catchuppb.Request{Remaining: remaining, State: offer.GetState(), Kind: &catchuppb.Request_Get{Get: get}})
				o.roundTrip = max(time.Since(began), 1)
				answers <- o
			}()
		}
		o := <-answers
		c.answered(o.weight, o.ahead, o.roundTrip)
		c.inFlight -= o.weight
		failed = failed || o.err != nil
	}
	return asked
}
