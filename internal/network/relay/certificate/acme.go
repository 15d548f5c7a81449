package certificate

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"io/fs"
	"log/slog"
	"net"
	"strconv"
	"time"

	"github.com/caddyserver/certmagic"
	"go.uber.org/zap"
	"go.uber.org/zap/zapcore"

	"github.com/strandline/strandline/internal/basics/secretfile"
	"github.com/strandline/strandline/internal/basics/task"
	"github.com/strandline/strandline/internal/basics/timing"
)

// LetsEncrypt stands for the URL of that authority's directory.
const LetsEncrypt = "letsencrypt"

// Order says which certificate to keep. To use one is to accept the authority's terms.
type Order struct {
	// Authority is the URL of an ACME directory, or [LetsEncrypt].
	Authority string
	// Roots, unless nil, are trusted for that URL in place of the system's.
	Roots *x509.CertPool
	// Host is the name or IP address to certify. The authority calls its port 443, which must lead to Listen, a HOST:PORT.
	Host, Listen string
	// Dir keeps the account and the certificate.
	Dir string
	Log *slog.Logger
}

// Automatic gets a certificate by ACME, and renews it.
type Automatic struct {
	host   string
	cache  *certmagic.Cache
	config *certmagic.Config
}

// ByACME asks for nothing until [Automatic.Start].
func ByACME(o Order) *Automatic {
	warnings := zapcore.AddSync(slog.NewLogLogger(o.Log.Handler(), slog.LevelWarn).Writer())
	log := zap.New(zapcore.NewCore(zapcore.NewConsoleEncoder(zapcore.EncoderConfig{MessageKey: "message"}), warnings, zap.WarnLevel))
	secretfile.Narrow(o.Dir) // which closes all that is in it
	a := &Automatic{host: o.Host}
	a.cache = certmagic.NewCache(certmagic.CacheOptions{
		Logger: log, GetConfigForCert: func(certmagic.Certificate) (*certmagic.Config, error) { return a.config, nil },
	})
	a.config = certmagic.New(a.cache, certmagic.Config{
		Storage: &certmagic.FileStorage{Path: o.Dir}, Logger: log, OCSP: certmagic.OCSPConfig{DisableStapling: true},
		DefaultServerName: o.Host, // a browser names no host when it calls an IP address
	})
	// CertMagic finds the port taken, and so leaves the challenge to the relay's own listener.
	host, port, _ := net.SplitHostPort(o.Listen) // the relay refuses a malformed one
	issuer := certmagic.ACMEIssuer{CA: o.Authority, TrustedRoots: o.Roots, Agreed: true, DisableHTTPChallenge: true, ListenHost: host, Logger: log}
	issuer.AltTLSALPNPort, _ = strconv.Atoi(port)
	if o.Authority == LetsEncrypt {
		if issuer.CA = certmagic.LetsEncryptProductionCA; certmagic.SubjectIsIP(o.Host) {
			issuer.Profile = "shortlived" // its only one for an IP address
		}
	}
	a.config.Issuers = []certmagic.Issuer{certmagic.NewACMEIssuer(a.config, issuer)}
	return a
}

// TLS serves the certificate, and answers the authority's challenges.
func (a *Automatic) TLS() *tls.Config { return a.config.TLSConfig() }

// Start works in the background until ctx ends, and tries again after failures. The listener must be open.
func (a *Automatic) Start(ctx context.Context) error {
	if err := a.discardUnusable(ctx, false); err == nil {
		return a.config.ManageAsync(ctx, []string{a.host})
	}
	go func() { // the relay serves all but browsers meanwhile
		for tries := 1; task.Retry(ctx, tries, time.Second, timing.Complaint); tries++ {
			err := a.discardUnusable(ctx, tries >= readTries)
			if err == nil {
				err = a.config.ManageAsync(ctx, []string{a.host})
			}
			if err == nil {
				return
			}
			a.config.Logger.Warn("the stored certificate can't be read or replaced, so browsers can't connect yet", zap.Error(err))
		}
	}()
	return nil
}

// readTries take a few minutes. A file that is still unreadable then counts as damaged.
const readTries = 8

// discardUnusable deletes a certificate that doesn't load, since CertMagic orders one only if there is none.
// It saves a new key and its certificate in two steps, so a crash can leave a pair that doesn't match.
// A file that can't be read may be sound, and an authority gives only a few a week.
func (a *Automatic) discardUnusable(ctx context.Context, evenUnreadable bool) error {
	stored, err := a.config.CacheManagedCertificate(ctx, a.host)
	var unread *fs.PathError
	switch {
	case err == nil:
		a.cache.Remove([]string{stored.Hash()}) // or it would not be renewed at once if that is due
		return nil
	case errors.Is(err, fs.ErrNotExist):
		return nil
	case ctx.Err() != nil || errors.As(err, &unread) && !evenUnreadable:
		return err
	}
	a.config.Logger.Warn("the stored certificate can't be used, so ordering another", zap.Error(err))
	return a.config.Storage.Delete(ctx, certmagic.StorageKeys.CertsSitePrefix(a.config.Issuers[0].IssuerKey(), a.host))
}

// Close ends the renewals.
func (a *Automatic) Close() { a.cache.Stop() }
