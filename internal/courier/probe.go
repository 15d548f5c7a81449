package courier

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/strandline/strandline/internal/council"
	"github.com/strandline/strandline/internal/ids"
	"github.com/strandline/strandline/internal/link"
	"github.com/strandline/strandline/internal/wire"
)

type answer struct {
	standing *wire.Standing
	at       time.Time
}

func (a answer) counts() bool { return time.Since(a.at) < answerLife && a.standing.GetVoting() }

// Vouched returns the voters' recent answers, if a majority has confirmed that they are still the voters.
func (c *Courier) Vouched() map[ids.Device]*wire.Standing {
	c.mu.Lock()
	defer c.mu.Unlock()
	recent := map[ids.Device]*wire.Standing{}
	for device, a := range c.answers {
		if time.Since(a.at) < trustedFor {
			recent[device] = a.standing
		}
	}
	if len(recent) < council.Majority(c.Council) {
		return nil
	}
	return recent
}

// Introduce probes a device that may know of newer voters.
func (c *Courier) Introduce(d ids.Device) {
	c.mu.Lock()
	if len(c.strangers) >= council.MaxVoters {
		c.strangers = c.strangers[1:]
	}
	c.strangers = append(c.strangers, d)
	c.mu.Unlock()
	c.ask(d, wire.Probe_INSISTENT)
}

func (c *Courier) ask(d ids.Device, need wire.Probe_Need) {
	c.mu.Lock()
	probe := c.probe(need)
	c.mu.Unlock()
	c.Send(d, link.Early, probe)
}

func (c *Courier) probe(need wire.Probe_Need) *wire.Envelope {
	return &wire.Envelope{Body: &wire.Envelope_Probe{Probe: &wire.Probe{
		Epoch: c.Council.GetEpoch(), Number: c.Council.GetNumber(), Need: need, Sent: c.mark + uint64(time.Since(c.born)),
		Reading: len(c.reads) > 0 && len(c.parcels) == 0,
	}}}
}

// Probe asks the voters who leads, unless that was just done.
func (c *Courier) Probe(need wire.Probe_Need) {
	c.mu.Lock()
	now := time.Now()
	began := cmp.Or(c.searching, now)
	searched := now.Sub(began)
	if c.waiting.IsZero() || now.Sub(c.probed) > 2*answerLife {
		c.waiting = now
	}
	// Probing slows down with the strand, or waiting devices would deepen the overload that keeps them waiting.
	if now.Sub(c.probed) < max(min(max(firstProbeGap, c.trip)+now.Sub(c.waiting)/3, lastProbeGap), min(c.recentLag(), answerLife)) ||
		searched > 0 && c.awaitsQuickest(searched) {
		c.mu.Unlock()
		return
	}
	if need == wire.Probe_EXPECTANT && c.leaderIsMissing() {
		need = wire.Probe_INSISTENT
	}
	targets, probe := council.Devices(c.Council), c.probe(need)
	switch c.spared = nil; {
	case need == wire.Probe_EXPECTANT && c.searching.IsZero() && slices.Contains(c.quickest, c.route.leader):
		// A bare majority will do if nothing has changed, and for a device that has just woken each voter is a handshake.
		targets, c.spared = c.quickest, slices.DeleteFunc(targets, func(d ids.Device) bool { return slices.Contains(c.quickest, d) })
	case searched > 0 && !c.probed.Before(began):
		// A second probe behind one that has yet to leave would only add to the crowd when the path opens.
		targets = slices.DeleteFunc(targets, func(d ids.Device) bool { return c.answers[d].at.Before(began) && c.Unsent(d, link.Early) > 0 })
	}
	if c.searching = began; need != wire.Probe_CURIOUS {
		c.probed = now
	}
	lost := searched > lookUpAfter && c.answering() < council.Majority(c.Council)
	if lost {
		targets, c.strangers = append(targets, c.strangers...), nil
	}
	c.mu.Unlock()
	for _, d := range targets {
		c.Send(d, link.Early, probe)
	}
	if lost {
		c.LookUp()
	}
}

