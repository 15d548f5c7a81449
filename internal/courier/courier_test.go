package courier

import (
	"errors"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/strandline/strandline/internal/council"
	"github.com/strandline/strandline/internal/failure"
	"github.com/strandline/strandline/internal/ids"
	"github.com/strandline/strandline/internal/lab/bubble"
	"github.com/strandline/strandline/internal/link"
	"github.com/strandline/strandline/internal/wire"
)

func TestLeaderIsBelievedWhileAMajorityHasNotGonePastItsTerm(t *testing.T) {
	voters := []ids.Device{{1}, {2}, {3}}
	cases := map[string]struct {
		terms    []uint64 // the first voter claims to lead
		believed bool
	}{
		"one voter is stuck in a later term": {[]uint64{5, 5, 6}, true},
		"a majority has gone on":             {[]uint64{5, 6, 6}, false},
		"one has gone on and one is silent":  {[]uint64{5, 6}, false},
		"one lags and one is silent":         {[]uint64{5, 4}, true},
		"the leader is alone":                {[]uint64{5}, false},
	}
	for name, want := range cases {
		c := New(Options{Council: council.New(0, 0, voters...), Heard: func(ids.Device, *wire.Standing) {}})
		for i, term := range want.terms {
			c.Standing(voters[i], &wire.Standing{Term: term, Voting: true, Leading: i == 0, ProbeSent: c.probe(wire.Probe_CURIOUS).GetProbe().GetSent()})
		}
		if believed := c.Leader() == voters[0]; believed != want.believed {
			t.Errorf("%s: believed is %v", name, believed)
		}
	}
}

func TestVerdictThatNobodyAwaitsIsNoSignOfLife(t *testing.T) {
	c := New(Options{})
	c.route = route{leader: ids.Device{1}, term: 1}
	c.Verdicts(c.route.leader, &wire.Verdicts{Index: 9, Verdicts: []*wire.Verdict{{Sequence: 1}}})
	if !c.heard.IsZero() {
		t.Fatal("the leader counts as heard")
	}
}

func TestOnlyARecentFeedSparesTheProbe(t *testing.T) {
	for age, spared := range map[time.Duration]bool{0: true, 2 * freshFor: false} {
		voter := ids.Device{1}
		probes := 0
		var c *Courier
		c = New(Options{Council: council.New(0, 0, voter), Heard: func(ids.Device, *wire.Standing) {}, Send: func(_ ids.Device, _ link.Lane, e *wire.Envelope) {
			probes++
			c.Standing(voter, &wire.Standing{Term: 1, Voting: true, Leading: true, ProbeSent: e.GetProbe().GetSent()})
		}})
		c.route, c.heard, c.vouched = route{voter, 1}, time.Now().Add(-5*freshFor), time.Now().Add(-5*freshFor)
		c.fed.Store(new(time.Now().Add(-age)))
		err := c.insist(t.Context(), nil, func(ids.Device) attempt { return attempt{} }, func() (bool, error) { return true, nil })
		if err != nil || (probes == 0) != spared {
			t.Errorf("fed %v ago: %d probes, %v", age, probes, err)
		}
	}
}

func TestSlowAnswersSlowResendsOnlyForAWhile(t *testing.T) {
	voter := ids.Device{1}
	c := New(Options{Council: council.New(0, 0, voter), Heard: func(ids.Device, *wire.Standing) {}})
	c.born = c.born.Add(-time.Second) // so that a probe sent at birth is answered a second late
	c.Standing(voter, &wire.Standing{Term: 1, Voting: true, Leading: true, ProbeSent: c.mark})
	if got := c.suspicion(); got < time.Second {
		t.Errorf("after a slow answer, suspicion starts at %v", got)
	}
	c.lagged = c.lagged.Add(-2 * GiveUpAfter)
	if got := c.suspicion(); got != minSuspicion {
		t.Errorf("long after it, suspicion starts at %v", got)
	}
}

