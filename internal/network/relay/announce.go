package relay

import (
	"fmt"
	"net"
	"net/netip"
	"strconv"
	"strings"

	"github.com/strandline/strandline/internal/network/datagram"
	"github.com/strandline/strandline/internal/network/relayaddr"
)

// announced returns the HOST:PORT that goes in the relay's address.
func announced(announce string, bound netip.AddrPort) (string, error) {
	if announce == "" {
		announce = ownHost(bound.Addr())
	}
	if _, _, err := net.SplitHostPort(announce); err != nil {
		announce = net.JoinHostPort(strings.Trim(announce, "[]"), strconv.Itoa(int(bound.Port())))
	}
	if err := relayaddr.CheckHostPort(announce); err != nil {
		return "", fmt.Errorf("can't announce %q: %w", announce, err)
	}
	return announce, nil
}

// ownHost guesses how others reach this machine: by a public address if it has one, and IPv4 before IPv6.
func ownHost(bound netip.Addr) string {
	if !bound.IsUnspecified() {
		return bound.String()
	}
	best, bestScore := "127.0.0.1", -1
	for _, a := range datagram.InterfaceAddresses() {
		score := 0
		if !a.IsPrivate() {
			score++
		}
		if a.Is4() {
			score += 2
		}
		if score > bestScore {
			best, bestScore = a.String(), score
		}
	}
	return best
}
