//go:build !race

package mesh

import (
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/lab/packetnet"
	"github.com/strandline/strandline/internal/network/link"
	"github.com/strandline/strandline/internal/network/relay"
)

// wakeAndPay has an app that has just started hear from two of three voters, and then exchange a payment with the first.
func (d *device) wakeAndPay(patience time.Duration) (paid bool) {
	for _, voter := range []string{"x", "y", "z"} {
		d.Send(idOf(voter), link.Message{Lane: link.Early, Data: append([]byte("?"), make([]byte, 60)...)})
	}
	giveUp := time.After(patience)
	for answers := 1; ; answers++ {
		select {
		case got := <-d.echoes:
			if len(got.message) > 100 {
				return true
			} else if answers == 2 {
				d.Send(got.from, link.Message{Lane: link.Urgent, Data: append([]byte("?"), make([]byte, 900)...)})
			}
		case <-giveUp:
			return false
		}
	}
}

// Its handshakes would take a minute under the race detector.
func TestCappedRelaysGoOnServingACrowdThatIsTwiceTooLarge(t *testing.T) {
	simulate(t, func(t *testing.T) {
		const crowd, perSecond = 400, 65
		var addresses []string
		for range 3 {
			addresses = append(addresses, startRelay(t, relay.Config{Bandwidth: 60_000}).Address())
		}
		for _, name := range []string{"x", "y", "z"} {
			host := startDevice(t, name, relayedOnly).join(addresses, true)
			for i := range hubStrands {
				host.SetCircle(ids.Strand{2, byte(i)}, link.Circle{Relays: addresses, Storage: true})
			}
			host.awaitHomes(t, len(addresses))
		}
		worldOf(t).SetLink(ownHost, packetnet.Link{Delay: 35 * time.Millisecond})
		var paid atomic.Int64
		var phones sync.WaitGroup
		for i := range crowd {
			phone := startDevice(t, fmt.Sprint("phone", i), onOwnHost).join(addresses, false, "x", "y", "z")
			phones.Go(func() {
				if phone.wakeAndPay(6 * time.Second) {
					paid.Add(1)
				}
				_ = phone.Close()
			})
			time.Sleep(time.Second / time.Duration(perSecond))
		}
		phones.Wait()
		if paid.Load() < crowd*2/5 { // about 255 do, and 60 if all are let in
			t.Errorf("%d of %d phones paid", paid.Load(), crowd)
		}
	})
}
