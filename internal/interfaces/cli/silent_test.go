package cli

import (
	"context"
	"net"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/strandline/strandline/internal/interfaces/api/client"
)

func TestAWriteToASilentNodeIsSettled(t *testing.T) {
	s, _, out := openBehindProxy(t, new(atomic.Int32))
	paused, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer paused.Close()
	s.node, s.silence = client.New(paused.Addr().String(), "token"), time.Second
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	if err := s.statement(ctx, "INSERT INTO t VALUES (1)"); err != nil || !strings.Contains(out.String(), "committed") {
		t.Errorf("it printed %q, and gave %v", out, err)
	}
}
