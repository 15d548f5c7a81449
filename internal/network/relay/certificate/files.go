// Package certificate gives a relay the certificate that browsers ask for, and keeps it current.
// It is apart from package relay so that apps don't link an ACME client.
package certificate

import (
	"crypto/tls"
	"fmt"
	"log/slog"
	"sync/atomic"

	"golang.org/x/time/rate"

	"github.com/strandline/strandline/internal/basics/timing"
)

// FromFiles serves a chain and its key from PEM files, and takes up new ones within seconds.
func FromFiles(chain, key string, log *slog.Logger) (*tls.Config, error) {
	var current atomic.Pointer[tls.Certificate]
	load := func() error {
		pair, err := tls.LoadX509KeyPair(chain, key)
		if err != nil {
			return fmt.Errorf("load the certificate %s with the key %s: %w", chain, key, err)
		}
		current.Store(&pair)
		return nil
	}
	if err := load(); err != nil {
		return nil, err
	}
	reloads, complaints := &rate.Sometimes{Interval: timing.Sweep}, &rate.Sometimes{Interval: timing.Complaint}
	return &tls.Config{GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) {
		reloads.Do(func() {
			if err := load(); err != nil { // a renewal may have written only one of the two so far
				complaints.Do(func() { log.Warn("keeping the earlier certificate", "error", err) })
			}
		})
		return current.Load(), nil
	}}, nil
}
