package cli

import (
	"io"
	"log/slog"
	"strings"
	"testing"
	"time"

	"github.com/strandline/strandline/internal/lab/bubble"
)

func TestALogThatTakesNoMoreStopsNobody(t *testing.T) {
	defer slog.SetDefault(slog.Default())
	bubble.Test(t, func(t *testing.T) {
		unread, stderr := io.Pipe()
		log, _ := (&app{stderr: stderr}).serverSetup(logOptions{})
		began := time.Now()
		for i := range 2000 {
			log.Warn(strings.Repeat("x", 1000), "line", i)
		}
		if waited := time.Since(began); waited > logPatience {
			t.Error("logging took", waited)
		}
		time.AfterFunc(time.Second, func() {
			log.Warn("afterwards")
			stderr.Close()
		})
		text, _ := io.ReadAll(unread)
		for _, want := range []string{"line=0\n", "line=500\n", "lines_dropped=", "afterwards"} {
			if !strings.Contains(string(text), want) || len(text) > maxHeldLog*3/2 {
				t.Errorf("a log of %d bytes should have %q", len(text), want)
			}
		}
	})
}
