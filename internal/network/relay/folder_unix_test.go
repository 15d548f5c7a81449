//go:build unix

package relay

import (
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/basics/timing"
	"github.com/strandline/strandline/internal/network/hop"
)

func TestASecondRelayCannotUseTheFolder(t *testing.T) {
	c := Config{Dir: t.TempDir(), Listen: "127.0.0.1:0"}
	first := must(Start(c))
	if second, err := Start(c); err == nil {
		second.Close()
		t.Error("both run")
	}
	first.Close()
	must(Start(c)).Close()
}

func TestTheRelaysOwnUserCanListBansThatAnotherHasMade(t *testing.T) {
	withRelay(t, Config{}, func(t *testing.T, r *rig) {
		folder := filepath.Join(r.config.Dir, bansFolder)
		if err := os.Mkdir(folder, 0o750); err != nil { // as a strict umask leaves it
			t.Fatal(err)
		}
		if err := Ban(r.config.Dir, ids.Device{1}); err != nil || must(os.Stat(folder)).Mode().Perm() != 0o755 {
			t.Error("the folder stays closed:", err)
		}
	})
}

func TestACallerOfABannedDeviceIsToldToLookFurther(t *testing.T) {
	withRelay(t, Config{}, func(t *testing.T, r *rig) {
		caller, banned := r.visitor("caller").connect(true), r.visitor("banned")
		if err := Ban(r.config.Dir, banned.device); err != nil {
			t.Fatal(err)
		}
		time.Sleep(timing.Sweep + time.Millisecond)
		caller.send(callTo(banned, 10))
		frames, _ := caller.take()
		if !slices.ContainsFunc(frames, func(f hop.Frame) bool { return f.Type == hop.TypeAbsent && slices.Equal(f.Body, []byte{1}) }) {
			t.Errorf("it got %+v", frames)
		}
	})
}
