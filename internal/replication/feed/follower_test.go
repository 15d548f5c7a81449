package feed

import (
	"testing"
	"time"

	"github.com/strandline/strandline/internal/basics/ids"
)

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
