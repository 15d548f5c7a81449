package relayaddr

import (
	"errors"
	"net"
	"strings"
)

// web splits [Address.Web], and fills in the host.
func (a Address) web() (scheme, hostPort string) {
	scheme, hostPort, _ = strings.Cut(a.Web, ":")
	if !strings.Contains(hostPort, ":") {
		host, _, _ := net.SplitHostPort(a.HostPort) // it has been checked
		hostPort = net.JoinHostPort(host, hostPort)
	}
	return scheme, hostPort
}

// CheckWeb refuses a Web that would make any other URL than a host's and port's.
func (a Address) CheckWeb() error {
	if a.Web == "" {
		return nil
	}
	if scheme, hostPort := a.web(); scheme != "wss" && scheme != "ws" || CheckHostPort(hostPort) != nil || strings.ContainsAny(hostPort, `@?#%\`) {
		return errors.New("its part for browsers should look like wss:PORT or wss:HOST:PORT")
	}
	return nil
}

// WebURL is what a browser connects to, or is empty if the relay takes none.
func (a Address) WebURL() string {
	if a.Web == "" {
		return ""
	}
	scheme, hostPort := a.web()
	return scheme + "://" + hostPort + WebPath
}

// WebPath lets a reverse proxy tell a relay's requests from those for a site at the same name.
const WebPath = "/strandline-relay"

// TakesBrowsers reports whether text is the address of a relay that does.
func TakesBrowsers(text string) bool {
	a, err := ParseAddress(text)
	return err == nil && a.Web != ""
}
