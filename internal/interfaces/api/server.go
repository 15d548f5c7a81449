// Package api serves a node over HTTP: libSQL's Hrana protocol for SQL, a JSON API for everything that the
// command line does, metrics and profiles. It uses the node only through the root package. docs/http.md is its manual.
package api

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"net"
	"net/http"
	"net/http/pprof"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/strandline/strandline"
	"github.com/strandline/strandline/internal/basics/secretfile"
	"github.com/strandline/strandline/internal/basics/task"
	"github.com/strandline/strandline/internal/basics/timing"
	"github.com/strandline/strandline/internal/device/node"
	"github.com/strandline/strandline/internal/interfaces/api/jsonapi"
)

const (
	maxConnections = 16_384
	maxHeaderBytes = 64 << 10
	// idleTimeout covers a new connection too, since clients open spare ones and use them much later.
	idleTimeout = 5 * time.Minute
)

// Config says where to serve.
type Config struct {
	// Dir is the node's data folder, where the token and the address are written.
	Dir string
	// Listen is a HOST:PORT. An empty HOST is loopback. The default is a free port on loopback, the same as last time if it can be.
	Listen  string
	Metrics prometheus.Gatherer
	Logger  *slog.Logger
}

// Server is a running API.
type Server struct {
	node      *strandline.Node
	guard     guard
	routes    *http.ServeMux
	streams   *streams
	admission *admission
	http      *http.Server
	logger    *slog.Logger
	url       string
	dir       string
	// withdrawAddress undoes [announceAddress].
	withdrawAddress func()
	// replacing writes a token that the disk has so far refused.
	replacing task.Group

	// stopping ends the requests that would otherwise never end.
	stopping context.Context
	stop     context.CancelFunc
	// interrupt ends all the others.
	interrupt context.CancelCauseFunc
}

// Serve starts serving node, and returns once clients can find and reach it.
func Serve(node *strandline.Node, c Config) (*Server, error) {
	listener, leaked, err := listen(c)
	if err != nil {
		return nil, fmt.Errorf("serve the API: %w", err)
	}
	token, tokenPath := rand.Text(), filepath.Join(c.Dir, jsonapi.TokenFile)
	if !leaked {
		if token, err = loadToken(tokenPath); err != nil {
			return nil, errors.Join(err, listener.Close())
		}
	}
	admission, err := newAdmission()
	if err != nil {
		return nil, errors.Join(err, listener.Close())
	}
	host, _, _ := net.SplitHostPort(c.Listen)
	s := &Server{
		node:      node,
		admission: admission,
		guard:     guard{token: token, host: host},
		routes:    http.NewServeMux(),
		streams:   newStreams(maxStreams, streamTimeout),
		logger:    cmp.Or(c.Logger, slog.New(slog.DiscardHandler)),
		url:       urlOf(listener.Addr()),
		dir:       c.Dir,
	}
	s.withdrawAddress = announceAddress(c.Dir, s.url, s.logger)
	if s.start(listener, c.Metrics); leaked {
		s.logger.Warn("the API's last port is taken, by a program that may have been sent the token. " +
			"No client can use the API until the disk takes a new one: to use the old, free the port or choose another with --api, and restart")
		s.replacing.Go(func() {
			for task.Sleep(s.stopping, time.Second) && secretfile.Write(tokenPath, token) != nil {
			}
		})
	}
	return s, nil
}

// portFile remembers the port that was picked last time, so that applications' URLs outlast a restart.
const portFile = "api.port"

// listenTCP sets no keepalive, which takes five system calls for each connection. Idle ones are closed anyway.
func listenTCP(address string) (net.Listener, error) {
	return (&net.ListenConfig{KeepAlive: -1}).Listen(context.Background(), "tcp", address)
}

// listen also reports whether the token's file holds one that may have leaked, and can't be removed.
func listen(c Config) (listener net.Listener, leaked bool, err error) {
	const loopback = "127.0.0.1"
	if c.Listen != "" {
		host, port, err := net.SplitHostPort(c.Listen)
		if err != nil {
			return nil, false, fmt.Errorf("its address must be HOST:PORT: %w", err)
		}
		listener, err = listenTCP(net.JoinHostPort(cmp.Or(host, loopback), port))
		return listener, false, err
	}
	path := filepath.Join(c.Dir, portFile)
	if port, err := os.ReadFile(path); err == nil {
		if listener, err := listenTCP(net.JoinHostPort(loopback, strings.TrimSpace(string(port)))); err == nil {
			return listener, false, nil
		}
		// Whoever has the port may have been sent the token. Applications need a new URL anyway.
		err = os.Remove(filepath.Join(c.Dir, jsonapi.TokenFile))
		leaked = err != nil && !errors.Is(err, fs.ErrNotExist)
	}
	if listener, err = listenTCP(loopback + ":0"); err == nil && !leaked { // or the next start would trust the old token
		_ = secretfile.Write(path, strconv.Itoa(listener.Addr().(*net.TCPAddr).Port)) // only a convenience
	}
	return listener, leaked, err
}

