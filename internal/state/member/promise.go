package member

import (
	"time"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/basics/timing"
	"github.com/strandline/strandline/internal/network/link"
)

// A call or a reply may take any time to cross a slow link, and only its sender can tell that from silence.
// So the sender vouches for it, a few seconds at a time.
const (
	firstLook = 250 * time.Millisecond
	lookEvery = time.Second
	vouchFor  = 3 * lookEvery
)

// Promise tells a caller to expect its reply, or another promise, within a time.
type Promise func(within time.Duration)

// PromiseWhileSending makes promises for as long as a message that has just been sent is crossing, and wanted says that
// they are of use. Then it calls done. It doesn't block.
func (d *Device) PromiseWhileSending(to ids.Device, lane link.Lane, size int, wanted func() bool, promise Promise, done func()) {
	vouch(link.Follow(d.Network, to, lane, size), firstLook, wanted, promise, done)
}

func vouch(t *link.Transit, after time.Duration, wanted func() bool, promise Promise, done func()) {
	time.AfterFunc(after, func() {
		if !wanted() {
			done()
			return
		}
		underWay, moving := t.Look(timing.GiveUp)
		if underWay && moving {
			promise(vouchFor)
		}
		if underWay {
			vouch(t, min(2*after, lookEvery), wanted, promise, done)
		} else {
			done()
		}
	})
}
