package api

import (
	"net"
	"net/http/httptest"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/strandline/strandline/internal/basics/ration"
)

func TestALargeReplyWakesItsWriterForEachPartThatIsTaken(t *testing.T) {
	check := func(err error) {
		if t.Helper(); err != nil {
			t.Fatal(err)
		}
	}
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	check(err)
	defer listener.Close()
	conn, err := net.DialTCP("tcp", nil, listener.Addr().(*net.TCPAddr))
	check(err)
	defer conn.Close()
	m := &metered{ResponseWriter: httptest.NewRecorder(), passage: &passage{socket: &socket{Conn: conn}}}
	ration.NewBudget(512<<20).Claim(ration.Read, ration.Owner{}).HandOver(m.results.Open(t.Context()), 1<<20)
	_, err = m.Write([]byte("rows"))
	check(err)
	raw, err := conn.SyscallConn()
	check(err)
	check(raw.Control(func(fd uintptr) {
		if unsent, err := unix.GetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT); unsent != 2*freeBytes {
			t.Errorf("the socket's limit on unsent bytes is %d (%v)", unsent, err)
		}
	}))
}
