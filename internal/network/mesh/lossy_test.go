package mesh

import (
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/lab/packetnet"
	"github.com/strandline/strandline/internal/network/link"
)

// committer answers each message after the time that a quorum takes.
type committer struct{ *Mesh }

func (*committer) Displaced() {}

func (c *committer) Receive(from ids.Device, _ link.Lane, message []byte) {
	time.AfterFunc(60*time.Millisecond, func() { c.Send(from, link.Message{Lane: link.Urgent, Data: message}) })
}

// onMobile connects a phone to a server that answers after a quorum's delay. The floor of a request is 170 ms.
func onMobile(t *testing.T) *device {
	const serverHost = "127.0.0.3"
	_, addresses := startRelays(t, 1)
	server := new(committer)
	var err error
	if server.Mesh, err = New(keyOf("server"), server, Options{Listen: serverHost + ":0", Sockets: socketsOf(t), RelayedOnly: true}); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { server.Close() })
	server.SetCircle(testStrand, link.Circle{Relays: addresses, Peers: []ids.Device{idOf("phone")}, Storage: true})
	worldOf(t).SetLink(serverHost, packetnet.Link{Delay: 15 * time.Millisecond})
	worldOf(t).SetLink(ownHost, packetnet.Link{Delay: 40 * time.Millisecond, Loss: 0.01})
	return startDevice(t, "phone", onOwnHost).join(addresses, false, "server").awaitHomes(t, 1)
}

// One payment in fifty loses a packet.
func TestPaymentsOnAMobileLinkHardlyWaitForALoss(t *testing.T) {
	simulate(t, func(t *testing.T) {
		const payments = 4000
		phone := onMobile(t)
		go func() {
			random := rand.New(rand.NewPCG(1, 1))
			for range payments {
				time.Sleep(time.Duration(random.ExpFloat64() * float64(100*time.Millisecond)))
				sent := binary.BigEndian.AppendUint64(nil, uint64(time.Now().UnixNano()))
				phone.Send(idOf("server"), link.Message{Lane: link.Urgent, Data: append(sent, make([]byte, 400)...)})
			}
		}()
		var waits []time.Duration
		for range payments {
			waits = append(waits, time.Since(time.Unix(0, int64(binary.BigEndian.Uint64(phone.next(t).message)))))
		}
		slices.Sort(waits)
		p99, sent := waits[payments*99/100], worldOf(t).Traffic(ownHost)
		if t.Logf("p99 %v, p99.9 %v, %+v", p99, waits[payments*999/1000], sent); p99 > 180*time.Millisecond || sent.Packets > 3*payments {
			t.Fail()
		}
	})
}

func TestAPhoneThatWakesOnAMobileLinkHardlyWaitsForALoss(t *testing.T) {
	simulate(t, func(t *testing.T) {
		const wakings = 1000
		phone := onMobile(t)
		var waits []time.Duration
		for range wakings {
			phone.Suspend()
			time.Sleep(time.Minute)
			began := time.Now()
			phone.Resume()
			for _, lane := range []link.Lane{link.Early, link.Urgent} { // a probe, and the payment
				phone.Send(idOf("server"), link.Message{Lane: lane, Data: make([]byte, 400)})
				phone.next(t)
			}
			waits = append(waits, time.Since(began))
		}
		slices.Sort(waits)
		p99 := waits[wakings*99/100]
		if t.Logf("p99 %v, slowest %v, %+v", p99, waits[wakings-10:], worldOf(t).Traffic(ownHost)); p99 > 350*time.Millisecond {
			t.Fail()
		}
	})
}
