package netlab

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/netip"
	"os"
	"os/exec"
	"slices"
	"strings"
	"sync/atomic"
)

// Host is one namespace. Any number of processes may run in it, and share its addresses, NAT and link.
type Host struct {
	lab       *Lab
	name      string
	nat       NAT
	namespace *os.File
	tun       tun
	up, down  lines

	sentBytes, sentPackets, receivedBytes, receivedPackets atomic.Int64

	// The lab's lock guards the rest.
	public    netip.Addr
	local     netip.Addr
	link      Link
	shared    bool
	cut       Direction
	listeners []net.Listener
}

// Direction is one or both ways of a host's link.
type Direction uint8

// The directions.
const (
	Outbound Direction = 1 << iota
	Inbound
	Both = Outbound | Inbound
)

// Traffic counts what has crossed a host's link, IP headers included. A train of packets counts as one.
type Traffic struct{ SentBytes, SentPackets, ReceivedBytes, ReceivedPackets int64 }

// AddHost makes a namespace and connects it.
func (l *Lab) AddHost(name string, nat NAT, link Link) (*Host, error) {
	namespace, err := newNamespace()
	if err != nil {
		return nil, fmt.Errorf("make a namespace for %s: %w", name, err)
	}
	return l.attach(&Host{lab: l, name: name, nat: nat, link: link, namespace: namespace})
}

// AddSelf makes a host of this process's own namespace, so that the sockets it opens are in the lab.
// It is shared, as by [Host.Share]. The process must have been through Isolate.
func (l *Lab) AddSelf(name string, nat NAT, link Link) (*Host, error) {
	if !isolated() {
		return nil, errors.New("this process still shares the machine's network")
	}
	namespace, err := os.Open("/proc/self/ns/net")
	if err != nil {
		return nil, err
	}
	return l.attach(&Host{lab: l, name: name, nat: nat, link: link, namespace: namespace, shared: true})
}

func (l *Lab) attach(h *Host) (*Host, error) {
	err := fmt.Errorf("no NAT kind %q: use one of %v", h.nat, NATs)
	if slices.Contains(NATs, h.nat) {
		err = h.Do(func() (err error) { h.tun, err = openTUN("wan"); return err })
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("connect %s: %w", h.name, err), h.namespace.Close())
	}
	l.mu.Lock()
	l.assign(h)
	// Both ways wander together. Apart, the round trip would seldom be near either end of its range.
	seed := rand.NewPCG(l.seed, uint64(wireCount+len(l.hosts))).Uint64()
	h.up.whole.seed, h.down.whole.seed = seed, seed
	l.hosts = append(l.hosts, h)
	err = errors.Join(l.tuneOffload(), l.wires[len(l.hosts)%len(l.wires)].watch(h))
	l.mu.Unlock()
	return h, errors.Join(err, h.configure())
}

// configure applies the host's present public address.
func (h *Host) configure() error {
	h.lab.mu.Lock()
	public, local := h.public, h.nat.localAddress(h.public)
	h.local = local
	h.lab.mu.Unlock()
	script := fmt.Sprintf(`link set lo up
link set wan up mtu 1500 txqueuelen 8192
address flush dev wan
address add %s/32 dev wan
route replace default dev wan
`, local)
	if err := h.run(script, "ip", "-4", "-batch", "-"); err != nil || h.nat == None {
		return err
	}
	if err := h.run(h.nat.rules(public), "nft", "-f", "-"); err != nil || h.nat != Carrier {
		return err
	}
	return h.Do(func() error {
		return os.WriteFile("/proc/sys/net/netfilter/nf_conntrack_udp_timeout_stream", []byte("30"), 0)
	})
}

func (h *Host) run(input string, command ...string) error {
	wrapped := h.Wrap(command...)
	cmd := exec.Command(wrapped[0], wrapped[1:]...)
	cmd.Stdin = strings.NewReader(input)
	if output, err := cmd.CombinedOutput(); err != nil {
		return fmt.Errorf("configure %s: %s: %w: %s", h.name, command[0], err, output)
	}
	return nil
}

