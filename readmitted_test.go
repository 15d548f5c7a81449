package strandline_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/strandline/strandline"
)

func TestAStrandStaysValidWhenItsBackupFindsThatItHasJoinedAgain(t *testing.T) {
	n := newNetwork(t)
	ben, backup := n.join("ben", "write"), filepath.Join(t.TempDir(), "backup")
	n.is(ben.node.Close(), nil)
	n.is(os.CopyFS(backup, os.DirFS(ben.config.Dir)), nil)
	ben.restart()
	must(ben.Leave(n.ctx))
	must(ben.node.Join(n.ctx, must(n.root.Invite(n.ctx, strandline.InviteOptions{Can: "write"})).Link, strandline.JoinOptions{As: "benjamin"}))

	n.is(n.root.node.Close(), nil) // so that the strand is taken before it has found out
	ben.config.Dir = backup
	ben.restart()
	n.root.restart()
	n.eventually("a write commits", func() bool { return errOf(ben.Exec(n.ctx, "INSERT INTO notes(body) VALUES ('back')")) == nil })
	n.shows(ben, "SELECT name FROM strand_members WHERE id = strand_member()", "[[benjamin]]")
}
