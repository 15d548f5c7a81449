package api_test

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"syscall"
	"testing"
	"time"
)

// It is not parallel, since the limit is the process's.
func TestClientsLeaveTheNodeHalfOfItsDescriptors(t *testing.T) {
	const limit = 400
	var usual syscall.Rlimit
	check(syscall.Getrlimit(syscall.RLIMIT_NOFILE, &usual))
	check(syscall.Setrlimit(syscall.RLIMIT_NOFILE, &syscall.Rlimit{Cur: limit, Max: usual.Max}))
	d := startBank(t)
	check(syscall.Setrlimit(syscall.RLIMIT_NOFILE, &usual))
	d.raw(t, "POST", "/v1/strands", `{"name": "quiet", "as": "ada"}`).want(t, http.StatusOK)
	dial := func() net.Conn {
		conn := must(new(net.Dialer).DialContext(t.Context(), "tcp", strings.TrimPrefix(d.URL(), "http://")))
		t.Cleanup(func() { _ = conn.Close() })
		check(conn.SetDeadline(time.Now().Add(30 * time.Second)))
		return conn
	}
	watches := func(strand string) bool {
		conn := dial()
		must(fmt.Fprintf(conn, "GET /v1/strands/%s/watch?sql=SELECT+1 HTTP/1.1\r\nHost: 127.0.0.1\r\nAuthorization: Bearer %s\r\n\r\n", strand, d.Token()))
		return strings.Contains(must(bufio.NewReader(conn).ReadString('\n')), "200")
	}
	watching := 0
	for watching < limit && watches("bank") {
		watching++
	}
	if watching < limit/3 || watching >= limit/2 {
		t.Fatal("live queries:", watching)
	}
	oldest := dial()
	for range limit {
		dial()
	}
	if _, err := oldest.Read(make([]byte, 1)); !errors.Is(err, io.EOF) {
		t.Error("the oldest idle connection got", err)
	}
	equal(t, watches("quiet"), true)
	d.raw(t, "POST", "/v1/strands/bank/sql", `{"sql": "DELETE FROM accounts"}`).want(t, http.StatusOK)
}
