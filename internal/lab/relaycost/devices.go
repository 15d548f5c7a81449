package relaycost

import (
	"context"
	"crypto/ed25519"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/lab/crowd"
	"github.com/strandline/strandline/internal/lab/load"
	"github.com/strandline/strandline/internal/lab/rig"
	"github.com/strandline/strandline/internal/network/link"
	"github.com/strandline/strandline/internal/network/mesh"
)

// A message is whether it is an answer, its trial and number, when it was due to be sent, the start of its receiver's
// id, padding, and a checksum.
const (
	messageSize                     = 400
	atTrial, atNumber, atDue, atFor = 1, 5, 9, 17
	atChecksum                      = messageSize - 4
	// patience is how long a message may take and still count.
	patience = time.Second
)

// network is the devices and servers around the relay.
type network struct {
	phones, servers []*device
	seed            uint64
	trials          uint32
	current         atomic.Pointer[tally]
	wrong           atomic.Int64
}

// device answers every question that it gets.
type device struct {
	*mesh.Mesh
	turnEnd
	send    func(ids.Device, link.Message)
	network *network
	id      ids.Device
	key     ed25519.PrivateKey
	// peers are a phone's two servers and its partner, or a server's phones.
	peers, stores []ids.Device
	// answers is set while it has woken for them.
	answers atomic.Pointer[chan struct{}]
}

func (n *network) devices(random *rand.Rand, count int) (devices []*device) {
	for range count {
		key := ed25519.NewKeyFromSeed(fmt.Appendf(nil, "%032x", random.Uint64()))
		devices = append(devices, &device{network: n, id: ids.DeviceOf(key), key: key})
	}
	return devices
}

func (s *Scenario) newNetwork(env rig.Env) *network {
	n, random := &network{seed: env.Seed}, env.Random(0)
	n.phones, n.servers = n.devices(random, s.Devices&^1), n.devices(random, s.Servers)
	for i, d := range n.phones {
		for _, server := range []*device{n.servers[i%s.Servers], n.servers[(i+1)%s.Servers]} {
			d.peers, server.peers = append(d.peers, server.id), append(server.peers, d.id)
		}
		d.stores, d.peers = d.peers, append(d.peers, n.phones[i^1].id)
	}
	return n
}

// connect gives every device its reservation and its sessions.
func (s *Scenario) connect(ctx context.Context, env rig.Env, relay string) (*network, error) {
	n := s.newNetwork(env)
	if err := crowd.Each(ctx, slices.Concat(n.servers, n.phones), func(ctx context.Context, d *device) error {
		return d.start(ctx, "127.0.0.1", relay, slices.Contains(n.servers, d))
	}); err != nil {
		return nil, err
	}
	return n, n.each(ctx, func(d *device, ctx context.Context) error {
		for _, peer := range d.peers {
			d.Send(peer, link.Message{Lane: link.Early})
		}
		return await(ctx, "sessions", func() bool {
			return !slices.ContainsFunc(d.peers, func(peer ids.Device) bool { return d.Path(peer).Kind != link.Relayed })
		})
	})
}

func (n *network) each(ctx context.Context, do func(*device, context.Context) error) error {
	return crowd.Each(ctx, n.phones, func(ctx context.Context, d *device) error { return do(d, ctx) })
}

func (n *network) close() {
	_ = crowd.Each(context.Background(), slices.Concat(n.phones, n.servers), func(_ context.Context, d *device) error { return d.Close() })
}

func (d *device) start(ctx context.Context, host, relay string, storage bool) (err error) {
	if d.Mesh, err = mesh.New(d.key, d, mesh.Options{Listen: host + ":0", RelayedOnly: true}); err != nil {
		return err
	}
	d.send = d.Send
	d.SetCircle(ids.Strand{1}, link.Circle{Relays: []string{relay}, Peers: d.peers, Stores: d.stores, Storage: storage})
	return d.wake(ctx)
}

func (d *device) wake(ctx context.Context) error {
	d.Resume()
	if err := await(ctx, "a reservation", func() bool { return d.Relays(ids.Strand{})[0].Reserved }); err != nil {
		return fmt.Errorf("%w: %+v", err, d.Relays(ids.Strand{}))
	}
	return nil
}

func (d *device) sleep(context.Context) error {
	d.Suspend()
	return nil
}

func await(ctx context.Context, what string, holds func() bool) error {
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	for !holds() {
		if !load.SleepUntil(ctx, time.Now().Add(10*time.Millisecond)) {
			return fmt.Errorf("waiting for %s: %w", what, ctx.Err())
		}
	}
	return nil
}

func (d *device) ask(to ids.Device, t *tally, number uint32, due time.Time) {
	m := make([]byte, messageSize)
	binary.BigEndian.PutUint32(m[atTrial:], t.trial)
	binary.BigEndian.PutUint32(m[atNumber:], number)
	d.post(to, m, due)
}

func (d *device) post(to ids.Device, m []byte, due time.Time) {
	binary.BigEndian.PutUint64(m[atDue:], uint64(due.UnixNano()))
	copy(m[atFor:], to[:8])
	binary.BigEndian.PutUint32(m[atChecksum:], crc32.ChecksumIEEE(m[:atChecksum]))
	d.send(to, link.Message{Lane: link.Urgent, Data: m, Deadline: due.Add(patience), Reply: m[0] == 1})
}

// Displaced implements [link.Handler].
func (*device) Displaced() {}

// Receive checks every message.
func (d *device) Receive(from ids.Device, _ link.Lane, m []byte) {
	if len(m) == 0 {
		return // it only opened the session
	}
	if len(m) != messageSize || [8]byte(m[atFor:]) != [8]byte(d.id[:]) || binary.BigEndian.Uint32(m[atChecksum:]) != crc32.ChecksumIEEE(m[:atChecksum]) {
		d.network.wrong.Add(1)
		return
	}
	t, now, answer := d.network.current.Load(), time.Now(), m[0]
	if binary.BigEndian.Uint32(m[atTrial:]) != t.trial {
		return
	}
	if t.seen[binary.BigEndian.Uint32(m[atNumber:])].Or(1<<answer)&(1<<answer) != 0 {
		d.network.wrong.Add(1)
		return
	}
	if now.Sub(time.Unix(0, int64(binary.BigEndian.Uint64(m[atDue:])))) <= patience {
		t.messages.Add(1)
	}
	if answers := d.answers.Load(); answer == 1 && answers != nil {
		select {
		case *answers <- struct{}{}:
		default:
		}
	} else if answer == 0 {
		m[0] = 1
		d.post(from, m, now)
	}
}
