package relay

import (
	"testing"
	"time"

	"github.com/strandline/strandline/internal/lab/bubble"
)

func TestStrangersCannotUseUpTheDoor(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		const perSecond = 20
		pass := Pass{1}
		d := newDoor(pass, perSecond*arrivalBytes)
		for range connectionsPerDevice {
			d.admit(Pass{2}.knock(false))
		}
		if d.admit("") {
			t.Error("strangers are not paced")
		}
		began := time.Now()
		for range connectionsPerDevice + perSecond {
			if !d.admit(pass.knock(false)) {
				t.Fatal("a caller with the pass was turned down")
			}
		}
		if took := time.Since(began).Round(time.Millisecond); took != time.Second {
			t.Errorf("a second's worth of callers took %v", took)
		}
	})
}

func TestPressingCallersPassACrowdWithinTheirShare(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		const perSecond = 20
		pass := Pass{1}
		d := newDoor(pass, perSecond*arrivalBytes)
		for range perSecond {
			d.members.Reserve()
		}
		if d.admit(pass.knock(false)) {
			t.Fatal("the door is not crowded")
		}
		admitted := 0
		for range perSecond {
			if d.admit(pass.knock(true)) {
				admitted++
			}
		}
		if admitted != connectionsPerDevice {
			t.Errorf("%d of %d pressing callers got in at once", admitted, perSecond)
		}
	})
}