func TestProbesDoNotPileUpBehindAPathThatIsNotOpen(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		open, closed := ids.Device{1}, ids.Device{2}
		probes := map[ids.Device]int{}
		c := New(Options{
			Council: council.New(0, 0, open, closed), LookUp: func() {},
			Send:   func(to ids.Device, _ link.Lane, _ *wire.Envelope) { probes[to]++ },
			Unsent: func(to ids.Device, _ link.Lane) int { return map[ids.Device]int{closed: probes[closed]}[to] },
		})
		if err := c.Find(t.Context()); err == nil || probes[closed] != 1 || probes[open] < 5 {
			t.Errorf("sent %d and %d probes: %v", probes[closed], probes[open], err)
		}
	})
}

func TestSearchEndsWithinFiveSecondsAtACrowdedRelayToo(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		for crowded, least := range map[bool]time.Duration{false: GiveUpAfter, true: 4500 * time.Millisecond} {
			c := New(Options{
				Council: council.New(0, 0, ids.Device{1}), Send: func(ids.Device, link.Lane, *wire.Envelope) {},
				LookUp: func() {}, Unsent: func(ids.Device, link.Lane) int { return 0 }, Crowded: func() bool { return crowded },
			})
			began := time.Now()
			err := c.Find(t.Context())
			if took := time.Since(began); !errors.Is(err, failure.NoQuorum) || took < least || took > least+time.Second/4 || strings.Contains(err.Error(), "crowd") != crowded {
				t.Errorf("crowded %v: %v after %v", crowded, err, took)
			}
		}
	})
}

// threeVoters answer probes after 50 ms, the second a little sooner than the third.
type threeVoters struct {
	*Courier
	probes     [3]atomic.Int32
	secondAway atomic.Bool
	// handshake is how long a probe waits to leave.
	handshake atomic.Int64
}

func newThreeVoters(firstLeads bool) *threeVoters {
	v := new(threeVoters)
	v.Courier = New(Options{
		Council: council.New(0, 0, ids.Device{1}, ids.Device{2}, ids.Device{3}), LookUp: func() {},
		Heard: func(ids.Device, *wire.Standing) {}, Unsent: func(ids.Device, link.Lane) int { return int(v.handshake.Load()) },
		Send: func(to ids.Device, _ link.Lane, e *wire.Envelope) {
			if v.probes[to[0]-1].Add(1); to[0] != 2 || !v.secondAway.Load() {
				time.AfterFunc(time.Duration(50+to[0])*time.Millisecond+time.Duration(v.handshake.Load()), func() {
					v.Standing(to, &wire.Standing{Term: 1, Voting: true, Leading: firstLeads && to[0] == 1, ProbeSent: e.GetProbe().GetSent()})
				})
			}
		},
	})
	return v
}

func TestAWakingDeviceAsksABareMajorityUntilSomethingChanges(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		v := newThreeVoters(true)
		wake := func(wantSecond, wantThird int32, within time.Duration) {
			t.Helper()
			v.Forget()
			began := time.Now()
			err := v.Find(t.Context())
			took := time.Since(began)
			time.Sleep(time.Minute)
			if second, third := v.probes[1].Swap(0), v.probes[2].Swap(0); err != nil || took > within || second != wantSecond || third != wantThird {
				t.Errorf("%v after %v, with %d and %d probes to the followers", err, took, second, third)
			}
		}
		wake(1, 1, 60*time.Millisecond)
		wake(1, 0, 60*time.Millisecond)
		v.handshake.Store(int64(time.Second))
		wake(1, 0, 1060*time.Millisecond)
		v.handshake.Store(0)
		v.mu.Lock()
		v.route.term-- // there has been an election since
		v.mu.Unlock()
		wake(1, 1, 60*time.Millisecond)
		v.secondAway.Store(true)
		wake(2, 1, 300*time.Millisecond)
		wake(0, 1, 60*time.Millisecond)
	})
}

func TestProbesSlowDownWhileVotersAnswerButNoneLeads(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		v := newThreeVoters(false)
		if err := v.Find(t.Context()); err == nil || v.probes[0].Load() > 8 {
			t.Errorf("%d rounds of probes: %v", v.probes[0].Load(), err)
		}
		time.Sleep(time.Second)
	})
}
