package relayaddr

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"math"
	"slices"

	"github.com/strandline/strandline/internal/basics/ids"
)

// Rank returns relays in the order in which a device tries them as its home, by weighted rendezvous hashing.
// Anyone can work it out, and adding or removing a relay leaves the order of the others alone.
func Rank(device ids.Device, relays []Address) []Address {
	type scored struct {
		Address
		score float64
	}
	all := make([]scored, len(relays))
	for i, a := range relays {
		sum := sha256.Sum256(append(a.Key[:], device[:]...))
		uniform := (float64(binary.BigEndian.Uint64(sum[:])>>12) + 0.5) / (1 << 52)
		all[i] = scored{a, -math.Log(uniform) / float64(a.Weight)}
	}
	slices.SortStableFunc(all, func(a, b scored) int { return cmp.Compare(a.score, b.score) })
	ranked := make([]Address, len(all))
	for i, s := range all {
		ranked[i] = s.Address
	}
	return ranked
}

// Hints picks at most limit of a strand's relays through which a newcomer can reach the given storage devices:
// their homes first, then their standbys, and so on.
func Hints(relays []string, storage []ids.Device, limit int) (hints []string) {
	all := parseAll(relays)
	orders := make([][]Address, len(storage))
	for i, d := range storage {
		orders[i] = Rank(d, all)
	}
	for place := 0; place < len(all) && len(hints) < limit; place++ {
		for _, order := range orders {
			if text := order[place].String(); len(hints) < limit && !slices.Contains(hints, text) {
				hints = append(hints, text)
			}
		}
	}
	return hints
}

// PerNode is how many of the relays that it is given a node uses, and gives to its strands. A community can then hand
// everyone one list of any length, and each relay that it adds takes reservations and records off the others.
const PerNode = 12

// First keeps, in their given order, all the addresses of the first few relays in the order of a device or a secret.
func First(relays []string, orderOf [32]byte, few int) []string {
	if len(relays) <= few {
		return relays
	}
	var keys []ids.Device
	all := parseAll(relays)
	for _, a := range Rank(orderOf, all) {
		if len(keys) < few && !slices.Contains(keys, a.Key) {
			keys = append(keys, a.Key)
		}
	}
	var kept []string
	for _, a := range all {
		if slices.Contains(keys, a.Key) {
			kept = append(kept, a.String())
		}
	}
	return kept
}

// Split separates the addresses that match from the rest. A malformed one matches nothing.
func Split(relays []string, match func(Address) bool) (matching, rest []string) {
	for _, text := range relays {
		if a, err := ParseAddress(text); err == nil && match(a) {
			matching = append(matching, text)
		} else {
			rest = append(rest, text)
		}
	}
	return matching, rest
}

// parseAll leaves out what is malformed.
func parseAll(relays []string) (all []Address) {
	for _, text := range relays {
		if a, err := ParseAddress(text); err == nil {
			all = append(all, a)
		}
	}
	return all
}

// HostPorts names some relays for a person.
func HostPorts(relays []string) (names []string) {
	for _, a := range parseAll(relays) {
		names = append(names, a.HostPort)
	}
	return names
}
