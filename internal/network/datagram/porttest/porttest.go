// Package porttest gives a test ports that stay its own while nothing listens on them, as across a relay's restart.
// A port that the system chose can go to any socket on the machine as soon as it is closed.
package porttest

import (
	"fmt"
	"net"
	"os"
	"testing"
)

// Pair returns the first of two neighbours, below the ports that outgoing connections and dev networks take.
// A socket on the third holds them until the test ends, against the tests of other processes.
func Pair(t testing.TB) int {
	const first, triples = 9100, 300
	free := func(port int) bool {
		l, err := net.Listen("tcp", fmt.Sprint("127.0.0.1:", port))
		return err == nil && l.Close() == nil
	}
	for i := range triples {
		port := first + (os.Getpid()+i)%triples*3
		claim, err := net.ListenPacket("udp", fmt.Sprint("127.0.0.1:", port+2))
		if err != nil {
			continue
		}
		if t.Cleanup(func() { _ = claim.Close() }); free(port) && free(port+1) {
			return port
		}
	}
	t.Fatal("no free ports")
	return 0
}

// Address returns one such port, as a HOST:PORT on loopback.
func Address(t testing.TB) string { return fmt.Sprint("127.0.0.1:", Pair(t)) }
