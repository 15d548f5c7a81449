// Package bubble runs tests of whole nodes on a virtual clock.
package bubble

import (
	"runtime"
	"sync"
	"testing"
	"testing/synctest"
)

// Test is [synctest.Test], on one core if the race detector is on. In Go 1.26 a bubble's timers share one context of the
// detector, which crashes if two threads fire timers at once (go.dev/issue/78156). It finds races on one core too.
// The limit is the whole process's, so tests on the real clock must not run in parallel with these.
func Test(t *testing.T, test func(*testing.T)) {
	t.Helper()
	if detectsRaces {
		defer useOneCore()()
	}
	synctest.Test(t, test) //nolint:forbidigo // the one place
}

// oneCore counts the tests that need it, since they may run in parallel.
var oneCore struct {
	sync.Mutex
	users, before int
}

func useOneCore() (release func()) {
	oneCore.Lock()
	defer oneCore.Unlock()
	if oneCore.users++; oneCore.users == 1 {
		oneCore.before = runtime.GOMAXPROCS(1)
	}
	return func() {
		oneCore.Lock()
		defer oneCore.Unlock()
		if oneCore.users--; oneCore.users == 0 {
			runtime.GOMAXPROCS(oneCore.before)
		}
	}
}
