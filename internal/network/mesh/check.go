package mesh

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"fmt"
	"net"
	"time"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/basics/task"
	"github.com/strandline/strandline/internal/basics/timing"
	"github.com/strandline/strandline/internal/network/datagram"
	"github.com/strandline/strandline/internal/network/link"
	"github.com/strandline/strandline/internal/network/relayaddr"
)

// checkTrips is how many round trips a check gets beyond [timing.Answer]. A stream and a hello take five, and the first
// dial may be given up too soon.
const checkTrips = 10

// CheckRelay implements [link.Network]. It calls as a new device, since one that knows the relay would reach it by any
// address that works.
func (m *Mesh) CheckRelay(ctx context.Context, address string, way link.Way) error {
	a, err := relayaddr.ParseAddress(address)
	if err != nil {
		return err
	}
	host, _, _ := net.SplitHostPort(m.options.Listen) // it has been checked
	o, where := Options{Listen: net.JoinHostPort(host, "0"), RelayedOnly: true, Sockets: m.options.Sockets, Web: m.options.Web}, a.HostPort
	switch {
	case way == link.OnlyWeb && a.Web == "":
		return fmt.Errorf("relay %s: its address has no part for browsers", where)
	case way == link.OnlyWeb && o.Sockets == nil:
		o.Web, where = datagram.DialWeb, a.WebURL()
	case way == link.OnlyTCP:
		o.withoutUDP = true
	}
	_, key, _ := ed25519.GenerateKey(nil) // never fails
	stranger, err := New(key, deaf{}, o)
	if err != nil {
		return err
	}
	defer stranger.Close()
	var slowest time.Duration
	for _, r := range m.Relays(ids.Strand{}) {
		slowest = max(slowest, r.RoundTrip)
	}
	ctx, cancel := context.WithTimeout(ctx, timing.Answer+checkTrips*min(slowest, timing.AwaitPeer))
	defer cancel()
	answeredOwn := m.checkOwn(a)
	// On a bad link, or at a crowded relay, a newcomer may fail where the device's own connection works.
	if problem := stranger.awaitAdmission(ctx, a); problem != "" && (way != link.AnyWay || !answeredOwn()) {
		return fmt.Errorf("relay %s: %s", where, problem)
	}
	return nil
}

// checkOwn pings a relay if the device is using it at that address. It returns what tells whether that has answered since.
func (m *Mesh) checkOwn(a relayaddr.Address) (answered func() bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	asked := time.Now()
	if c := m.relays.WorkingAt(a); c != nil {
		c.Check(asked)
		m.kick()
	}
	return func() bool {
		m.mu.Lock()
		defer m.mu.Unlock()
		c := m.relays.WorkingAt(a)
		return c != nil && c.ReachedAt().After(asked.Add(-timing.PingGap)) // one that had just answered wasn't asked again
	}
}

// awaitAdmission calls a relay until it has taken the device, or else says what is wrong.
func (m *Mesh) awaitAdmission(ctx context.Context, a relayaddr.Address) (problem string) {
	for {
		m.mu.Lock()
		c := m.relays.Conn(a)
		c.Check(time.Now())
		m.kick()
		admitted, state := c.Admitted(), c.State(time.Now(), a)
		m.mu.Unlock()
		if admitted {
			return ""
		}
		if !task.Sleep(ctx, timing.Poll) {
			return cmp.Or(state.Problem, "no answer")
		}
	}
}

type deaf struct{}

func (deaf) Receive(ids.Device, link.Lane, []byte) {}
func (deaf) Displaced()                            {}
