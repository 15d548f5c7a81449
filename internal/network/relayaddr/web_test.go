package relayaddr

import (
	"net/url"
	"testing"
)

var webParts = map[string]string{
	"":                        "",
	"/wss:443":                "wss://relay.example:443/strandline-relay",
	"/3/wss:web.example:8443": "wss://web.example:8443/strandline-relay",
	"/ws:[::1]:80":            "ws://[::1]:80/strandline-relay",
}

var withoutWeb = Address{HostPort: "relay.example:4710"}.String()

func TestAnAddressSaysWhereBrowsersConnect(t *testing.T) {
	for part, want := range webParts {
		if a, err := ParseAddress(withoutWeb + part); err != nil || a.WebURL() != want || a.String() != withoutWeb+part {
			t.Errorf("%s: got %s as %s, %v", part, a.WebURL(), a, err)
		}
	}
	for _, part := range []string{"/wss", "/wss:", "/wss:0", "/wsx:443", "/wss:a@b:443", "/wss:a?:443", "/wss:443/3", "/wss:443/wss:443"} {
		if a, err := ParseAddress(withoutWeb + part); err == nil {
			t.Errorf("%s passed as %s", part, a.WebURL())
		}
	}
}

func FuzzAnAddressLeadsBrowsersOnlyToTheRelaysPath(f *testing.F) {
	for part := range webParts {
		f.Add(part)
	}
	f.Fuzz(func(t *testing.T, part string) {
		a, err := ParseAddress(withoutWeb + part)
		if err != nil || a.Web == "" {
			return
		}
		if u, err := url.Parse(a.WebURL()); err == nil && (u.RequestURI() != WebPath || u.User != nil) {
			t.Errorf("%q leads to %s", part, u)
		}
	})
}
