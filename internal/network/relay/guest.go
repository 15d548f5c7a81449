package relay

import (
	"bytes"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/network/datagram"
	"github.com/strandline/strandline/internal/network/fairshare"
	"github.com/strandline/strandline/internal/network/hop"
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
	// These count its packets, for a [hop.Tally].
	received, sent, fullReceived, fullSent atomic.Uint32
	// heard is when its latest packet came, and superseded is set from when a newer connection took its reservation
	// until it is heard again.
	heard      atomic.Int64
	superseded atomic.Bool
	// proven is set once any challenge has come back. Until then, every packet may have been a replay.
	proven atomic.Bool
	// challenged is set once it has been sent a status.
	challenged atomic.Bool
	// storage is set once another connection has called it storage.
	storage atomic.Bool
	// salted is set once it has shown that it speaks version [hop.Salted].
	salted atomic.Bool
	asker
	host
	entrant

	// gone is set once the relay has forgotten the connection, for which nothing may then be held.
	gone atomic.Bool

	mu     sync.Mutex
	window window
	// at is where its packets go, and proved the latest address that has answered a challenge.
	at, proved datagram.Endpoint
	// challenge is nonzero until it has come back from the address. Until then, credit is what may be sent there.
	challenge uint64
	credit    int
	held      []hop.Frame
	// pinged and filed are the counters of the latest ping and filing that were acted on.
	pinged, filed uint64

	// The registry's lock guards these.
	standing hop.Standing
	// standsBy says that it asked for a spare place when there was none.
	standsBy bool
	// source is unknown until an address has been proved, since anyone can claim one.
	source fairshare.Source
}

// arrival is what a packet was to its connection.
type arrival struct {
	// fresh says that it has not come before, and newest that no later one has.
	fresh, newest bool
	// doubted says that the connection's address has yet to be proved, and returned that it is back at one that was.
	doubted, returned bool
}

// arrive notes an authentic packet. Only the newest moves the connection, so a replay can't. A copy that outruns its
// original does, and then the original moves it back (RFC 9000, section 9.3.2).
func (g *guest) arrive(p *datagram.Packet, counter uint64, now time.Time) (a arrival) {
	g.mu.Lock()
	defer g.mu.Unlock()
	a.fresh, a.newest = g.window.admit(counter)
	switch {
	case p.Peer == g.at:
	case p.Peer == g.proved && counter == g.window.highest:
		g.at, g.challenge, a.returned = p.Peer, 0, true
	case a.newest:
		g.at, g.challenge, g.credit = p.Peer, ids.Nonce(), 0
	}
	if !a.fresh {
		return a
	}
	if a.doubted = g.challenge != 0; a.doubted && p.Peer == g.at {
		g.credit += amplification * len(p.Data)
	}
	g.heard.Store(now.UnixNano())
	g.superseded.Store(false)
	return a
}

// isProvedAt reports whether the connection is at an address, and has shown that it receives there.
func (g *guest) isProvedAt(address datagram.Endpoint) bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.challenge == 0 && g.at == address
}

// prove takes a ping's answer to the challenge, and reports whether the ping counts.
// It does if the address is proved, and no later ping has counted.
func (g *guest) prove(from datagram.Endpoint, counter, answer uint64) bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.challenge == answer && from == g.at {
		g.challenge, g.proved = 0, from
	}
	if g.challenge != 0 || counter < g.pinged {
		return false
	}
	g.pinged = counter
	// A key outlasts the relay's memory of it, so an earlier packet may have been acted on before and forgotten.
	if !g.proven.Swap(true) {
		g.window.floor = counter
	}
	return true
}

// takeHeld returns the frames that were waiting for a proof.
func (g *guest) takeHeld(allHeld *atomic.Int32) (held []hop.Frame) {
	g.mu.Lock()
	defer g.mu.Unlock()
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
	// A session would take the packets that are held for lost, if a later one of their channel overtook them.
	overtakes := func(held hop.Frame) bool {
		return f.Type == hop.TypeSend && held.Conn == f.Conn && len(f.Body) > 0 && bytes.HasPrefix(held.Body, f.Body[:1])
	}
	if g.credit-cost >= floor && !slices.ContainsFunc(g.held, overtakes) {
		g.credit -= cost
		return g.at, true
	}
	if f.Type != hop.TypeStatus && !g.gone.Load() && len(g.held) < heldFrames && allHeld.Load() < allHeldFrames {
		held := *f
		held.Body = bytes.Clone(f.Body)
		g.held = append(g.held, held)
		allHeld.Add(1)
	}
	return g.at, false
}

func (g *guest) silentFor(now time.Time) time.Duration { return now.Sub(time.Unix(0, g.heard.Load())) }

// filesInOrder notes a packet with a filing, and reports whether none that was sent later has come before it.
func (g *guest) filesInOrder(counter uint64) bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.filed = max(g.filed, counter)
	return g.filed == counter
}
