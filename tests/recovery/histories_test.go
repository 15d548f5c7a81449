package recovery_test

import (
	"errors"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/strandline/strandline"
	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/device/node"
	"github.com/strandline/strandline/internal/lab/bubble"
	"github.com/strandline/strandline/internal/lab/simnet"
	"github.com/strandline/strandline/internal/network/link"
	"github.com/strandline/strandline/internal/network/relayaddr"
	"github.com/strandline/strandline/tests/internal/testkit"
)

func TestAFrozenStrandIsAProblemUntilAnAdminHasChosen(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		var cut atomic.Bool
		net := simnet.New(func(_, _ ids.Device, _ link.Lane, _ []byte) (time.Duration, bool) {
			return time.Millisecond, cut.Load()
		})
		t.Cleanup(func() { time.Sleep(time.Minute) }) // for what is still in the network
		open := func() *strandline.Node {
			relays := []string{relayaddr.Address{HostPort: "relay.invalid:1"}.String()}
			n := must(node.Open(node.Config{Dir: "/data", FS: vfs.NewMem(), CopiesDir: t.TempDir(), Connect: net.Connect, Relays: relays}))
			t.Cleanup(func() { n.Close() })
			return testkit.Wrap(n)
		}
		ctx := t.Context()
		old := must(open().Create(ctx, "club", strandline.CreateOptions{}))
		key := must(old.NewRecoveryKey(ctx)).Key
		recovered := must(open().Join(ctx, must(old.Invite(ctx, strandline.InviteOptions{})).Link, strandline.JoinOptions{}))
		cut.Store(true)
		must(recovered.RecoverWithKey(ctx, key, "founder"))
		must(old.Exec(ctx, "CREATE TABLE notes AS SELECT 'late' AS text"))
		cut.Store(false)
		time.Sleep(time.Minute)

		isFrozen := func(f strandline.Finding) bool {
			return f.Severity == strandline.Problem && strings.Contains(f.Summary, "frozen") && strings.Contains(f.Advice, "strandline choose")
		}
		if _, err := old.Exec(ctx, "DELETE FROM notes"); !errors.Is(err, strandline.ErrFrozen) || !slices.ContainsFunc(old.Doctor(ctx), isFrozen) {
			t.Fatal("a write gave", err, "and the doctor", old.Doctor(ctx))
		}
		histories := must(recovered.Histories(ctx))
		if len(histories) != 2 || !strings.Contains(string(must(os.ReadFile(histories[0].Report))), "late") || histories[0].Current || histories[1].RecoveredBy == "" {
			t.Fatalf("the histories are %+v", histories)
		}
		if err := recovered.Choose(ctx, histories[0].Name); !errors.Is(err, strandline.ErrForbidden) {
			t.Fatal("a member's choice gave", err)
		}
		if err := recovered.ChooseWithKey(ctx, key, histories[0].Name); err != nil || slices.ContainsFunc(old.Doctor(ctx), isFrozen) {
			t.Fatal("the key's choice gave", err, "and the doctor", old.Doctor(ctx))
		}
		must(recovered.Exec(ctx, "DELETE FROM notes"))
	})
}
