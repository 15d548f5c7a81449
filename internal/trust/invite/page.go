package invite

import (
	"net/netip"
	"net/url"
	"strings"

	"github.com/strandline/strandline/internal/basics/failure"
)

// pageMark comes between a page's address and a link's code. It starts the fragment, which a browser sends to no server.
const pageMark = "#join/"

// fromPages gives such links the usual prefix. Mail filters wrap an address in one of their own, and so escape it.
var fromPages = strings.NewReplacer(pageMark, linkPrefix, "%23join%2f", linkPrefix, "%23join/", linkPrefix)

// Page is the address of a web page that redeems links. The zero value is none.
type Page struct{ address string }

// ParsePage checks an address, which may be empty. Whoever could alter the page on its way could take the link,
// so it must have TLS unless it is on the same machine.
func ParsePage(text string) (Page, error) {
	const maxPage = 512
	if text = strings.TrimSpace(text); text == "" {
		return Page{}, nil
	}
	u, err := url.Parse(text)
	if err != nil || len(text) > maxPage || u.Hostname() == "" || u.User != nil || strings.ContainsAny(text, "# ") ||
		u.Scheme != "https" && (u.Scheme != "http" || !isLoopback(u.Hostname())) {
		return Page{}, failure.New(failure.Invalid, "a link's page must be an https address with no #, such as https://wallet.example/")
	}
	if u.Path == "" {
		u.Path = "/" // or some apps would end the link before its fragment
	}
	return Page{u.String()}, nil
}

func isLoopback(host string) bool {
	ip, _ := netip.ParseAddr(host) // a name gives the zero address
	return ip.IsLoopback() || host == "localhost" || strings.HasSuffix(host, ".localhost")
}

// On is [Link.String] as an address that opens a page, if there is one.
func (l Link) On(p Page) string {
	if p.address == "" {
		return l.String()
	}
	return p.address + pageMark + strings.TrimPrefix(l.String(), linkPrefix)
}
