// Package poolclient is what a device can ask of a pool with only its address: to read it, to found a strand, and to find those
// that a recovery key opens. It needs no SQLite, so a browser can.
//
// A pool's address has the pool's voters of the day that it was printed, its relays and its token. It outlasts them all.
// Anyone who has it can pose as a host at the relays. So a device believes only a majority of voters that prove their
// descent from those, as the holder of a link does, and takes only the hosts that all of them list.
//
// A majority of former voters can sign a second line of descent, and the first keeper was a majority by itself. An address
// that was printed after their time doesn't heed them. With an earlier one, nothing tells the two lines apart, so a device
// that hears of both believes neither.
package poolclient

import (
	"crypto/hmac"
	"time"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/network/link"
	"github.com/strandline/strandline/internal/state/member"
	"github.com/strandline/strandline/internal/trust/pool"
)

// Pool is what one must know of a pool to give its hosts a guest.
type Pool struct {
	ID     ids.Strand
	Relays []string
	*pool.Table
	// ClockLead is how far [Find] found the device's clock to be ahead of every relay's.
	ClockLead time.Duration
}

// Admits reports whether a token is that of the pool's address.
func (p Pool) Admits(token []byte) bool { return p.Table != nil && hmac.Equal(token, p.Token) }

// ErrWrongAddress refuses a token that is not the pool's.
var ErrWrongAddress error = failure.New(failure.Forbidden, "the pool's address is wrong")

// CheckRoom fails unless the pool has a host that could take a new strand.
func (p Pool) CheckRoom() error {
	if p.Next(pool.Guest{}, ids.Device{}).None() {
		return ErrNoHost
	}
	return nil
}

// ErrNoHost says that none could.
var ErrNoHost error = failure.New(failure.Overloaded, "the pool has no host that is running and has room for the strand: ask its keeper to add some")

// reach opens a way to some of a pool's hosts, and returns the id under which to call them.
func (p Pool) reach(d *member.Device, hosts ...ids.Device) (errand ids.Strand, done func()) {
	errand = ids.NewStrand()
	d.Network.SetCircle(errand, link.Circle{Relays: p.Relays, Peers: hosts, Stores: hosts})
	return errand, func() { d.Network.DropCircle(errand) }
}
