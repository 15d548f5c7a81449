//go:build namespaces

package mesh

import (
	"context"
	"fmt"
	"net"
	"net/netip"
	"os"
	"os/exec"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"golang.org/x/net/dns/dnsmessage"

	"github.com/strandline/strandline/internal/lab/netlab"
	"github.com/strandline/strandline/internal/network/relay"
)

// closed runs a test in a process of its own, whose network has only loopback. Devices there use the kernel's UDP,
// TCP and firewall, and Go's resolver, as they do in the field.
func closed(t *testing.T, test func(*testing.T)) {
	const mark = "STRANDLINE_CLOSED_TEST"
	if os.Getenv(mark) != "" {
		check(t, netlab.Isolate())
		shell(t, "ip address add 198.18.0.0/24 dev lo; ip address add 2001:2::1 dev lo; ip address add 2001:2::2 dev lo")
		test(t)
		return
	}
	t.Parallel()
	cmd := exec.CommandContext(t.Context(), os.Args[0], "-test.v", "-test.run", "^"+strings.ReplaceAll(regexp.QuoteMeta(t.Name()), "/", "$/^")+"$")
	cmd.Env = append(os.Environ(), mark+"=1")
	output, err := cmd.CombinedOutput()
	if t.Log(string(output)); err != nil || !strings.Contains(string(output), "--- PASS: "+t.Name()) {
		t.Fail()
	}
}

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// shell runs a script, in a lab's host if it is given that host's wrapper.
func shell(t *testing.T, script string, wrapper ...string) {
	t.Helper()
	command := slices.Concat(wrapper, []string{"sh", "-ec", script})
	if output, err := exec.Command(command[0], command[1:]...).CombinedOutput(); err != nil {
		t.Fatalf("%s: %v: %s", script, err, output)
	}
}

// drop silently loses the packets that any of some nftables expressions matches.
func drop(t *testing.T, matches ...string) {
	t.Helper()
	shell(t, "nft add table inet test; nft 'add chain inet test input { type filter hook input priority 0; }'")
	for _, match := range matches {
		shell(t, fmt.Sprintf("nft 'add rule inet test input %s drop'", match))
	}
}

// These are addresses of a closed network. Nothing listens at nowhere.
const (
	here, there, nowhere = "198.18.0.1", "198.18.0.2", "198.18.0.9"
	here6, nowhere6      = "2001:2::1", "2001:2::2"
	relayName, relayPort = "relay.test", "4710"
)

func startRelayAt(t *testing.T, ip string) *testRelay {
	return startRelay(t, relay.Config{Dir: t.TempDir(), Listen: net.JoinHostPort(ip, relayPort)})
}

// at returns the relay's address with another host in it.
func (r *testRelay) at(host string) []string {
	a := r.address
	a.HostPort = net.JoinHostPort(host, relayPort)
	return []string{a.String()}
}

// startMember starts a device that listens as a node does, and has one peer.
func startMember(t *testing.T, name, peer string, relays []string) *device {
	return startDevice(t, name, Options{Listen: ":0", RelayedOnly: true}).join(relays, name == "server", peer)
}

func (d *device) port() uint16 { return d.socket().Local().Port() }

// names is a closed network's DNS server.
type names struct {
	mu sync.Mutex
	// records are by name. Questions of a kind that is in delays are answered so late.
	records map[string][]string
	delays  map[dnsmessage.Type]time.Duration
	asked   int
}

func startNames(t *testing.T, delays map[dnsmessage.Type]time.Duration) *names {
	server, err := net.ListenPacket("udp", "127.0.0.1:0")
	check(t, err)
	t.Cleanup(func() { server.Close() })
	net.DefaultResolver.PreferGo = true
	net.DefaultResolver.Dial = func(context.Context, string, string) (net.Conn, error) {
		return net.Dial("udp", server.LocalAddr().String())
	}
	n := &names{records: map[string][]string{}, delays: delays}
	go func() {
		for buffer := make([]byte, 1500); ; {
			size, client, err := server.ReadFrom(buffer)
			var m dnsmessage.Message
			if err != nil || m.Unpack(buffer[:size]) != nil {
				return
			}
			delay := n.answer(&m)
			reply, _ := m.Pack()
			time.AfterFunc(delay, func() { _, _ = server.WriteTo(reply, client) })
		}
	}()
	return n
}

func (n *names) answer(m *dnsmessage.Message) (delay time.Duration) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.asked++
	q := m.Questions[0]
	ips := n.records[strings.TrimSuffix(q.Name.String(), ".")]
	if m.Response, m.RecursionAvailable = true, true; ips == nil {
		m.RCode = dnsmessage.RCodeNameError
	}
	for _, text := range ips {
		header := dnsmessage.ResourceHeader{Name: q.Name, Class: q.Class}
		if ip := netip.MustParseAddr(text); ip.Is4() && q.Type == dnsmessage.TypeA {
			m.Answers = append(m.Answers, dnsmessage.Resource{Header: header, Body: &dnsmessage.AResource{A: ip.As4()}})
		} else if ip.Is6() && q.Type == dnsmessage.TypeAAAA {
			m.Answers = append(m.Answers, dnsmessage.Resource{Header: header, Body: &dnsmessage.AAAAResource{AAAA: ip.As16()}})
		}
	}
	return n.delays[q.Type]
}

func (n *names) point(name string, ips ...string) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.records[name] = ips
}

func (n *names) questions() int {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.asked
}
