package history_test

import (
	"bytes"
	"log/slog"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/strandline/strandline"
	"github.com/strandline/strandline/internal/device/node"
	"github.com/strandline/strandline/tests/internal/testkit"
)

func TestWhatACrampedVoterHasDroppedComesFromTheOthers(t *testing.T) {
	tell(t, "CREATE TABLE notes(body)", func(s story) {
		host := s.Open(&node.HostQuota{Bytes: 4 << 20})
		s.is(s.Admin.AddHost(s.Context(), host.HostAddress()), nil)
		time.Sleep(5 * time.Second)
		must(s.Admin.Remove(s.Context(), s.Voter.Member())) // so the host leads, and is asked first
		s.join("storage", strandline.JoinOptions{})
		ada := s.join("read", strandline.JoinOptions{})
		time.Sleep(5 * time.Second)
		first := s.write("INSERT INTO notes VALUES (1)")
		for range 60 {
			s.write("DELETE FROM notes; INSERT INTO notes VALUES (randomblob(40000))")
		}
		commits, err := s.log(ada, first)
		if s.is(err, nil); len(commits) != 60 {
			s.Errorf("the log has %d commits", len(commits))
		}
		s.is(ada.ExportAt(s.Context(), filepath.Join(s.TempDir(), "past.db"), first), nil)
		s.is(errOf(s.log(ada, s.start)), strandline.ErrHistoryGone) // from before she joined
	})
}

func TestARecordThatIsTooLargeCostsNoTenure(t *testing.T) {
	var log bytes.Buffer
	testkit.Uninterrupted(t, func(e *testkit.Errands) {
		alone := testkit.Wrap(must(node.Open(node.Config{Dir: "/data", FS: vfs.NewMem(), Connect: e.Net.Connect, Logger: slog.New(slog.NewTextHandler(&log, nil))})))
		defer alone.Close()
		e.Admin = must(alone.Create(e.Context(), "large", strandline.CreateOptions{}))
		s := story{Errands: e}
		s.write("CREATE TABLE notes(body)")
		for range 9 {
			s.write("INSERT INTO notes SELECT randomblob(950000) FROM (VALUES (1), (2), (3), (4), (5), (6), (7), (8))")
		}
		must(s.Admin.KeepHistory(s.Context(), time.Hour))
		s.is(errOf(s.Admin.Exec(s.Context(), "DELETE FROM notes")), strandline.ErrTooLarge)
		s.write("DELETE FROM notes WHERE rowid < 9")
	})
	if strings.Contains(log.String(), "starting over") {
		t.Error(log.String())
	}
}
