package sequencer

import (
	"errors"
	"testing"

	"github.com/strandline/strandline/internal/disk/pages"
	"github.com/strandline/strandline/internal/network/wire"
	"github.com/strandline/strandline/internal/sql/engine"
	"github.com/strandline/strandline/internal/sql/programs"
	"github.com/strandline/strandline/internal/trust/roster"
)

func TestTheLeaderJudgesTheRestoresOfEveryRelease(t *testing.T) {
	type step []any
	claim := func(position, shared int64) step {
		return step{"SELECT strand_restore_of(ifnull(?, x''), ?, ?)", []byte{}, position, shared}
	}
	proof := func(position, tenure int64) step {
		return step{"SELECT strand_restore_of(?, ?, ?)", position, tenure, true}
	}
	tenure := func(name int64, waived bool) step { return step{"SELECT ? AS tenure, ? AS waived", name, waived} }
	pool := engine.NewPool(t.TempDir())
	defer pool.Close()
	w, err := pool.NewWriter(pages.Empty{})
	if err != nil {
		t.Fatal(err)
	}
	defer w.Close()
	// Tenure 7 has committed positions 11 to 20, and 8 those up to 30. Who committed the earlier ones is forgotten.
	if err := w.System(func(s programs.System) error {
		return errors.Join(CreateTables(s), addTenure(s, 7, 10), addTenure(s, 8, 20))
	}); err != nil {
		t.Fatal(err)
	}
	for name, c := range map[string]struct {
		steps            []step
		plain, afterFork bool
	}{
		"an ancestor, edited":           {[]step{claim(15, 15), proof(0, 0), tenure(7, false)}, true, true},
		"the first position":            {[]step{claim(1, 1), proof(1, 0), tenure(0, false)}, true, true},
		"a forgotten tenure":            {[]step{claim(5, 5), proof(5, 6), tenure(6, false)}, true, false},
		"no mark":                       {[]step{claim(0, 0), proof(0, 0), tenure(0, false)}, true, false},
		"a position that was lost":      {[]step{claim(21, 21), proof(21, 7), tenure(7, false)}, false, false},
		"a position to come":            {[]step{claim(31, 31), proof(31, 8), tenure(8, false)}, false, false},
		"waived":                        {[]step{claim(31, 0), proof(0, 0), tenure(0, true)}, true, true},
		"level 3, an ancestor":          {[]step{claim(15, 15), proof(15, 7)}, true, true},
		"level 3, edited":               {[]step{claim(15, 15), proof(0, 0)}, true, false},
		"level 3, lost":                 {[]step{claim(21, 0), proof(21, 7)}, false, false},
		"level 3, lost and edited":      {[]step{claim(21, 0), proof(0, 0)}, false, false},
		"level 3, judged on other rows": {[]step{claim(21, 21), proof(21, 7)}, false, false},
		"level 2, an ancestor":          {[]step{proof(15, 7)}, true, true},
		"level 2, lost":                 {[]step{proof(21, 7)}, false, false},
		"level 1":                       {nil, true, false},
	} {
		program := programs.StepWriter{Steps: (&programs.Header{Mode: programs.ModeOneShot, Flags: programs.FlagRestore}).Append(nil)}
		for _, s := range append([]step{{"SELECT require(1, 'a guard')"}}, c.steps...) {
			args, err := programs.AppendArgs(nil, s[1:], nil)
			if err != nil {
				t.Fatal(err)
			}
			program.Add(s[0].(string), args)
		}
		file, _ := engine.RestoreClaim(program.Steps)
		for kept, want := range []bool{c.plain, c.afterFork} {
			r := &roster.Roster{}
			r.Closure = &wire.Closure{Kept: make([]*wire.Choice, kept)}
			if err := w.System(func(s programs.System) error {
				refusal, err := Lineage{Position: 30, Roster: r}.Refusal(s, file)
				if (refusal == nil) != want {
					t.Errorf("%s, after %d forks: %v", name, kept, refusal)
				}
				return err
			}); err != nil {
				t.Fatal(err)
			}
		}
	}
}
