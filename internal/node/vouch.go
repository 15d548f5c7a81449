package node

import (
	"time"

	"github.com/strandline/strandline/internal/link"
	"github.com/strandline/strandline/internal/local"
	"github.com/strandline/strandline/internal/timing"
)

// A call or a reply may take any time to cross a slow link, and only its sender can tell that from silence.
// So the sender vouches for it, a few seconds at a time.
const (
	firstLook = 250 * time.Millisecond
	lookEvery = time.Second
	vouchFor  = 3 * lookEvery
)

// vouch makes promises for as long as the message is crossing and wanted says that they are of use. It doesn't block.
func vouch(t *link.Transit, after time.Duration, wanted func() bool, promise local.Promise) {
	time.AfterFunc(after, func() {
		if !wanted() {
			return
		}
		underWay, moving := t.Look(timing.GiveUp)
		if underWay && moving {
			promise(vouchFor)
		}
		if underWay {
			vouch(t, min(2*after, lookEvery), wanted, promise)
		}
	})
}
