package recovery_test

import (
	"errors"
	"os"
	"strings"
	"testing"

	"github.com/ncruces/go-sqlite3"

	"github.com/strandline/strandline"
)

const waiver = "UPDATE strand_export SET tenure = NULL"

func edit(path, script string) string {
	db := must(sqlite3.Open(path))
	return must(path, errors.Join(db.Exec(script), db.Close()))
}

// refusesToRestore demands an error that names both ways on.
func (w *islands) refusesToRestore(s *strandline.Strand, path, waiver string) {
	w.Helper()
	if _, err := s.Restore(w.Context(), path); !errors.Is(err, strandline.ErrInvalid) || !strings.Contains(err.Error(), "--from FILE") || !strings.Contains(err.Error(), waiver) {
		w.Fatal("the restore gave", err)
	}
}

func (c *club) script(text string) string {
	c.succeeds(os.WriteFile(c.export+".sql", []byte(text), 0o600))
	return c.export + ".sql"
}

func TestLostCommitsAreNotRestoredWithoutTheirKeys(t *testing.T) {
	inClub(t, func(c *club) {
		older := c.export + "0"
		must(c.admin.Export(c.Context(), older, strandline.Stale()))
		c.succeeds(c.payUnder("eggs"))
		must(c.server.Export(c.Context(), c.export))
		c.recover()
		c.refusesToRestore(c.admin, c.export, waiver)
		c.refusesToRestore(c.admin, c.script(dumpOf(c.export)), waiver)
		c.refusesToRestore(c.admin, edit(c.export, "UPDATE payments SET payer = 'somebody'"), waiver)
		c.shows(c.admin, payments, "[[0]]")
		must(c.admin.Restore(c.Context(), older))
		must(c.admin.Restore(c.Context(), edit(older, "INSERT INTO payments VALUES (1), (2)")))
		c.shows(c.admin, payments, "[[2]]")
		must(c.admin.Restore(c.Context(), edit(c.export, waiver)))
		c.shows(c.admin, payments, "[[1]]")
	})
}

func TestAfterARecoveryAFileWithNoMarkNeedsTheWaiver(t *testing.T) {
	inClub(t, func(c *club) {
		const plain, waiver = "CREATE TABLE payments AS SELECT 'ada' AS payer;", "CREATE TABLE strand_export AS SELECT NULL AS tenure"
		must(c.server.Restore(c.Context(), c.script(plain)))
		must(c.admin.Export(c.Context(), c.export, strandline.Stale()))
		c.recover()
		c.refusesToRestore(c.admin, c.script(plain), waiver)
		c.refusesToRestore(c.admin, edit(c.export, "DROP TABLE strand_export"), waiver)
		must(c.admin.Restore(c.Context(), edit(c.export, waiver)))
		must(c.admin.Restore(c.Context(), c.script(plain+waiver)))
		c.shows(c.admin, payments, "[[1]]")
		c.shows(c.admin, "SELECT name FROM sqlite_schema", "[[payments]]")
	})
}

func TestAWaivedRestoreLeavesNoRowThatNamesALostMember(t *testing.T) {
	inClub(t, func(c *club) {
		must(c.server.Exec(c.Context(), "CREATE TABLE credit(member REFERENCES strand_members(id))"))
		must(c.admit(c.server, c.open(nil), "write", strandline.JoinOptions{}).Exec(c.Context(), "INSERT INTO credit VALUES (strand_member())"))
		must(c.server.Export(c.Context(), c.export))
		c.recover()
		if _, err := c.admin.Restore(c.Context(), edit(c.export, waiver)); !errors.Is(err, strandline.ErrRejected) || !strings.Contains(err.Error(), "credit") {
			c.Error("the restore gave", err)
		}
		must(c.admin.Restore(c.Context(), edit(c.export, "DELETE FROM credit")))
	})
}

func TestAWaivedDumpPaysNoQueuedWriteTwice(t *testing.T) {
	inClub(t, func(c *club) {
		exported := c.ends(c.queue(strandline.Key("eggs")), strandline.Committed)
		must(c.server.Export(c.Context(), c.export))
		address := c.recover()
		must(c.admin.Restore(c.Context(), c.script(dumpOf(c.export)+waiver)))
		c.follow(address)
		c.ends(exported, strandline.MaybeUndone)
		c.shows(c.ben, payments, "[[1]]")
		c.ends(c.queue(), strandline.Committed)
		c.shows(c.admin, payments, "[[2]]")
	})
}

func TestAWriteIsInDoubtIfItsUndoingBringsBackAFileThatHeldIt(t *testing.T) {
	inClub(t, func(c *club) {
		id := c.ends(c.queue(), strandline.Committed)
		must(c.server.Export(c.Context(), c.export))
		address := c.recover()
		must(c.admin.Export(c.Context(), c.export+"without"))
		must(c.admin.Restore(c.Context(), edit(c.export, waiver)))
		must(c.admin.Export(c.Context(), c.export+"with"))
		must(c.admin.Restore(c.Context(), c.export+"without"))
		c.follow(address)
		c.ends(id, strandline.Committed)
		must(c.admin.Restore(c.Context(), c.export+"with"))
		c.shows(c.ben, payments, "[[1]]")
		c.ends(id, strandline.MaybeUndone)
	})
}