func (h *Host) close() error {
	for _, l := range h.listeners {
		_ = l.Close()
	}
	return errors.Join(h.tun.close(), h.namespace.Close())
}

// Name is the name that the host was given.
func (h *Host) Name() string { return h.name }

// Public is the address that other hosts see.
func (h *Host) Public() netip.Addr {
	h.lab.mu.RLock()
	defer h.lab.mu.RUnlock()
	return h.public
}

// Local is the address that the host's own processes see. Without NAT it is the public one.
func (h *Host) Local() netip.Addr {
	h.lab.mu.RLock()
	defer h.lab.mu.RUnlock()
	return h.local
}

// Traffic returns the totals so far.
func (h *Host) Traffic() Traffic {
	return Traffic{h.sentBytes.Load(), h.sentPackets.Load(), h.receivedBytes.Load(), h.receivedPackets.Load()}
}

// SetLink changes the link for packets sent from now on.
func (h *Host) SetLink(link Link) error {
	h.lab.mu.Lock()
	defer h.lab.mu.Unlock()
	h.link = link
	return h.lab.tuneOffload()
}

// Share says that many devices run in the host. On a cellular link, each of its sockets then has a link to itself.
func (h *Host) Share() {
	h.lab.mu.Lock()
	defer h.lab.mu.Unlock()
	h.shared = true
}

// Cut silently drops all packets in the given directions, in place of any earlier cut. Cut(0) reconnects the host.
func (h *Host) Cut(d Direction) {
	h.lab.mu.Lock()
	defer h.lab.mu.Unlock()
	h.cut = d
}

// ForgetMappings empties the NAT's table, as a router's restart or a long silence does.
func (h *Host) ForgetMappings() error { return h.Do(flushConntrack) }

// Renumber moves the host to new public and local addresses, like a phone that leaves its Wi-Fi.
func (h *Host) Renumber() error {
	h.lab.mu.Lock()
	h.lab.assign(h)
	h.lab.mu.Unlock()
	return errors.Join(h.configure(), h.ForgetMappings())
}

// Wrap returns a command line that runs command in the host, as the same process. It works while the lab is open.
func (h *Host) Wrap(command ...string) []string {
	return append([]string{"nsenter", fmt.Sprintf("--net=/proc/%d/fd/%d", os.Getpid(), h.namespace.Fd()), "--"}, command...)
}

// Do calls fn on a thread that is inside the host. Sockets that fn opens stay there; goroutines that it starts do not.
func (h *Host) Do(fn func() error) error { return inNamespace(h.namespace, fn) }

// DialContext connects from inside the host to a numeric address. Dialling 127.0.0.1 reaches the host's own
// processes, whatever its link does. It fits http.Transport.
func (h *Host) DialContext(ctx context.Context, network, address string) (conn net.Conn, err error) {
	err = h.Do(func() (err error) {
		conn, err = new(net.Dialer).DialContext(ctx, network, address)
		return err
	})
	return conn, err
}

// Expose listens on a loopback address outside the lab, and forwards connections without delay to the same address
// inside the host. It returns that address, in which port 0 has become a free port.
func (h *Host) Expose(address string) (string, error) {
	if a, err := netip.ParseAddrPort(address); err != nil || !a.Addr().IsLoopback() {
		return "", fmt.Errorf("expose %q: not a loopback address and port", address)
	}
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return "", err
	}
	h.lab.mu.Lock()
	h.listeners = append(h.listeners, listener)
	h.lab.mu.Unlock()
	go func() {
		for {
			outside, err := listener.Accept()
			if err != nil {
				return
			}
			go h.forward(outside)
		}
	}()
	return listener.Addr().String(), nil
}

func (h *Host) forward(outside net.Conn) {
	defer func() { _ = outside.Close() }()
	inside, err := h.DialContext(context.Background(), "tcp", outside.LocalAddr().String())
	if err != nil {
		return
	}
	defer func() { _ = inside.Close() }()
	go func() {
		_, _ = io.Copy(inside, outside)
		_ = inside.(*net.TCPConn).CloseWrite()
	}()
	_, _ = io.Copy(outside, inside)
}
