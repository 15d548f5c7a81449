package relaycost

import (
	"context"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"log"
	"net/netip"
	"os/exec"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/lab/crowd"
	"github.com/strandline/strandline/internal/lab/rig"
	"github.com/strandline/strandline/internal/network/datagram"
	"github.com/strandline/strandline/internal/network/link"
)

// Coturn gets the same phones, servers, messages and checks as the relay. Each phone has an allocation with a channel
// to each of its servers (RFC 8656). Nothing is sealed or acknowledged, which is coturn's best case, nor resent.

// measureCoturn returns the messages a second that coturn carries to and from servers on a core.
func (s *Scenario) measureCoturn(ctx context.Context, env rig.Env, core int) (float64, error) {
	free, err := datagram.Listen("127.0.0.1:0")
	if err != nil {
		return 0, err
	}
	address := free.Local()
	_ = free.Close()
	server := exec.CommandContext(ctx, "turnserver", "-n", "--no-auth", "--no-cli", "--no-tcp", "--no-tls", "--no-dtls", "--no-tcp-relay",
		"--listening-ip", "127.0.0.1", "--listening-port", fmt.Sprint(address.Port()), "--relay-ip", "127.0.0.2", "--min-port", "20000",
		"--allow-loopback-peers", "--relay-threads", "0", "--log-file", "stdout",
		"--pidfile", filepath.Join(env.Dir, "coturn.pid"), "--userdb", filepath.Join(env.Dir, "coturn.db"))
	server.SysProcAttr = rig.Tethered()
	if err := server.Start(); err != nil {
		return 0, fmt.Errorf("start Debian's coturn: %w", err)
	}
	process := &relay{Cmd: server}
	defer process.stop()
	if err := rig.Confine(server.Process.Pid, core); err != nil {
		return 0, err
	}
	n := s.newNetwork(env)
	serving, stop := context.WithCancel(ctx)
	defer stop()
	for _, d := range n.servers {
		err = errors.Join(err, d.startTURNPeer(serving))
	}
	if err != nil {
		return 0, err
	}
	if err := crowd.Each(ctx, n.phones, func(_ context.Context, d *device) error { return d.startTURNClient(serving, address, n) }); err != nil {
		return 0, err
	}
	rate := capacity(toServers, s.From, s.Most, func(p pattern, rate float64) Trial {
		t := n.trial(ctx, process, p, rate, s.Trial)
		log.Printf("coturn: %+v", t)
		return t
	})
	if wrong := n.wrong.Load(); wrong > 0 {
		return 0, fmt.Errorf("coturn altered, repeated or misdelivered %d messages", wrong)
	}
	return rate, nil
}

// listen gives a device a plain socket until the context ends.
func (d *device) listen(ctx context.Context) (err error) {
	if d.socket, err = datagram.Listen("127.0.0.1:0"); err == nil {
		context.AfterFunc(ctx, func() { _ = d.socket.Close() })
	}
	return err
}

// startTURNPeer has a server answer each question at the address that it came from.
func (d *device) startTURNPeer(ctx context.Context) error {
	if err := d.listen(ctx); err != nil {
		return err
	}
	var answers []datagram.Packet
	var from datagram.Endpoint
	d.send = func(_ ids.Device, m link.Message) {
		answers = append(answers, datagram.Packet{Data: m.Data, Peer: from})
	}
	go d.socket.Serve(func(packets []datagram.Packet) {
		answers = answers[:0]
		for _, p := range packets {
			if phone, ok := d.allocations.Load(p.Peer.Addr); ok {
				from = p.Peer
				d.Receive(phone.(ids.Device), link.Urgent, p.Data)
			}
		}
		d.socket.Write(answers)
	})
	return nil
}

// turnEnd is what a device has in place of a mesh when it uses coturn.
type turnEnd struct {
	socket datagram.Socket
	// allocations tells a server which phone has each relayed address.
	allocations sync.Map
}