func (s *Server) start(listener net.Listener, metrics prometheus.Gatherer) {
	s.stopping, s.stop = context.WithCancel(context.Background())
	s.routeJSON()
	s.routeDiagnostics(metrics)
	gate := newGate(listener, s.guard, s.admission)
	serving, interrupt := context.WithCancelCause(context.Background())
	s.interrupt = interrupt
	s.http = &http.Server{
		BaseContext:       func(net.Listener) context.Context { return serving },
		Handler:           http.HandlerFunc(s.serve),
		MaxHeaderBytes:    maxHeaderBytes,
		ReadHeaderTimeout: idleTimeout,
		IdleTimeout:       idleTimeout,
		ConnState:         gate.track,
		ConnContext:       withPassage,
		ErrorLog:          slog.NewLogLogger(s.logger.Handler(), slog.LevelWarn),
	}
	go func() {
		if err := s.http.Serve(gate); !errors.Is(err, http.ErrServerClosed) {
			s.logger.Error("the API stopped", "error", err)
		}
	}()
}

// URL is where a program on this machine reaches the API. It has no path.
func (s *Server) URL() string { return s.url }

// Shutdown lets requests finish until ctx ends, then has the rest answered with an error, and rolls back open transactions.
// It leaves the node open.
func (s *Server) Shutdown(ctx context.Context) error {
	s.withdrawAddress()
	s.stop()
	s.replacing.Wait()
	defer s.streams.close()
	defer s.admission.close()
	finished := s.http.Shutdown(ctx) == nil
	if s.interrupt(errStopping); finished {
		return nil
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), timing.Answer)
	defer cancel()
	if s.http.Shutdown(ctx) != nil {
		return s.http.Close()
	}
	return nil
}

func (s *Server) serve(w http.ResponseWriter, r *http.Request) {
	target, isHrana := parseHranaPath(r.URL.Path)
	if status, refusal := s.guard.check(w, r); refusal != nil {
		w.Header().Set("Connection", "close") // a stranger doesn't get to keep one of the connections
		if isHrana {
			writeHranaError(w, status, refusal)
		} else {
			writeJSON(w, status, jsonapi.FailureFrom(refusal))
		}
		return
	}
	m := &metered{ResponseWriter: w, node: s.node}
	m.passage, _ = r.Context().Value(passageKey{}).(*passage)
	defer m.close()
	w, r = m, r.WithContext(m.results.Open(r.Context()))
	r, cancel, badHeader := withTimeout(r)
	defer cancel()
	switch {
	case isHrana:
		if err := s.serveHrana(w, r, target, badHeader); err != nil {
			writeHranaError(w, statusOf(err), err)
		}
	case badHeader != nil:
		writeFailure(w, badHeader)
	default:
		s.routes.ServeHTTP(w, r)
	}
}

func (s *Server) routeDiagnostics(metrics prometheus.Gatherer) {
	if metrics == nil {
		metrics = prometheus.NewRegistry()
	}
	s.routes.Handle("GET /metrics", promhttp.HandlerFor(metrics, promhttp.HandlerOpts{}))
	s.routes.HandleFunc("GET /debug/pprof/", pprof.Index)
	s.routes.HandleFunc("GET /debug/pprof/profile", pprof.Profile)
	s.routes.HandleFunc("GET /debug/pprof/trace", pprof.Trace)
	s.routes.HandleFunc("POST /debug/checkpoint", func(_ http.ResponseWriter, r *http.Request) { node.Unwrap(s.node).Settle(r.Context()) })
}

func urlOf(addr net.Addr) string {
	if tcp, ok := addr.(*net.TCPAddr); ok && tcp.IP.IsUnspecified() {
		addr = &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1), Port: tcp.Port}
	}
	return "http://" + addr.String()
}
