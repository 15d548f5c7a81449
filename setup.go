package strandline

import (
	"fmt"
	"net"
	"net/netip"
	"strings"

	"github.com/strandline/strandline/internal/network/relayaddr"
	"github.com/strandline/strandline/internal/sql/caps"
	"github.com/strandline/strandline/internal/trust/roster"
)

// setupWarnings names the single losses that a strand would not survive, as it is set up.
// Each is a sentence, and then advice.
func setupWarnings(name string, r *roster.Roster) (warnings []string) {
	warn := func(when bool, format string, args ...any) {
		if when {
			warnings = append(warnings, fmt.Sprintf(format, args...))
		}
	}
	admins := r.Active(func(d roster.Device) bool { return r.Members.Get(d.Member).Caps.Has(caps.Admin) })
	warn(len(admins) == 1 && len(r.RecoveryKeys()) == 0, "there is one admin device and no recovery key, so losing that device would leave "+
		"the strand with no admin for good. On it, run `strandline recovery-key %s`, or grant admin to another member", name)

	storage := len(r.Active(func(d roster.Device) bool { return d.Storage }))
	warn(storage > 3 && storage%2 == 0, "%d storage devices survive no more losses than %d, and need more of them online. "+
		"Add one, or take storage from the one that is away most", storage, storage-1)

	warn(len(r.Relays) == 1, "the strand has one relay, so its devices can't find each other while that is down. "+
		"Add another with `strandline relays %s add ADDR`", name)
	numeric := numericRelays(r.Relays)
	warn(len(numeric) > 0, "a relay that is known only by its IP address is lost when that changes: %s. "+
		"Ask its operator to give it a DNS name with --announce, and add the new address", strings.Join(numeric, ", "))
	return warnings
}

// numericRelays returns the HOST:PORT of each relay that has no DNS name.
func numericRelays(addresses []string) (numeric []string) {
	for _, address := range addresses {
		a, _ := relayaddr.ParseAddress(address) // the roster has checked it
		host, _, _ := net.SplitHostPort(a.HostPort)
		if _, err := netip.ParseAddr(host); err == nil {
			numeric = append(numeric, a.HostPort)
		}
	}
	return numeric
}