// awaitsQuickest reports whether a search that began with a bare majority is only held up by handshakes. Asking the rest
// would add to those, and can't help yet: every majority includes one of the first.
func (c *Courier) awaitsQuickest(searched time.Duration) bool {
	overtaken := func(d ids.Device) bool {
		if a := c.answers[d]; !a.at.Before(c.searching) {
			return time.Since(a.at) > max(firstProbeGap, c.recentLag())/2
		}
		return c.Unsent(d, link.Early) == 0
	}
	return len(c.spared) > 0 && searched < 2*lookUpAfter && !slices.ContainsFunc(c.quickest, overtaken)
}

// leaderIsMissing reports whether the last probe drew answers, but found no leader.
func (c *Courier) leaderIsMissing() bool {
	return c.answering() > 0 && (c.route.leader.IsZero() || c.heard.Before(c.probed))
}

// answering counts the voters whose answers are still fresh.
func (c *Courier) answering() (n int) {
	for _, a := range c.answers {
		if a.counts() {
			n++
		}
	}
	return n
}

// Standing takes an answer to a probe.
func (c *Courier) Standing(from ids.Device, s *wire.Standing) {
	known := c.Voters()
	newest := council.Advance(c.Strand, known, s.GetCouncils(), nil)
	c.mu.Lock()
	learned := council.History(newest) == council.History(c.Council) && c.adopt(newest)
	voter := council.Has(c.Council, from) && s.GetTerm()>>council.EpochShift == c.Council.GetEpoch()
	var spared []ids.Device
	if s.GetTerm() != c.route.term || from == c.route.leader && !s.GetLeading() { // something has changed after all
		spared, c.spared = c.spared, nil
	}
	if voter {
		if at := c.dateOf(s); !at.Before(c.answers[from].at) {
			c.answers[from] = answer{s, at}
			c.noteLag(s)
			c.elect()
		}
	}
	if learned {
		c.probed = time.Time{}
	}
	c.mu.Unlock()
	for _, d := range spared {
		c.ask(d, wire.Probe_EXPECTANT)
	}
	if learned {
		c.Learned(newest)
		c.Probe(wire.Probe_EXPECTANT)
		if !voter {
			c.Introduce(from) // it may know of later councils than fitted in its answer
		}
	}
	if voter {
		c.Heard(from, s)
	}
}

// noteLag lets probes and resends slow down with the path. If they didn't, they would keep a full queue full.
func (c *Courier) noteLag(s *wire.Standing) {
	if lag := time.Since(c.born) - time.Duration(s.GetProbeSent()-c.mark); lag >= 0 && lag < GiveUpAfter {
		c.lag, c.lagged = lag, time.Now()
	}
}

// Lag is how long voters have lately taken to answer a probe, or 0 if none has been asked.
func (c *Courier) Lag() time.Duration {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.recentLag()
}

// recentLag forgets an old delay, such as that of the last election, which would slow down the next failover.
func (c *Courier) recentLag() time.Duration {
	if time.Since(c.lagged) > GiveUpAfter {
		return 0
	}
	return c.lag
}

// dateOf says when an answer counts as given. One that was long on its way says little of the present,
// unless it answers the search that is still going on, as every answer on a very slow link does.
func (c *Courier) dateOf(s *wire.Standing) time.Time {
	now, elapsed := time.Now(), s.GetProbeSent()-c.mark
	if elapsed > uint64(now.Sub(c.born)) {
		return time.Time{}
	}
	sent := c.born.Add(time.Duration(elapsed))
	if now.Sub(sent) < promptAnswer || !c.searching.IsZero() && !sent.Before(c.searching) && now.Sub(sent) < GiveUpAfter {
		return now
	}
	return sent.Add(promptAnswer)
}

// MajorityAnswers reports whether most voters have just answered a probe.
func (c *Courier) MajorityAnswers() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.answering() >= council.Majority(c.Council)
}

// Poll waits until a majority answers, without waking the strand.
func (c *Courier) Poll(ctx context.Context) error {
	for began := time.Now(); time.Since(began) < GiveUpAfter; {
		c.Probe(wire.Probe_CURIOUS)
		wait, cancel := context.WithTimeout(ctx, lastProbeGap)
		err := c.changed.Until(wait, c.MajorityAnswers)
		if cancel(); err == nil || c.MajorityAnswers() {
			return nil
		}
		if ctx.Err() != nil {
			return context.Cause(ctx)
		}
	}
	return c.noQuorum()
}
