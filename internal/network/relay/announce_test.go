package relay

import (
	"net/netip"
	"testing"
)

func TestAnnounce(t *testing.T) {
	for announce, want := range map[string]string{
		"": "127.0.0.1:7", "relay.example": "relay.example:7", "relay.example:8": "relay.example:8", "::1": "[::1]:7", "a/b": "", "a:b": "",
	} {
		if got, _ := announced(announce, netip.MustParseAddrPort("127.0.0.1:7"), nil); got != want {
			t.Errorf("announced(%q) = %q, want %q", announce, got, want)
		}
	}
}
