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
	err := withFile(ctx, filepath.Join(t.TempDir(), "file.db"), "rwc", func(f *plainFile) error {
		cancel()
		return f.exec(`SELECT count(*) FROM generate_series(1, 1e9)`)
	})
	if !errors.Is(err, context.Canceled) {
		t.Error("it gave", err)
	}
}

func TestAFileThatIsInterruptedAsItOpensGivesItsContextsError(t *testing.T) {
	ctx, cancel := context.WithCancel(background)
	cancel()
	if err := withFile(ctx, filepath.Join(t.TempDir(), "file.db"), "rwc", func(*plainFile) error { return nil }); !errors.Is(err, context.Canceled) {
		t.Error("it gave", err)
	}
}
