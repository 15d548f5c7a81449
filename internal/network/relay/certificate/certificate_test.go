package certificate

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"log/slog"
	"net/http/httptest"
	"net/url"
	"os"
	"path/filepath"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"github.com/letsencrypt/pebble/v2/ca"
	"github.com/letsencrypt/pebble/v2/db"
	"github.com/letsencrypt/pebble/v2/va"
	"github.com/letsencrypt/pebble/v2/wfe"

	"github.com/strandline/strandline/internal/basics/timing"
	"github.com/strandline/strandline/internal/lab/bubble"
	"github.com/strandline/strandline/internal/network/relay"
	"github.com/strandline/strandline/internal/network/relayaddr"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

var silent = slog.New(slog.DiscardHandler)

// The authority is Let's Encrypt's test server, on loopback. It validates by calling the relay.
func TestARelayGetsItsCertificateByACMEAndKeepsIt(t *testing.T) {
	t.Setenv("PEBBLE_VA_NOSLEEP", "1")
	t.Setenv("PEBBLE_WFE_NONCEREJECT", "0")
	order := Order{Host: "127.0.0.1", Dir: t.TempDir(), Log: silent, Roots: x509.NewCertPool()}
	// The order needs the port, which is known only once the relay runs.
	var automatic atomic.Pointer[Automatic]
	automatic.Store(ByACME(order))
	defer func() { automatic.Load().Close() }()
	config := automatic.Load().TLS()
	config.GetCertificate = func(hello *tls.ClientHelloInfo) (*tls.Certificate, error) {
		return automatic.Load().TLS().GetCertificate(hello)
	}
	server := must(relay.Start(relay.Config{Dir: t.TempDir(), Listen: "127.0.0.1:0", Web: relay.WebConfig{Listen: "127.0.0.1:0", TLS: config}}))
	defer server.Close()
	web := must(url.Parse(must(relayaddr.ParseAddress(server.Address())).WebURL()))

	log, records := slog.NewLogLogger(slog.DiscardHandler, 0), db.NewMemoryStore()
	issuer := ca.New(log, records, "", "ecdsa", 0, 1, map[string]ca.Profile{"default": {}})
	validator := va.New(log, 0, must(strconv.Atoi(web.Port())), false, "", records)
	front := wfe.New(log, records, validator, issuer, []string{"authority.invalid"}, false, false, 1, 1)
	authority := httptest.NewTLSServer(front.Handler())
	defer authority.Close()
	order.Authority, order.Listen = authority.URL+wfe.DirectoryPath, web.Host
	order.Roots.AddCert(authority.Certificate())
	browser := &tls.Config{RootCAs: x509.NewCertPool(), NextProtos: []string{"http/1.1"}}
	browser.RootCAs.AddCert(issuer.GetRootCert(0).Cert)

	serves := func(run string, afterStart ...func()) {
		automatic.Swap(ByACME(order)).Close()
		must(0, automatic.Load().Start(t.Context()))
		for _, do := range afterStart {
			do()
		}
		for began := time.Now(); ; time.Sleep(50 * time.Millisecond) {
			conn, err := tls.Dial("tcp", web.Host, browser)
			if err == nil {
				conn.Close()
				break
			} else if time.Since(began) > 3*time.Minute {
				t.Fatal(run, err)
			}
		}
	}
	serves("at first")

	_, newKey, _ := ed25519.GenerateKey(nil)
	keyFile := must(filepath.Glob(filepath.Join(order.Dir, "certificates", "*", "*", "*.key")))[0]
	must(0, os.WriteFile(keyFile, pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: must(x509.MarshalPKCS8PrivateKey(newKey))}), 0o600))
	serves("after a renewal that saved only its key")

	authority.Close()
	serves("after a restart with the authority gone")

	aside := filepath.Join(t.TempDir(), "key")
	must(0, errors.Join(os.Rename(keyFile, aside), os.Mkdir(keyFile, 0o700))) // which even root can't read
	serves("after a start at which a read failed", func() { must(0, errors.Join(os.Remove(keyFile), os.Link(aside, keyFile))) })
}

func TestRenewedFilesAreServedOnceBothAreThere(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		chain, key := filepath.Join(t.TempDir(), "chain"), filepath.Join(t.TempDir(), "key")
		write := func(path, kind string, der []byte) {
			must(0, os.WriteFile(path, pem.EncodeToMemory(&pem.Block{Type: kind, Bytes: der}), 0o600))
		}
		renew := func(name string) (finish func()) {
			public, private, _ := ed25519.GenerateKey(nil)
			template := &x509.Certificate{DNSNames: []string{name}}
			write(chain, "CERTIFICATE", must(x509.CreateCertificate(rand.Reader, template, template, public, private)))
			return func() { write(key, "PRIVATE KEY", must(x509.MarshalPKCS8PrivateKey(private))) }
		}
		finish := renew("old")
		if _, err := FromFiles(chain, key, silent); err == nil {
			t.Error("it started with no key")
		}
		finish()
		config := must(FromFiles(chain, key, silent))
		want := func(name string) {
			t.Helper()
			time.Sleep(2 * timing.Sweep)
			if got := must(config.GetCertificate(nil)).Leaf.DNSNames[0]; got != name {
				t.Errorf("it serves the %s certificate", got)
			}
		}
		finish = renew("new")
		want("old")
		finish()
		want("new")
	})
}
