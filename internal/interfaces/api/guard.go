package api

import (
	"bytes"
	"crypto/rand"
	"crypto/subtle"
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"net/netip"
	"net/url"
	"os"
	"strings"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/basics/secretfile"
	"github.com/strandline/strandline/internal/interfaces/api/jsonapi"
)

// guard keeps out other users of the machine, who lack the token, and web pages open in the owner's browser.
type guard struct {
	token string
	host  string // the name that the server was told to listen on, if any
}

// check returns why r is refused, if it is, and the status that says so.
func (g guard) check(w http.ResponseWriter, r *http.Request) (status int, refusal error) {
	if !g.isOurHost(r.Host) {
		return http.StatusForbidden, failure.New(failure.Forbidden, "this node doesn't answer to the name %.100q; use its IP address", r.Host)
	}
	if origin := r.Header.Get("Origin"); origin != "" && origin != "http://"+r.Host {
		return http.StatusForbidden, failure.New(failure.Forbidden, "web pages from %.100q may not use this node", origin)
	}
	// Hrana sends a WebSocket's token after the handshake, and its clients show only the status. So 401 would mislead.
	if strings.EqualFold(r.Header.Get("Upgrade"), "websocket") {
		return http.StatusNotImplemented, failure.New(failure.Invalid, "this node doesn't speak WebSocket; use a URL that starts with http://")
	}
	if !g.isAuthorized([]byte(r.Header.Get("Authorization"))) {
		w.Header().Set("WWW-Authenticate", "Bearer")
		return http.StatusUnauthorized, failure.New(failure.Forbidden,
			"the bearer token is missing or wrong; it is in the file %s in the node's data folder", jsonapi.TokenFile)
	}
	return 0, nil
}

func (g guard) isAuthorized(header []byte) bool {
	scheme, token, _ := bytes.Cut(header, []byte(" "))
	return is(scheme, "Bearer") && subtle.ConstantTimeCompare(token, []byte(g.token)) == 1
}

// isOurHost defeats DNS rebinding, in which a page points a name of its own at this machine.
// That takes a name, so any IP address is safe.
func (g guard) isOurHost(hostPort string) bool {
	host := (&url.URL{Host: hostPort}).Hostname()
	if _, err := netip.ParseAddr(host); err == nil {
		return true
	}
	return strings.EqualFold(host, "localhost") || host != "" && strings.EqualFold(host, g.host)
}

// loadToken reads the token, or makes it the first time.
func loadToken(path string) (string, error) {
	data, err := os.ReadFile(path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return "", fmt.Errorf("read the API's token: %w", err)
	}
	if token := strings.TrimSpace(string(data)); token != "" {
		secretfile.Narrow(path)
		return token, nil
	}
	token := rand.Text()
	return token, secretfile.Write(path, token)
}
