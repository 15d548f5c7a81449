package phonecopy

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/netip"
	"os"
	"syscall"
	"time"

	"github.com/strandline/strandline/internal/lab/netlab"
)

// tcpSource sends without end to whoever connects.
type tcpSource struct {
	net.Listener
	// control names its congestion control.
	control string
}

func startTCPSource(ctx context.Context, host *netlab.Host) (*tcpSource, error) {
	s := new(tcpSource)
	config := net.ListenConfig{Control: func(_, _ string, raw syscall.RawConn) (err error) {
		rawErr := raw.Control(func(socket uintptr) { s.control, err = preferBBR(socket) })
		return errors.Join(rawErr, err)
	}}
	config.SetMultipathTCP(false)
	err := host.Do(func() (err error) {
		s.Listener, err = config.Listen(ctx, "tcp4", netip.AddrPortFrom(host.Public(), 0).String())
		return err
	})
	if err != nil {
		return nil, fmt.Errorf("listen for TCP: %w", err)
	}
	go s.serve()
	return s, nil
}

func (s *tcpSource) serve() {
	for {
		conn, err := s.Accept()
		if err != nil {
			return
		}
		go func() {
			defer conn.Close()
			for block := make([]byte, 64<<10); err == nil; {
				_, err = conn.Write(block)
			}
		}()
	}
}

// download returns how many bytes a host has read by a moment.
func (s *tcpSource) download(ctx context.Context, host *netlab.Host, until time.Time) (int64, error) {
	conn, err := host.DialContext(ctx, "tcp4", s.Addr().String())
	if err != nil {
		return 0, err
	}
	defer conn.Close()
	if err := conn.SetReadDeadline(until); err != nil {
		return 0, err
	}
	n, err := io.Copy(io.Discard, conn)
	if !errors.Is(err, os.ErrDeadlineExceeded) {
		return n, errors.Join(errors.New("the download ended early"), err)
	}
	return n, nil
}
