// Package mesh carries messages between devices, over relays and direct paths.
package mesh

import (
	"crypto/ed25519"
	"errors"
	"log/slog"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/strandline/strandline/internal/link"
)

// Options adjusts a Mesh.
type Options struct {
	// Listen is HOST:PORT. Empty means any address and a free port.
	Listen string
	// Relays are used even with no strand.
	Relays []string
	// RelayedOnly forbids direct paths.
	RelayedOnly bool
	Logger      *slog.Logger
	Metrics     prometheus.Registerer
}

// Mesh is a [link.Network].
type Mesh struct{ link.Network }

// New starts a device's networking.
func New(ed25519.PrivateKey, link.Handler, Options) (*Mesh, error) { return nil, errors.ErrUnsupported }
