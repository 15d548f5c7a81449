package feed

import (
	"testing"
	"time"

	"github.com/strandline/strandline/internal/ids"
)

// Lost messages look like a slow link, for which a follower makes allowances.
func TestASourceThatHasNoMoreGetsNoAllowance(t *testing.T) {
	now := time.Unix(100, 0)
	f := &Follower{wanted: 10, wantedAt: now.Add(-4 * time.Second)}
	if f.note(report{heard: true, advanced: true, began: 5, sourceApplied: 9}, now, 8); f.slack == 0 {
		t.Error("a source that is slowly sending should be waited for")
	}
	if f.note(report{heard: true, advanced: true, began: 8, sourceApplied: 9}, now, 9); f.slack != 0 {
		t.Errorf("a source that lags itself gets %v more", f.slack)
	}
}

func TestStraysAndLossesGetNoAllowance(t *testing.T) {
	now := time.Unix(100, 0)
	f := &Follower{wanted: 10, wantedAt: now.Add(-4 * time.Second)}
	if f.note(report{heard: true, repeated: true, began: 5}, now, 5); f.slack != 0 {
		t.Errorf("an old message earned %v", f.slack)
	}
	f.slack = maxSlack
	if f.note(report{heard: true, gap: true, began: 5}, now, 5); f.slack != 0 {
		t.Error("the follower goes on waiting for entries that later ones have overtaken")
	}
}

func TestAPreferredSourceIsLeftIfItLagsButNotIfItStalls(t *testing.T) {
	leader := ids.Device{1}
	leaves := func(waits ...time.Duration) (left bool) {
		f, now := &Follower{source: leader, favour: favour{source: leader}, wanted: 1}, time.Unix(100, 0)
		f.disappointed(now, 0)
		for _, wait := range waits {
			now, f.wanted = now.Add(wait), f.wanted+1
			left = f.disappointed(now, f.wanted-1) || left
		}
		return left
	}
	const prompt, late = 5 * time.Millisecond, 400 * time.Millisecond
	if leaves(prompt, 5*time.Second, prompt, late, late, prompt) {
		t.Error("the follower left a source that caught up after each stall")
	}
	if !leaves(prompt, late, late, late) {
		t.Error("the follower stayed with a source that never caught up")
	}
}
