package mesh

import (
	"bytes"
	"testing"
	"time"

	"github.com/strandline/strandline/internal/link"
)

func (d *device) bulkSession(to *device) *session {
	p := d.awake.Load().peer(to.id)
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.current[bulk]
}

func TestADetourCarriesBulkOverTCPAndEndsWithItsSession(t *testing.T) {
	relays, addresses := startRelays(t, 1)
	phone, storage := pair(t, addresses, relayedOnly)
	phone.reach(t, storage.id, time.Minute)
	phone.Send(storage.id, link.Message{Lane: link.Bulk, Data: []byte("request")})
	storage.next(t)
	old := phone.bulkSession(storage)
	if err := old.peer.detour(old.route); err != nil {
		t.Fatal(err)
	}
	s, pages := phone.bulkSession(storage), bytes.Repeat([]byte("page"), detourAfter)
	if s.stream.Conn().OverUDP() {
		t.Fatal("bulk stayed on QUIC")
	}
	storage.Send(phone.id, link.Message{Lane: link.Bulk, Data: pages})
	if got := phone.next(t); !bytes.Equal(got.message, pages) || s.stream.Conn().Received() < uint64(len(pages)) {
		t.Errorf("%d bytes arrived, and %d over TCP", len(got.message), s.stream.Conn().Received())
	}
	connections := relays[0].Load().Connections
	s.peer.mu.Lock()
	s.finish()
	s.peer.mu.Unlock()
	eventually(t, time.Minute, "the connection is closed", func() bool { return relays[0].Load().Connections < connections })
}

func TestOnlyALossyLinkTriesADetourAndLosesNothingIfItFails(t *testing.T) {
	for _, loss := range []float64{0, 0.02} {
		t.Run("", func(t *testing.T) {
			simulate(t, func(t *testing.T) {
				wires, addresses := startWires(t, 1)
				phone, storage := pair(t, addresses, relayedOnly)
				phone.reach(t, storage.id, time.Second)
				wires[0].set(func(w *wire) { w.loss = loss })
				for range 100 {
					phone.Send(storage.id, link.Message{Lane: link.Bulk, Data: make([]byte, detourAfter/10)}) // a device sees only the loss of its own data
					storage.next(t)
					storage.Send(phone.id, link.Message{Lane: link.Bulk, Data: make([]byte, detourAfter/10)})
					phone.next(t)
				}
				p := phone.bulkSession(storage).peer
				p.mu.Lock()
				defer p.mu.Unlock()
				if p.detoured.IsZero() != (loss == 0) {
					t.Errorf("with a loss of %v, the last detour was at %v", loss, p.detoured)
				}
			})
		})
	}
}
