package voting

import (
	"testing"
	"time"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/commit/courier"
	"github.com/strandline/strandline/internal/lab/bubble"
)

func TestAFollowerRemembersOnlyThoseWhoMayStillBeAsking(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		var w askers
		for member := range byte(100) {
			time.Sleep(courier.ProbeLife / 2)
			w.note(asker{from: ids.Device{member}})
			w.note(asker{from: ids.Device{member}})
		}
		if kept := w.take(); len(kept) != 2 || kept[1].from != (ids.Device{99}) {
			t.Errorf("it keeps %v", kept)
		}
	})
}
