package main

import (
	"encoding/json"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/strandline/strandline/internal/lab/idle"
	"github.com/strandline/strandline/internal/lab/sizes"
)

func TestCostScenariosRunWhenSmall(t *testing.T) {
	t.Parallel()
	program := filepath.Join(t.TempDir(), "strandline")
	if output, err := exec.CommandContext(t.Context(), "go", "build", "-o", program, "../strandline").CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, output)
	}
	run := func(t *testing.T, line string, result any) {
		t.Parallel()
		status, stdout, stderr := strandlab(t, line+" --rate 50 --watch 200ms --program "+program)
		if err := json.Unmarshal([]byte(stdout), result); err != nil || status != 0 {
			t.Fatalf("status %d: %s%s", status, stderr, stdout)
		}
	}
	t.Run("idle", func(t *testing.T) {
		var r idle.Result
		if run(t, "idle --strands 9 --rest 0s --events crash,restart,relay-crash", &r); r.ServingMs == 0 || len(r.Events) != 3 {
			t.Errorf("the result is %+v", r)
		}
	})
	t.Run("sizes", func(t *testing.T) {
		var r sizes.Result
		run(t, "sizes --megabytes 1 --rounds 1 --chores own-blobs,export,join,wide-update,rebuild-table,create-index,drop-table,restore", &r)
		if r.PointRatio == 0 || r.ScanRatio == 0 || r.FreshRatio == 0 || len(r.Strands[0].Payments) != 1 || len(r.Strands[0].Chores) != 8 {
			t.Errorf("the result is %+v", r)
		}
	})
}
