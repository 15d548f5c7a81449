package engine

import (
	"context"
	"errors"
	"path/filepath"
	"testing"
)

func TestWorkOnAFileThatIsInterruptedGivesItsContextsError(t *testing.T) {
	ctx, cancel := context.WithCancel(background)
	defer cancel()
	err := WithFile(ctx, filepath.Join(t.TempDir(), "file.db"), "rwc", func(f *PlainFile) error {
		cancel()
		return f.Exec(`SELECT count(*) FROM generate_series(1, 1e9)`)
	})
	if !errors.Is(err, context.Canceled) {
		t.Error("it gave", err)
	}
}

func TestAFileThatIsInterruptedAsItOpensGivesItsContextsError(t *testing.T) {
	ctx, cancel := context.WithCancel(background)
	cancel()
	if err := WithFile(ctx, filepath.Join(t.TempDir(), "file.db"), "rwc", func(*PlainFile) error { return nil }); !errors.Is(err, context.Canceled) {
		t.Error("it gave", err)
	}
}
