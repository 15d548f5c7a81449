package mesh

import (
	"testing"
	"time"

	"github.com/strandline/strandline/internal/network/link"
)

func TestSendingWaitsForNeitherTheReaderNorTheWriter(t *testing.T) {
	_, relays := startRelays(t, 1)
	a, b := pair(t, relays, relayedOnly)
	a.reach(t, b.id, 10*time.Second)
	a.mu.Lock()
	unsent := make(chan int, 1)
	go func() {
		if a.Unsent(b.id, link.Steady) == 0 {
			a.Send(b.id, link.Message{Lane: link.Steady, Data: []byte("entry")})
		}
		unsent <- a.Unsent(b.id, link.Steady)
	}()
	select {
	case bytes := <-unsent:
		if bytes != len("entry") {
			t.Errorf("%d bytes are unsent", bytes)
		}
	case <-time.After(10 * time.Second):
		t.Error("it waited for the lock")
	}
	a.mu.Unlock()
	if got := b.next(t); string(got.message) != "entry" {
		t.Errorf("%q came", got.message)
	}
	eventually(t, 10*time.Second, "nothing is unsent", func() bool { return a.Unsent(b.id, link.Steady) == 0 })
}

func TestMessagesKeepTheirOrderWhetherOrNotTheMailboxTakesThem(t *testing.T) {
	simulate(t, func(t *testing.T) {
		r := startRegion(t, 1, 1)
		phone := r.phones[0]
		r.slowest(time.Second, 0)
		const count = 3 * mailboxSize
		for i := range count {
			data := []byte{0, byte(i >> 8), byte(i)}
			if i%1000 == 500 {
				data = append(data, make([]byte, mailboxLane)...)
			}
			r.hub.Send(phone.id, link.Message{Lane: link.Steady, Data: data})
		}
		for i := range count {
			if got := phone.next(t).message; int(got[1])<<8|int(got[2]) != i {
				t.Fatalf("message %d came in the place of %d", int(got[1])<<8|int(got[2]), i)
			}
		}
	})
}

func TestNothingIsUnsentOnceItsPeerHasBeenGivenUp(t *testing.T) {
	for name, end := range map[string]func(hub *device){
		"silence": func(*device) { time.Sleep(time.Minute) },
		"sleep":   func(hub *device) { hub.Suspend() },
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, func(t *testing.T) {
				r := startRegion(t, 1, 1)
				phone := r.phones[0]
				r.slowest(time.Second, 0)
				phone.Suspend()
				for range 3 {
					r.hub.Send(phone.id, link.Message{Lane: link.Steady, Data: make([]byte, 100<<10)})
				}
				if r.hub.Unsent(phone.id, link.Steady) == 0 {
					t.Fatal("nothing was unsent to begin with")
				}
				if end(r.hub); r.hub.Unsent(phone.id, link.Steady) != 0 {
					t.Errorf("%d bytes are unsent", r.hub.Unsent(phone.id, link.Steady))
				}
			})
		})
	}
}
