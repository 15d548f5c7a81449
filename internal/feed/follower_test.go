package feed

import (
	"testing"
	"time"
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
