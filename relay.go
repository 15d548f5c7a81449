package strandline

import "github.com/strandline/strandline/internal/network/relay"

// RelayConfig says how to run a relay. It needs Dir, which keeps the relay's key and pass, and Listen, a HOST:PORT.
type RelayConfig = relay.Config

// Relay forwards encrypted circuits between devices, as `strandline relay` does. Hand out its Address, and Close it when done.
type Relay = relay.Server

// StartRelay runs a relay inside this program.
func StartRelay(c RelayConfig) (*Relay, error) { return relay.Start(c) }
