package members_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/strandline/strandline"
	"github.com/strandline/strandline/tests/internal/testkit"
)

func TestAMigrationThatWouldNotDoWhatItSaysIsRefused(t *testing.T) {
	n := testkit.NewNetwork(t)
	must(n.Root.SetRole(n.Ctx, "member", "insert:accounts,update:accounts,update:dropped"))
	migrate := func(sql string) error {
		return errOf(n.Root.Migrate(n.Ctx, []strandline.Migration{{Name: "1.sql", SQL: sql}}))
	}
	const down = "-- +goose Up\nCREATE TABLE t(x);\n-- +goose Down\nDROP TABLE t;"
	for _, sql := range []string{
		"-- strandline: revoke update:accounts from members",
		"-- strandline: revoke update:accounts from member,treasurer",
		"-- strandline: revoke update:acounts from member",
		"-- strandline: revoke update:main.accounts from member",
		`-- strandline: revoke update:"accounts" from member`,
		"-- strandline: grant insert:notes and update:notes to member",
		"-- migrate:up\r\nCREATE TABLE t(x);\r\n-- migrate:down\r\nDROP TABLE t;",
		"-- Up\nCREATE TABLE t(x);\n------\n-- Down\n------\nDROP TABLE t;",
		"CREATE TABLE t(x);\n-- Down Migration\nDROP TABLE t;",
		down,
	} {
		n.Is(migrate(sql), strandline.ErrInvalid)
	}
	n.Is(migrate("-- strandline: revoke update:Accounts, update:dropped, delete:Notes from Member\n-- Down payments come later."), nil)
	n.Is(migrate(down), nil) // the strand has had its number
}

func TestCapabilitiesThatWouldBeMisreadAreRefused(t *testing.T) {
	n := testkit.NewNetwork(t)
	n.Join("ada", "read")
	for _, can := range []string{",", " ", "insert:notes update:notes", `insert:"notes"`} {
		n.Is(errOf(n.Root.Invite(n.Ctx, strandline.InviteOptions{Can: can})), strandline.ErrInvalid)
		n.Is(errOf(n.Root.SetRole(n.Ctx, "clerk", can)), strandline.ErrInvalid)
		n.Is(errOf(n.Root.Grant(n.Ctx, "ada", can)), strandline.ErrInvalid)
		n.Is(errOf(n.Root.Node.Create(n.Ctx, "other", strandline.CreateOptions{DefaultCan: can})), strandline.ErrInvalid)
	}
}

func TestARefusedJoinChangesNothing(t *testing.T) {
	n := testkit.NewNetwork(t)
	bob, key := n.Join("bob", "write"), must(n.Root.NewRecoveryKey(n.Ctx))
	n.Is(errOf(bob.Node.Join(n.Ctx, key.Address, strandline.JoinOptions{RecoveryKey: key.Key, NoCopy: true, DeviceName: "a spare"})), strandline.ErrInvalid)
	n.Shows(bob, "SELECT 1", "[[1]]", strandline.Stale())
	if members := fmt.Sprint(must(bob.Members(n.Ctx))); strings.Contains(members, "a spare") {
		t.Error("it has named the device:", members)
	}
}

func TestAStrandsNameMayHaveVowelSigns(t *testing.T) {
	n := testkit.NewNetwork(t)
	n.Is(errOf(n.Root.Node.Create(n.Ctx, "किसान", strandline.CreateOptions{})), nil)
}

func TestMigratingAllPassesOverAnotherApplicationsStrand(t *testing.T) {
	n := testkit.NewNetwork(t)
	wallet, key := signMigrations(t, migrations[:1])
	_, anothers := signMigrations(t, migrations[:1])
	must(n.Root.SetMigrationKey(n.Ctx, anothers))
	must(n.Root.Node.Create(n.Ctx, "wallet", strandline.CreateOptions{MigrationKey: key}))
	if results := must(n.Root.Node.MigrateAll(n.Ctx, wallet)); results[0].Code != "forbidden" || results[1].Version != 1 {
		t.Errorf("got %+v", results)
	}
	n.Shows(n.Root, "PRAGMA user_version", "[[0]]")
}
