package node

import (
	"encoding/binary"
	"testing"
	"time"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/lab/bubble"
)

func TestNoFellowPassesForPresentUnasked(t *testing.T) {
	for _, fellows := range []int{2 * maxFellows, 20 * maxFellows} {
		bubble.Test(t, func(t *testing.T) {
			devices, polls := make([]ids.Device, fellows), map[ids.Device]*poll{}
			for i := range devices {
				binary.BigEndian.PutUint32(devices[i][:], uint32(i))
				polls[devices[i]] = new(poll)
			}
			began := time.Now()
			askInTurn(t.Context(), devices, polls, func(ids.Device) poll {
				time.Sleep(4 * time.Second)
				return poll{at: time.Now(), absent: true}
			})
			if !polls[devices[fellows-1]].absent || time.Since(began) > 15*time.Second {
				t.Errorf("of %d, the last is %+v after %v", fellows, polls[devices[fellows-1]], time.Since(began))
			}
		})
	}
}

func TestRoutineReportsSeekFewOfTheFellowsThatHaveStayedSilent(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		const laptops, every = 200, 20 * time.Second
		devices, polls := make([]ids.Device, 3+laptops), map[ids.Device]*poll{}
		for i := range devices {
			binary.BigEndian.PutUint32(devices[i][:], uint32(i))
			polls[devices[i]] = &poll{at: time.Now(), absent: i > 0}
		}
		present, deadHost, returned := devices[0], devices[1], devices[len(devices)-1]
		heard := func(d ids.Device) time.Time { return map[ids.Device]time.Time{returned: time.Now()}[d] }
		strands := func(d ids.Device) int { return max(1, map[ids.Device]int{deadHost: 2000}[d]) }
		for range 2 * pollLife / every {
			time.Sleep(every)
			asked := spareTheSilent(devices, polls, soughtAgain, heard, strands)
			if len(asked) != soughtAgain+2 {
				t.Fatalf("%d were asked", len(asked))
			}
			for _, d := range asked {
				polls[d].at = time.Now()
			}
			for d, p := range polls {
				if age := time.Since(p.at); age >= pollLife || age > 0 && (d == present || d == deadHost || d == returned) {
					t.Fatalf("fellow %x was last asked %v ago", d[:4], age)
				}
			}
		}
	})
}
