package relay

import (
	"fmt"
	"log/slog"
	"net"
	"net/netip"
	"slices"
	"strconv"
	"strings"

	"github.com/strandline/strandline/internal/network/datagram"
	"github.com/strandline/strandline/internal/network/relayaddr"
)

// announced returns the HOST:PORT that goes in the relay's address.
func announced(announce string, bound netip.AddrPort, log *slog.Logger) (string, error) {
	if announce == "" {
		announce = ownHost(bound.Addr(), log).String()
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
func ownHost(bound netip.Addr, log *slog.Logger) netip.Addr {
	if !bound.IsUnspecified() {
		return bound
	}
	own := datagram.OwnAddresses()
	public := slices.DeleteFunc(slices.Clone(own), func(a netip.Addr) bool { return !datagram.IsPublic(a) })
	if i := slices.IndexFunc(public, netip.Addr.Is4); i >= 0 {
		return public[i]
	}
	if len(public) > 0 {
		log.Warn("this machine's only public address is IPv6, which some devices lack; if an IPv4 address leads here, give --announce a name with both", "announcing", public[0])
		return public[0]
	}
	guess := append(own, netip.AddrFrom4([4]byte{127, 0, 0, 1}))[0]
	log.Warn("this machine has no public address; for devices on other networks, give --announce a name or address that leads here", "announcing", guess)
	return guess
}
