package relay

import (
	"bytes"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"github.com/strandline/strandline/internal/datagram"
	"github.com/strandline/strandline/internal/hop"
	"github.com/strandline/strandline/internal/ids"
)

const (
	// amplification is how many times what an address has sent may go to it before it has shown that it receives.
	// It is the limit of RFC 9000, section 8.
	amplification = 3
	// What is over that limit waits for the proof: so many frames for one connection, and so many for all.
	heldFrames    = 32
	allHeldFrames = 16 << 10
)

// guest is all that a relay keeps for one connection.
type guest struct {
	id hop.ConnID
	hop.Identity
	// bytes counts what has been forwarded from and to it, since that was last collected.
	bytes atomic.Int64
	// heard is when its latest packet came, and superseded is set from when a newer connection took its reservation
	// until it is heard again.
	heard      atomic.Int64
	superseded atomic.Bool
	// proven is set once any challenge has come back. Until then, every packet may have been a replay.
	proven atomic.Bool
	// storage is set once it has sent a frame of a quorum's.
	storage atomic.Bool

	mu     sync.Mutex
	window window
	at     datagram.Endpoint
	// challenge is nonzero until it has come back from the address. Until then, credit is what may be sent there.
	challenge uint64
	credit    int
	held      []hop.Frame
	// gone is set once the relay has forgotten the connection, for which nothing may then be held.
	gone bool
	// pinged is the counter of the latest ping that was acted on.
	pinged uint64

	// The registry's lock guards these.
	standing hop.Standing
}

// window tells new packets from repeats, as in RFC 6479, with one word of history.
type window struct {
	highest uint64
	seen    uint64
}

func (w *window) admit(counter uint64) (fresh, newest bool) {
	if counter > w.highest {
		w.highest, w.seen = counter, w.seen<<(counter-w.highest)|1
		return true, true
	}
	bit := uint64(1) << (w.highest - counter)
	fresh = bit != 0 && w.seen&bit == 0
	w.seen |= bit
	return fresh, false
}

// arrive notes an authentic packet. Only one that is newer than all others moves the connection, so a replay can't.
func (g *guest) arrive(p *datagram.Packet, counter uint64, now time.Time) (fresh, newest, doubted bool) {
	g.mu.Lock()
	defer g.mu.Unlock()
	fresh, newest = g.window.admit(counter)
	if !fresh {
		return false, false, false
	}
	if newest && p.Peer != g.at {
		g.at, g.challenge, g.credit = p.Peer, ids.Nonce(), 0
	}
	if g.challenge != 0 && p.Peer == g.at {
		g.credit += amplification * len(p.Data)
	}
	g.heard.Store(now.UnixNano())
	g.superseded.Store(false)
	return true, newest, g.challenge != 0
}

// prove takes a ping's answer to the challenge, and returns the frames that were waiting for it.
// A ping counts if the address is proved, and no later ping has counted.
func (g *guest) prove(from datagram.Endpoint, counter, answer uint64, allHeld *atomic.Int32) (counts bool, held []hop.Frame) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.challenge == answer && from == g.at {
		g.challenge = 0
	}
	if g.challenge != 0 || counter < g.pinged {
		return false, nil
	}
	g.pinged = counter
	// A key outlasts the relay's memory of it, so an earlier packet may have been acted on before and forgotten.
	if !g.proven.Swap(true) {
		g.window.seen |= math.MaxUint64 << (g.window.highest - counter)
	}
	return true, g.takeHeld(allHeld)
}

func (g *guest) takeHeld(allHeld *atomic.Int32) (held []hop.Frame) {
	if held, g.held = g.held, nil; len(held) > 0 {
		allHeld.Add(-int32(len(held)))
	}
	return held
}

// spend returns where a frame goes, or false if it may not go yet. Its cost counts a packet of its own.
func (g *guest) spend(f *hop.Frame, allHeld *atomic.Int32) (datagram.Endpoint, bool) {
	// statusReserve is kept back for the challenge, without which the address could never be proved.
	const statusReserve = 128
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.challenge == 0 {
		return g.at, true
	}
	cost, floor := hop.DownHeader+f.Size()+hop.TagSize, statusReserve
	if f.Type == hop.TypeStatus {
		floor = 0
	}
	if g.credit-cost >= floor {
		g.credit -= cost
		return g.at, true
	}
	if f.Type != hop.TypeStatus && !g.gone && len(g.held) < heldFrames && allHeld.Load() < allHeldFrames {
		held := *f
		held.Body = bytes.Clone(f.Body)
		g.held = append(g.held, held)
		allHeld.Add(1)
	}
	return g.at, false
}

func (g *guest) silentFor(now time.Time) time.Duration { return now.Sub(time.Unix(0, g.heard.Load())) }
