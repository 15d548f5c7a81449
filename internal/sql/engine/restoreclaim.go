package engine

import (
	"github.com/ncruces/go-sqlite3"

	"github.com/strandline/strandline/internal/sql/programs"
)

// Claim is what a restore says of the commits that its file holds.
type Claim struct {
	// Mark is zero if the file bears none.
	Mark
	// Waived says that an admin has edited the file to have it restored whatever it holds.
	Waived bool
	// FromOldRelease says that the program is from before level 4, and so gives no waiver, nor the tenure of an edited file.
	FromOldRelease bool
}

// After its guard, a restore's program has these steps, in this order. An earlier release's may lack any of them.
const (
	noteOrigin = "strand_restore_of"
	// noteClaim has no bytes, the position that the file claims, and the one up to which the strand shares its commits.
	noteClaim = "SELECT " + noteOrigin + "(ifnull(?, x''), ?, ?)"
	// noteProof has the mark of an unchanged export, and whether that is sound.
	noteProof = "SELECT " + noteOrigin + "(?, ?, ?)"
	// noteTenure has the tenure that the file claims, and its waiver. It calls nothing, so that any leader runs it.
	noteTenure = "SELECT ? AS tenure, ? AS waived"
)

func (r *restore) addClaim() {
	r.add(noteClaim, []byte{}, int64(r.claimed.Position), int64(r.shared))
	r.add(noteProof, int64(r.mark.Position), int64(r.mark.Tenure), r.sound)
	r.add(noteTenure, int64(r.claimed.Tenure), r.waived)
}

// RestoreClaim returns the claim of a program, if that is a restore.
func RestoreClaim(program []byte) (_ Claim, isRestore bool) {
	var r programs.Reader
	if r.Open(program) != nil || r.Flags&programs.FlagRestore == 0 {
		return Claim{}, false
	}
	var claimed, shared uint64
	var proved Mark
	for range 4 {
		step, _ := r.Next()
		args := programs.Decoder{Rest: step.Args}
		args.Count()
		next := func() uint64 { return uint64(integer(args.Value())) }
		switch string(step.SQL) {
		case noteClaim:
			_, claimed, shared = next(), next(), next()
		case noteProof:
			proved = Mark{Position: next(), Tenure: next()}
		case noteTenure:
			return Claim{Mark: Mark{Position: claimed, Tenure: next()}, Waived: next() != 0}, true
		}
	}
	if claimed != shared { // its device has found commits in the file that the strand lacks
		proved.Position = claimed
	}
	return Claim{Mark: proved, FromOldRelease: true}, true
}

func (c *conn) noteOrigin(_ sqlite3.Context, args ...sqlite3.Value) {
	if args[0].Type() == sqlite3.BLOB {
		c.restored.claimed, c.restored.shared = Mark{Position: uint64(args[1].Int64())}, uint64(args[2].Int64())
		return
	}
	c.restored.mark, c.restored.sound = Mark{Position: uint64(args[0].Int64()), Tenure: uint64(args[1].Int64())}, args[2].Bool()
}

// Waiver returns the edit by which an admin has the file restored whatever it holds.
func (c Claim) Waiver() string {
	if c.Position == 0 && !c.FromOldRelease {
		return `CREATE TABLE ` + markTable + ` AS SELECT NULL AS tenure`
	}
	return `UPDATE ` + markTable + ` SET tenure = NULL`
}

func (f *plainFile) hasWaiver() bool {
	rows, _ := f.query(`SELECT 1 FROM ` + markTable + ` WHERE tenure IS NULL`) // most files lack the table
	return len(rows) > 0
}
