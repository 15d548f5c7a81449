package cli

import (
	"context"
	"log/slog"
	"net"
	"path/filepath"
	"strings"

	"github.com/spf13/cobra"

	"github.com/strandline/strandline/internal/network/relay"
	"github.com/strandline/strandline/internal/network/relay/certificate"
)

// webOptions say how a relay takes browsers.
type webOptions struct {
	listen                 hostPort
	cert, key, acme, proxy string
}

func (o *webOptions) register(cmd *cobra.Command) {
	flags := cmd.Flags()
	flags.Var(&o.listen, "web", "also take WebSockets here, for browsers; beyond loopback, add --web-cert, --web-acme or --web-proxy")
	flags.StringVar(&o.cert, "web-cert", "", "serve the certificate chain in this PEM `FILE`")
	flags.StringVar(&o.key, "web-key", "", "read that certificate's key from this PEM `FILE`")
	flags.StringVar(&o.acme, "web-acme", "", "get a certificate from this `AUTHORITY`, whose terms you accept: letsencrypt, or an ACME directory's URL")
	flags.StringVar(&o.proxy, "web-proxy", "", "send browsers to the reverse proxy at this `PORT` or NAME:PORT, which has the certificate")
	cmd.MarkFlagsRequiredTogether("web-cert", "web-key")
	cmd.MarkFlagsMutuallyExclusive("web-cert", "web-acme", "web-proxy")
}

// start runs a relay that takes browsers, if it is to.
func (o *webOptions) start(ctx context.Context, c relay.Config) (_ *relay.Server, err error) {
	c.Web = relay.WebConfig{Listen: string(o.listen), Proxy: o.proxy}
	switch {
	case o.listen == "" && *o != (webOptions{}):
		return nil, usagef("say where to take browsers, with --web HOST:PORT")
	case o.acme != "":
		return o.startWithACME(ctx, c)
	case o.cert != "":
		if c.Web.TLS, err = certificate.FromFiles(o.cert, o.key, c.Logger); err != nil {
			return nil, err
		}
	}
	return relay.Start(c)
}

func (o *webOptions) startWithACME(ctx context.Context, c relay.Config) (*relay.Server, error) {
	if o.acme != certificate.LetsEncrypt && !strings.HasPrefix(o.acme, "https://") {
		return nil, usagef("--web-acme takes letsencrypt, or the https URL of an ACME directory")
	}
	if c.Announce == "" {
		return nil, usagef("--web-acme needs --announce, with the name to certify")
	}
	host, _, err := net.SplitHostPort(c.Announce)
	if err != nil {
		host = strings.Trim(c.Announce, "[]")
	}
	automatic := certificate.ByACME(certificate.Order{
		Authority: o.acme, Host: host, Listen: c.Web.Listen, Dir: filepath.Join(c.Dir, "acme"), Log: c.Logger.With(slog.String("certificate", host)),
	})
	context.AfterFunc(ctx, automatic.Close)
	c.Web.TLS = automatic.TLS()
	server, err := relay.Start(c)
	if err != nil {
		return nil, err
	}
	if err := automatic.Start(ctx); err != nil {
		_ = server.Close() // the first error matters more
		return nil, err
	}
	return server, nil
}
