package relayconn

import (
	"net/netip"
	"slices"
	"testing"
)

func TestTranslationFollowsEachLengthOfPrefix(t *testing.T) {
	for pattern, want := range map[string]string{
		"2001:db8:c000:aa::":            "2001:db8:c000:221::",
		"2001:db8:1c0:0:aa::":           "2001:db8:1c0:2:21::",
		"2001:db8:122:c000:0:ab00::":    "2001:db8:122:c000:2:2100::",
		"2001:db8:122:3c0:0:aa::":       "2001:db8:122:3c0:0:221::",
		"2001:db8:122:344:c0:0:aa00:0":  "2001:db8:122:344:c0:2:2100:0",
		"2001:db8:122:344::192.0.0.170": "2001:db8:122:344::192.0.2.33",
		"2001:db8:c000:aa::192.0.0.171": "2001:db8:c000:aa::192.0.2.33",
		"2001:db8::1":                   "", // as from a portal that answers for every name
	} {
		var wanted []netip.Addr
		if want != "" {
			wanted = append(wanted, netip.MustParseAddr(want))
		}
		p := netip.MustParseAddr(pattern)
		if got := translate(netip.MustParseAddr("192.0.2.33"), []netip.Addr{p, p}); !slices.Equal(got, wanted) {
			t.Errorf("%s gives %v", pattern, got)
		}
	}
}
