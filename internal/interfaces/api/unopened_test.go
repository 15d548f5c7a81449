package api_test

import (
	"net/http"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/strandline/strandline"
	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/device/node"
	"github.com/strandline/strandline/internal/interfaces/api/jsonapi"
	"github.com/strandline/strandline/internal/lab/simnet"
	"github.com/strandline/strandline/internal/network/link"
)

// restartUnopened restarts a bank whose every read of pages first meets trouble, until mend.
func restartUnopened(t *testing.T, trouble func(mended *atomic.Bool) error) (_ *device, mend func()) {
	d, mended := startBank(t), new(atomic.Bool)
	d.Close()
	check(d.server.Shutdown(t.Context()))
	check(d.node.Close())
	disk := errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileReadAt && strings.Contains(op.Path, "pages") && !mended.Load() {
			return trouble(mended)
		}
		return nil
	}))
	net := simnet.New(func(_, _ ids.Device, _ link.Lane, _ []byte) (time.Duration, bool) { return 0, false })
	d.node = node.Wrap(must(node.Open(node.Config{Dir: d.dir, FS: disk, Connect: net.Connect}))).(*strandline.Node)
	d.serve()
	t.Cleanup(func() { mended.Store(true) })
	return d, func() {
		for mended.Store(true); len(d.node.Strands()) == 0; {
			time.Sleep(10 * time.Millisecond)
		}
	}
}

func TestRequestsEndInTimeThoughTheirStrandHangsAsItOpens(t *testing.T) {
	t.Parallel()
	d, mend := restartUnopened(t, func(mended *atomic.Bool) error {
		for giveUp := time.Now().Add(time.Minute); !mended.Load() && time.Now().Before(giveUp); {
			time.Sleep(10 * time.Millisecond)
		}
		return nil
	})
	for _, q := range [][3]string{
		{"POST", "/v1/strands/bank/sql", `{"sql": "` + credit + `"}`},
		{"POST", "/strands/bank/v3/pipeline", `{"requests": [{"type": "execute", "stmt": {"sql": "` + credit + `"}}]}`},
		{"GET", "/v1/status"}, {"GET", "/v1/health"},
	} {
		d.raw(t, q[0], q[1], q[2], jsonapi.TimeoutHeader, "200").want(t, http.StatusServiceUnavailable, "ran out")
	}
	d.raw(t, "GET", "/v1/doctor", "", jsonapi.TimeoutHeader, "200").want(t, http.StatusOK, "could not be opened")
	mend()
	d.wantBalances(t, 100, 100)
}

func TestNothingCommitsBehindABeginWhoseStrandCouldNotBeOpened(t *testing.T) {
	t.Parallel()
	d, mend := restartUnopened(t, func(*atomic.Bool) error { return syscall.EMFILE })
	c := d.connectServerless(t, "/strands/bank/mixed") // where nothing else would stop it
	c.exec("BEGIN")
	mend()
	c.exec(credit)
	c.exec("COMMIT")
	d.wantBalances(t, 100, 100)
	c.exec(credit)
	d.wantBalances(t, 100, 110)
}
