package devnet

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"slices"
	"sync"
)

// These ports are below every system's ephemeral range, so no outgoing connection takes one while its process is down.
const (
	firstPort = 10000
	lastPort  = 32000
)

// claims keeps open, for each even port that this process has drawn, a socket on the next one. That warns off all other
// networks, in any process, since a port looks free until its node has started and while it is down.
var claims sync.Map

// portBook hands out loopback addresses, and remembers them in the network's folder: a relay's address is part of
// its strands, so it has to come back on the same one.
type portBook struct {
	path      string
	addresses map[string]string
}

func openPortBook(dir string) (*portBook, error) {
	b := &portBook{path: filepath.Join(dir, "ports.json"), addresses: map[string]string{}}
	text, err := os.ReadFile(b.path)
	if errors.Is(err, fs.ErrNotExist) {
		return b, nil
	}
	if err == nil {
		err = json.Unmarshal(text, &b.addresses)
	}
	if err != nil {
		return nil, fmt.Errorf("read %s: %w", b.path, err)
	}
	return b, nil
}

// address returns the address that belongs to a name, choosing a free one at first.
func (b *portBook) address(name string) (string, error) {
	if address, ok := b.addresses[name]; ok {
		return address, nil
	}
	taken := slices.Collect(maps.Values(b.addresses))
	for range 1000 {
		port := firstPort + 2*rand.N((lastPort-firstPort)/2)
		if address := loopback(port); !slices.Contains(taken, address) && claimPort(port) && free(address) {
			b.addresses[name] = address
			return address, writeJSON(b.path, b.addresses)
		}
	}
	return "", errors.New("found no free port on loopback")
}

func loopback(port int) string { return fmt.Sprintf("127.0.0.1:%d", port) }

func claimPort(port int) bool {
	socket, err := net.ListenPacket("udp", loopback(port+1))
	if err == nil {
		claims.Store(port, socket)
	}
	return err == nil
}

func free(address string) bool {
	tcp, err := net.Listen("tcp", address)
	if err != nil {
		return false
	}
	defer tcp.Close()
	udp, err := net.ListenPacket("udp", address)
	if err != nil {
		return false
	}
	defer udp.Close()
	return true
}
