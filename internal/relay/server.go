// Package relay forwards encrypted circuits between devices.
package relay

import (
	"context"
	"errors"
	"log/slog"

	"github.com/prometheus/client_golang/prometheus"
)

// Config says how to run a relay.
type Config struct {
	// Dir keeps the relay's key and pass.
	Dir string
	// Listen is HOST:PORT, for UDP and TCP. Port 0 picks a free one.
	Listen string
	// Announce is the HOST or HOST:PORT to print in the address, if devices can't use Listen.
	Announce string
	// MaxReservations is how many devices may be reachable here. Zero means 50,000.
	MaxReservations int
	// Bandwidth caps what the relay forwards, in bytes a second. Zero means no cap.
	Bandwidth int64
	Logger    *slog.Logger
	Metrics   prometheus.Registerer
}

// Server is a running relay.
type Server struct{}

// Start runs a relay.
func Start(Config) (*Server, error) { return nil, errors.ErrUnsupported }

// Address is what devices need to use this relay. It holds the pass.
func (s *Server) Address() string { return "" }

// Drain moves devices to other relays.
func (s *Server) Drain(context.Context) error { return nil }

// Close stops the relay.
func (s *Server) Close() error { return nil }
