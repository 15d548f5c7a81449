//go:build namespaces

package mesh

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"io"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/strandline/strandline/internal/network/link"
)

// passOnlyTheName stands at one address as a proxy for another. It takes TLS for the relay's name, and counts what else comes.
func passOnlyTheName(t *testing.T, front, behind string) (nameless *atomic.Int32) {
	listener, err := net.Listen("tcp", net.JoinHostPort(front, relayPort))
	check(t, err)
	t.Cleanup(func() { listener.Close() })
	nameless = new(atomic.Int32)
	serve := func(caller net.Conn) {
		defer caller.Close()
		hello := make([]byte, 4096)
		n, err := caller.Read(hello)
		if err != nil {
			return
		} else if !bytes.Contains(hello[:n], []byte(relayName)) {
			nameless.Add(1)
			return
		}
		if relay, err := net.Dial("tcp", net.JoinHostPort(behind, relayPort)); err == nil {
			go func() {
				_, _ = io.Copy(relay, io.MultiReader(bytes.NewReader(hello[:n]), caller))
				relay.Close()
			}()
			_, _ = io.Copy(caller, relay)
		}
	}
	go func() {
		for caller, err := listener.Accept(); err == nil; caller, err = listener.Accept() {
			go serve(caller)
		}
	}()
	return nameless
}

func TestEveryDialNamesTheRelay(t *testing.T) {
	closed(t, func(t *testing.T) {
		startNames(t, nil).point(relayName, here)
		r, nameless := startRelayAt(t, there), passOnlyTheName(t, here, there)
		server, laptop := startMember(t, "server", "laptop", r.at(there)), startMember(t, "laptop", "server", r.at(relayName))
		laptop.reach(t, server.id, 10*time.Second)
		check(t, r.Close())
		time.Sleep(3 * time.Second)
		startRelay(t, r.config)
		if laptop.reach(t, server.id, 10*time.Second); nameless.Load() > 0 {
			t.Error(nameless.Load(), "hellos had no name")
		}
	})
}

// The peer goes on sending, so a device whose own packets are dropped hears the relay all the while.
func TestABlockOfUDPInEitherDirectionSoonLeadsToTCP(t *testing.T) {
	for name, match := range map[string]string{"outbound": "udp sport", "inbound": "udp dport"} {
		t.Run(name, func(t *testing.T) {
			closed(t, func(t *testing.T) {
				r := startRelayAt(t, here)
				server, phone := startMember(t, "server", "phone", r.at(here)), startMember(t, "phone", "server", r.at(here))
				phone.reach(t, server.id, 10*time.Second)
				drop(t, fmt.Sprint(match, " ", server.port()))
				t.Log(phone.reach(t, server.id, 12*time.Second))
			})
		})
	}
}

// Linux counts a packet with a bad checksum among those that a socket had no room for.
func TestLossThatComesWithBadChecksumsLeadsToTCP(t *testing.T) {
	closed(t, func(t *testing.T) {
		r := startRelayAt(t, here)
		server, phone := startMember(t, "server", "phone", r.at(here)), startMember(t, "phone", "server", r.at(here))
		phone.reach(t, server.id, 10*time.Second)
		drop(t, fmt.Sprint("udp length > 1000 udp dport ", phone.port()))
		raw, err := net.Dial("ip4:udp", here)
		check(t, err)
		spoilt := make([]byte, 500)
		for i, field := range []uint16{1, phone.port(), uint16(len(spoilt)), 1} {
			binary.BigEndian.PutUint16(spoilt[2*i:], field)
		}
		eventually(t, 30*time.Second, "a large answer arrives", func() bool {
			_, err := raw.Write(spoilt)
			check(t, err)
			phone.Send(server.id, link.Message{Lane: link.Urgent, Data: bytes.Repeat([]byte("?"), 3000)})
			time.Sleep(100 * time.Millisecond)
			return len(phone.echoes) > 0 && len((<-phone.echoes).message) == 3000
		})
	})
}

// The kernel splits a packet that is too large for the link, but refuses a train of them.
func TestACopyCrossesALinkTooNarrowForTrains(t *testing.T) {
	closed(t, func(t *testing.T) {
		r := startRelayAt(t, here)
		server, phone := startMember(t, "server", "phone", r.at(here)), startMember(t, "phone", "server", r.at(here))
		phone.reach(t, server.id, 10*time.Second)
		shell(t, "ip link set lo mtu 1124")
		drop(t, "tcp dport "+relayPort) // which a direct path has no recourse to
		for sent, began := 0, time.Now(); sent < 16<<20; sent += len(phone.next(t).message) {
			if server.Send(phone.id, link.Message{Lane: link.Bulk, Data: make([]byte, 200_000)}); time.Since(began) > 15*time.Second {
				t.Fatal("in 15 s it has sent only", sent, "bytes")
			}
		}
	})
}
