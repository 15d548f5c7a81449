package contention

import (
	"testing"
	"time"

	"github.com/strandline/strandline/internal/basics/ids"
)

func TestOnlyLosersFarFromTheFrontRest(t *testing.T) {
	const devices = "abcdefghijklmnopqrst"
	for winners, want := range map[int]map[byte]time.Duration{
		1: {'b': 0, 'c': 0, 'f': 0, 'h': 100 * ms, 't': 700 * ms},
		8: {'b': 0, 'j': 0, 't': 0},
	} {
		l := &leader{T: t, now: time.Unix(1, 0)}
		l.arrive(0, devices)
		l.run(devices, 1)
		l.arrive(100*ms, devices[1:])
		l.run(devices[1:], winners)
		for d, rest := range want {
			if got := l.Rest(ids.Device{d}); got != rest {
				t.Errorf("with %d winners, %c rests for %v, want %v", winners, d, got, rest)
			}
		}
	}
}
