package main

import (
	"context"
	"crypto/rand"
	"net"
	"os"
	"path/filepath"
	"strings"
)

// listenForPage returns the page's listener and the secret that its path starts with. Whoever can reach a page can
// spend from it, and other users and other sites can't guess the secret.
//
// Both are kept in dir, so that an open page or a bookmark still works after a restart. If the port has been taken
// meanwhile, whoever took it may have been sent the secret, so both change.
func listenForPage(ctx context.Context, dir, wanted string) (listener net.Listener, secret string, err error) {
	listen := func(address string) (net.Listener, error) { return new(net.ListenConfig).Listen(ctx, "tcp", address) }
	path := filepath.Join(dir, "page")
	saved, _ := os.ReadFile(path) // there is none at first
	if last := strings.Fields(string(saved)); len(last) == 3 && last[0] == wanted {
		if listener, err = listen(last[1]); err == nil {
			return listener, last[2], nil
		}
	}
	if listener, err = listen(wanted); err != nil {
		return nil, "", err
	}
	secret = strings.ToLower(rand.Text())
	if err := os.WriteFile(path, []byte(wanted+" "+listener.Addr().String()+" "+secret+"\n"), 0o600); err != nil {
		_ = listener.Close() // the first error matters more
		return nil, "", err
	}
	return listener, secret, nil
}
