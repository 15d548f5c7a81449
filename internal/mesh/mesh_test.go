package mesh

import (
	"bytes"
	"encoding/binary"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/strandline/strandline/internal/link"
)

func TestEveryLaneKeepsOrderAndContent(t *testing.T) {
	t.Parallel()
	_, relays := startRelays(t, 2)
	a, b := pair(t, relays, relayedOnly)
	random := rand.NewChaCha8([32]byte{1})
	sizes := []int{0, 1, 100, 1 << 10, liveRecord, bulkRecord, 200_000}
	var sent [link.Bulk + 1][][]byte
	count := 0
	for range 2 {
		for lane := link.Urgent; lane <= link.Bulk; lane++ {
			for _, size := range sizes {
				message := make([]byte, size)
				_, _ = random.Read(message[min(size, 1):])
				sent[lane] = append(sent[lane], message)
				a.Send(b.id, lane, message)
				count++
			}
		}
	}
	for range count {
		got := b.next(t)
		if got.from != a.id || !bytes.Equal(got.message, sent[got.lane][0]) {
			t.Fatalf("lane %d: got %d bytes, want %d", got.lane, len(got.message), len(sent[got.lane][0]))
		}
		sent[got.lane] = sent[got.lane][1:]
	}
	if path := a.Path(b.id); path.Kind != "relayed" || path.RoundTrip == 0 {
		t.Errorf("path = %+v", path)
	}
}

func TestGoingDirectLosesNothing(t *testing.T) {
	t.Parallel()
	_, relays := startRelays(t, 1)
	a, b := pair(t, relays, Options{})
	sent, began := uint32(0), time.Now()
	for after := 0; after < 100; sent++ {
		a.Send(b.id, link.Urgent+link.Lane(sent%3), binary.BigEndian.AppendUint32(nil, sent))
		time.Sleep(time.Millisecond)
		if a.Path(b.id).Kind == "direct" && b.Path(a.id).Kind == "direct" {
			after++
		} else if time.Since(began) > 2*time.Second {
			t.Fatalf("still %+v", a.Path(b.id))
		}
	}
	seen := map[uint32]bool{}
	for range sent {
		seen[binary.BigEndian.Uint32(b.next(t).message)] = true
	}
	if len(seen) != int(sent) {
		t.Errorf("%d distinct messages of %d", len(seen), sent)
	}
	eventually(t, 2*time.Second, "bulk goes direct too", func() bool { return a.metrics.direct.Load() == 2 })
}
