package relay

import (
	"github.com/strandline/strandline/internal/ids"
	"github.com/strandline/strandline/internal/relayaddr"
)

// MaxWeight is [relayaddr.MaxWeight].
//
//go:fix inline
const MaxWeight = relayaddr.MaxWeight

// Pass is [relayaddr.Pass].
//
//go:fix inline
type Pass = relayaddr.Pass

// Address is [relayaddr.Address].
//
//go:fix inline
type Address = relayaddr.Address

// ParseAddress is [relayaddr.ParseAddress].
//
//go:fix inline
func ParseAddress(text string) (Address, error) { return relayaddr.ParseAddress(text) }

// Rank is [relayaddr.Rank].
//
//go:fix inline
func Rank(device ids.Device, relays []Address) []Address { return relayaddr.Rank(device, relays) }

// Hints is [relayaddr.Hints].
//
//go:fix inline
func Hints(relays []string, storage []ids.Device, limit int) (hints []string) {
	return relayaddr.Hints(relays, storage, limit)
}
