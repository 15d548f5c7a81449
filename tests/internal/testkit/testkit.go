// Package testkit has the networks on which the public API is tested: real ones on loopback, and simulated ones on a virtual clock.
package testkit

import (
	"os"
	"testing"

	"github.com/strandline/strandline"
	"github.com/strandline/strandline/internal/device/node"
	"github.com/strandline/strandline/internal/disk/pages"
)

// Main is the TestMain of a package that uses a virtual clock.
func Main(m *testing.M) {
	// The shared codec's channels must be made outside any bubble.
	must(pages.Decompress(nil, pages.Compress(nil, []byte{0}), 1))
	os.Exit(m.Run())
}

// Wrap gives the public API to a node on a simulated network and disk.
func Wrap(n *node.Node) *strandline.Node { return node.Wrap(n).(*strandline.Node) }
