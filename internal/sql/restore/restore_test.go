package restore

import (
	"errors"
	"testing"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/disk/pages"
	"github.com/strandline/strandline/internal/sql/caps"
	"github.com/strandline/strandline/internal/sql/engine"
	"github.com/strandline/strandline/internal/sql/programs"
)

func TestARestoreNeedsAnAdminAndTheStateThatItWasPreparedOn(t *testing.T) {
	pool := engine.NewPool("")
	defer pool.Close()
	w, err := pool.NewWriter(pages.Empty{})
	if err != nil {
		t.Fatal(err)
	}
	defer w.Close()
	err = engine.WithFile(t.Context(), t.TempDir()+"/empty", "rwc", func(f *engine.PlainFile) error {
		program, err := (&plan{file: tables{f}}).patch(5)
		run := func(can string, position uint64) error {
			return w.Run(programs.Env{Caps: caps.MustParse(can), Position: position}, program, engine.Budget{}).Err
		}
		if err := run("write,schema", 5); !errors.Is(err, failure.Forbidden) {
			t.Error("without admin:", err)
		}
		if err := run("admin", 6); !engine.IsOvertaken(err) {
			t.Error("after another commit:", err)
		}
		return errors.Join(err, run("admin", 5))
	})
	if err != nil {
		t.Fatal(err)
	}
}
