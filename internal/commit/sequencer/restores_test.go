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

func TestTheLeaderJudgesARestoreByItsFilesOrigin(t *testing.T) {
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
	export := func(position, tenure uint64) engine.Origin {
		return engine.Origin{Mark: engine.Mark{Position: position, Tenure: tenure}, Unchanged: true, Sound: true}
	}
	for name, c := range map[string]struct {
		origin           engine.Origin
		plain, afterFork bool
	}{
		"an ancestor":              {export(15, 7), true, true},
		"an ancestor, edited":      {engine.Origin{Mark: export(15, 7).Mark}, true, true},
		"the first position":       {export(1, 0), true, true},
		"a forgotten tenure":       {export(5, 6), true, false},
		"no mark":                  {engine.Origin{}, true, false},
		"a position that was lost": {export(21, 7), false, false},
		"lost and edited":          {engine.Origin{Mark: export(21, 7).Mark}, false, false},
		"a position to come":       {export(31, 8), false, false},
		"waived":                   {engine.Origin{Mark: engine.Mark{Position: 31}, Waived: true}, true, true},
	} {
		program := programs.StepWriter{Steps: (&programs.Header{Mode: programs.ModeOneShot, Flags: programs.FlagRestore}).Append(nil)}
		for _, s := range []programs.Statement{{SQL: "SELECT require(1, 'a guard')"}, c.origin.Statement()} {
			args, err := programs.AppendArgs(nil, s.Args, nil)
			if err != nil {
				t.Fatal(err)
			}
			program.Add(s.SQL, args)
		}
		file, _ := engine.OriginOf(program.Steps)
		if file != c.origin {
			t.Errorf("%s arrives as %+v", name, file)
		}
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
