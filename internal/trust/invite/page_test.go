package invite

import (
	"net/url"
	"strings"
	"testing"

	"github.com/google/go-cmp/cmp"
)

func TestAPageMustKeepALinkSecret(t *testing.T) {
	for text, good := range map[string]bool{
		"https://wallet.example": true, "\tHTTPS://wallet.example/a?b=c\n": true, "http://localhost:8080/": true, "http://[::1]/": true,
		"http://wallet.example/": false, "wallet.example": false, "https://wallet.example/#pay": false, "https://a@wallet.example/": false,
		"javascript:alert(1)": false, "https:///": false, "https://wallet.example/" + strings.Repeat("a", 600): false,
	} {
		if _, err := ParsePage(text); (err == nil) != good {
			t.Errorf("%q: %v", text, err)
		}
	}
}

func FuzzALinkOnAPageIsWholeAndAllInTheFragment(f *testing.F) {
	f.Add("https://wallet.example")
	f.Add("https://wallet.example/%23join%2Fabc?strandline://join/")
	l := sample()
	l.Device, l.Member, l.Relays[1] = true, "Ada", l.Relays[1]+"/wss:443"
	f.Fuzz(func(t *testing.T, text string) {
		page, err := ParsePage(text)
		if err != nil || page == (Page{}) {
			return
		}
		got, err := Parse(l.On(page))
		if diff := cmp.Diff(l, got); err != nil || diff != "" {
			t.Errorf("%q: %v\n%s", text, err, diff)
		}
		if u, err := url.Parse(l.On(page)); err != nil || "strandline://"+u.Fragment != l.String() {
			t.Errorf("%q makes %s: %v", text, l.On(page), err)
		}
	})
}
