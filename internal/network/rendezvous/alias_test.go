package rendezvous

import (
	"crypto/ed25519"
	"testing"
	"time"

	"github.com/strandline/strandline/internal/basics/ids"
)

func TestARecordIsNotWithdrawnFromARelayThatHasOnlyChangedItsAddress(t *testing.T) {
	key, relay, secret, now := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)), ids.Device{1}, Secret{1}, time.Now()
	p, board := NewPublisher(key, func(string) ids.Device { return relay }), new(Board)
	p.Set(secret, []string{"old"}, []byte("here"), now)
	p.Set(secret, []string{"new"}, []byte("here"), now)
	for _, address := range []string{"new", "old"} {
		_ = p.Flush(address, now, func(batch []Filing) error {
			for _, f := range batch {
				board.File(ids.DeviceOf(key), 0, f, now)
			}
			return nil
		})
	}
	if found, _ := board.find(NewSearch(secret).Tags(relay, now), now); len(found) != 1 {
		t.Fatal("the relay has", len(found), "records")
	}
}
