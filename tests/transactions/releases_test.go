package transactions_test

import (
	"crypto/ed25519"
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/strandline/strandline"
	"github.com/strandline/strandline/internal/basics/level"
	"github.com/strandline/strandline/internal/device/node"
	"github.com/strandline/strandline/internal/network/link"
	"github.com/strandline/strandline/internal/network/relayaddr"
	"github.com/strandline/strandline/tests/internal/testkit"
)

func openAt(e *testkit.Errands, own level.Level) *strandline.Node {
	connect := func(key ed25519.PrivateKey, h link.Handler) (link.Network, error) {
		return e.Net.ConnectAt(own, key, h), nil
	}
	relays := []string{relayaddr.Address{HostPort: "relay.invalid:1"}.String()}
	n := must(node.Open(node.Config{Dir: "/data", FS: vfs.NewMem(), Connect: connect, Relays: relays}))
	e.Cleanup(func() { n.Close() })
	return testkit.Wrap(n)
}

// Both devices run this program, so another's new table stands in for the other release's answer.
func TestAConflictThatMixedReleasesWouldRepeatAsksForAnUpgrade(t *testing.T) {
	const earlier, latest = level.Strict - 1, level.Latest
	byRowID := []string{"SELECT rowid, name FROM sqlite_schema"}
	byOthersRowID := []string{"SELECT l.name FROM pragma_table_list l, counted c ORDER BY c.rowid"}
	afterLostCounter := []string{"DROP TABLE counted", "SELECT rootpage FROM sqlite_schema"}
	for _, c := range []struct {
		leader, device level.Level
		statements     []string
		want           error
	}{
		{latest, earlier, byRowID, strandline.ErrUpgradeRequired},
		{earlier, latest, byRowID, strandline.ErrUpgradeRequired},
		{earlier, latest, []string{`SELECT "rowid", name FROM sqlite_schema`}, strandline.ErrUpgradeRequired},
		{latest, earlier, byOthersRowID, strandline.ErrUpgradeRequired},
		{earlier, latest, byOthersRowID, strandline.ErrUpgradeRequired},
		{latest, earlier, afterLostCounter, strandline.ErrUpgradeRequired},
		{earlier, latest, afterLostCounter, strandline.ErrUpgradeRequired},
		{latest, earlier, []string{"SELECT rootpage FROM sqlite_schema"}, strandline.ErrUpgradeRequired},
		{latest, level.Strict, byRowID, strandline.ErrUpgradeRequired},
		{level.Strict, latest, byRowID, strandline.ErrUpgradeRequired},
		{latest, latest, byRowID, strandline.ErrConflict},
	} {
		testkit.Uninterrupted(t, func(e *testkit.Errands) {
			ctx, key := e.Context(), strandline.Key("rent")
			leader := must(openAt(e, c.leader).Create(ctx, "club", strandline.CreateOptions{}))
			must(leader.Batch(ctx, testkit.Statements(
				"CREATE TABLE payments(coins)", "CREATE TABLE counted(id INTEGER PRIMARY KEY AUTOINCREMENT)", "INSERT INTO counted VALUES (7)")))
			invitation := must(leader.Invite(ctx, strandline.InviteOptions{Can: "write,schema"}))
			device := must(openAt(e, c.device).Join(ctx, invitation.Link, strandline.JoinOptions{}))
			must(device.Query(ctx, strandline.SQL("SELECT * FROM payments")))
			tx := must(device.Begin(ctx, key))
			must(tx.RunAll(ctx, append(testkit.Statements(c.statements...), payment...)))
			must(leader.Exec(ctx, "CREATE TABLE another(v)"))
			if _, err := tx.Commit(ctx); !errors.Is(err, c.want) {
				e.Errorf("%v gave %v", c, err)
			}
			must(device.Batch(ctx, payment, key))
		})
	}
}

func TestAnOlderVoterThatCannotHandOverIsNamedForAnUpgrade(t *testing.T) {
	for _, first := range []level.Level{level.Strict - 1, level.Latest} {
		testkit.Uninterrupted(t, func(e *testkit.Errands) {
			ctx, older := e.Context(), openAt(e, first)
			club := must(older.Create(ctx, "club", strandline.CreateOptions{}))
			invitation := must(club.Invite(ctx, strandline.InviteOptions{Can: "admin,storage"}))
			heir := must(openAt(e, level.Latest).Join(ctx, invitation.Link, strandline.JoinOptions{}))
			time.Sleep(time.Minute)
			_, err := heir.Remove(ctx, older.Device())
			if first == level.Latest {
				if err != nil {
					e.Error(err)
				}
				return
			}
			const advice = "Upgrade it, or give storage to one more"
			if !errors.Is(err, strandline.ErrUnknownOutcome) || !strings.Contains(err.Error(), advice) {
				e.Errorf("the removal gave %v", err)
			}
			if warnings := must(heir.Status(ctx)).Warnings; !strings.Contains(strings.Join(warnings, " "), advice) {
				e.Errorf("the warnings are %q", warnings)
			}
		})
	}
}
