package mesh

import (
	"testing"
	"time"

	"github.com/strandline/strandline/internal/network/link"
)

func TestAPaymentAndItsVerdictTakeOnePacketEach(t *testing.T) {
	simulate(t, func(t *testing.T) {
		const payments, commit = 100, 4*hubDelay + 5*time.Millisecond
		r := startRegion(t, 1, 1)
		phone := r.phones[0]
		r.slowest(time.Second, 0)
		sent := func() int { return int(phone.counted().sentPackets + r.hub.counted().sentPackets) }
		before := sent()
		for range payments {
			phone.Send(r.hub.id, link.Message{Lane: link.Urgent, Data: []byte("payment")})
			r.hub.next(t)
			time.Sleep(commit)
			r.hub.Send(phone.id, link.Message{Lane: link.Urgent, Data: []byte("verdict"), Reply: true})
			phone.next(t)
			time.Sleep(time.Second)
		}
		if packets := sent() - before; packets > 2*payments*11/10 {
			t.Errorf("%d payments took %d packets", payments, packets)
		}
	})
}