const (
	stunHeader, stunCookie                    = 20, 0x2112A442
	allocate, channelBind, success            = 0x0003, 0x0009, 0x0100
	channelNumber, peerAddress                = 0x000C, 0x0012
	relayedAddress, requestedTransport, byUDP = 0x0016, 0x0019, 17
	channelHeader, firstChannel               = 4, 0x4000
)

func (d *device) startTURNClient(ctx context.Context, coturn netip.AddrPort, n *network) error {
	if err := d.listen(ctx); err != nil {
		return err
	}
	write := func(data []byte) {
		d.socket.Write([]datagram.Packet{{Data: data, Peer: datagram.Endpoint{Addr: coturn}}})
	}
	d.send = func(to ids.Device, m link.Message) {
		write(tagged(uint16(firstChannel+slices.Index(d.peers, to)), m.Data))
	}
	responses := make(chan []byte, 8)
	go d.socket.Serve(func(packets []datagram.Packet) {
		for _, p := range packets {
			if len(p.Data) == channelHeader+messageSize {
				d.Receive(ids.Device{}, link.Urgent, p.Data[channelHeader:])
			} else if len(p.Data) >= stunHeader && len(responses) < cap(responses) {
				responses <- slices.Clone(p.Data)
			}
		}
	})
	attributes, err := request(write, responses, allocate, tagged(requestedTransport, []byte{byUDP, 0, 0, 0}))
	if err != nil || len(attributes) < 12 || binary.BigEndian.Uint16(attributes) != relayedAddress { // which coturn puts first
		return errors.Join(errors.New("coturn made no allocation"), err)
	}
	relayed := masked(attributes[4:12])
	allocation := netip.AddrPortFrom(netip.AddrFrom4([4]byte(relayed[4:])), binary.BigEndian.Uint16(relayed[2:]))
	for i, id := range d.stores {
		server := n.servers[slices.IndexFunc(n.servers, func(s *device) bool { return s.id == id })]
		server.allocations.Store(allocation, d.id)
		at := server.socket.Local()
		peer := masked(append(binary.BigEndian.AppendUint16([]byte{0, 1}, at.Port()), at.Addr().AsSlice()...))
		channel := binary.BigEndian.AppendUint32(nil, uint32(firstChannel+i)<<16)
		if _, err := request(write, responses, channelBind, append(tagged(channelNumber, channel), tagged(peerAddress, peer)...)); err != nil {
			return err
		}
	}
	return nil
}

// tagged is the form of an attribute, and of a channel's data. The value's length must be a multiple of four.
func tagged(tag uint16, value []byte) []byte {
	return append(binary.BigEndian.AppendUint32(make([]byte, 0, 4+len(value)), uint32(tag)<<16|uint32(len(value))), value...)
}

// masked hides an IPv4 address attribute behind the cookie, or reveals it (RFC 8489, section 14.2).
func masked(address []byte) []byte {
	return binary.BigEndian.AppendUint64(nil, binary.BigEndian.Uint64(address)^(stunCookie>>16<<32|stunCookie))
}

// request returns the attributes of a successful response.
func request(write func([]byte), responses <-chan []byte, method uint16, attributes []byte) ([]byte, error) {
	message := binary.BigEndian.AppendUint64(nil, uint64(method)<<48|uint64(len(attributes))<<32|stunCookie)
	message = slices.Concat(message, []byte(rand.Text()[:12]), attributes)
	for range 50 {
		write(message)
		select {
		case response := <-responses:
			if !slices.Equal(response[4:stunHeader], message[4:stunHeader]) {
				continue // it answers an earlier request
			}
			if binary.BigEndian.Uint16(response) != method|success {
				return nil, fmt.Errorf("coturn refused: %q", response[stunHeader:])
			}
			return response[stunHeader:], nil
		case <-time.After(200 * time.Millisecond):
		}
	}
	return nil, errors.New("coturn doesn't answer")
}
