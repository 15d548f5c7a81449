package mesh

import (
	"testing"

	"github.com/strandline/strandline/internal/network/link"
)

func TestTheBulkLaneTakesOneMessageOfTheLargestSize(t *testing.T) {
	simulate(t, func(t *testing.T) {
		_, addresses := startRelays(t, 1)
		a := startDevice(t, "a", relayedOnly).join(addresses, false, "b")
		largest := make([]byte, link.MaxMessage)
		for sent := range int64(2) {
			if a.Send(idOf("b"), link.Message{Lane: link.Bulk, Data: largest}); a.counted().dropped != sent {
				t.Fatalf("of %d messages, %d were dropped", sent+1, a.counted().dropped)
			}
		}
	})
}
