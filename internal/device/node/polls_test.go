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
