package engine

import (
	"bytes"
	"context"
	"errors"
	"io"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/strandline/strandline/internal/basics/failure"
)

func TestAnInputHasWhatItsLogHolds(t *testing.T) {
	path := filepath.Join(t.TempDir(), "live.db")
	err := WithFile(t.Context(), path, "rwc", func(f *PlainFile) error {
		if err := f.Exec(`PRAGMA journal_mode=WAL; CREATE TABLE t(x); INSERT INTO t VALUES('only in the log')`); err != nil {
			return err
		}
		for _, suffix := range []string{"", "-wal"} { // as a crash would leave them
			contents, err := os.ReadFile(path + suffix)
			if err := errors.Join(err, os.WriteFile(path+".crashed"+suffix, contents, 0o600)); err != nil {
				return err
			}
		}
		return nil
	})
	if err != nil {
		t.Fatal(err)
	}
	input, err := OpenInput(t.Context(), path+".crashed")
	if err != nil {
		t.Fatal(err)
	}
	defer input.Close()
	if contents, err := io.ReadAll(input); err != nil || !bytes.Contains(contents, []byte("only in the log")) {
		t.Fatal("the row is missing:", err)
	}
}

func TestAnInputThatChangesWhileItIsReadIsRefused(t *testing.T) {
	path := filepath.Join(t.TempDir(), "dump.sql")
	if err := os.WriteFile(path, []byte("CREATE TABLE t(x);"), 0o600); err != nil {
		t.Fatal(err)
	}
	input, err := OpenInput(t.Context(), path)
	if err := errors.Join(err, os.WriteFile(path, []byte("CREATE TABLE t(x, y);"), 0o600)); err != nil {
		t.Fatal(err)
	}
	defer input.Close()
	if _, err := io.ReadAll(input); !errors.Is(err, failure.Invalid) {
		t.Fatal("reading gave", err)
	}
}

func TestAnExportThatIsCutShortLeavesNoFile(t *testing.T) {
	dir := t.TempDir()
	err := ExportStream(t.Context(), bytes.NewReader(make([]byte, 4096)), 8192, Mark{}, filepath.Join(dir, "out.db"))
	if left, _ := os.ReadDir(dir); err == nil || len(left) > 0 {
		t.Fatalf("it gave %v, and left %v", err, left)
	}
}

func TestAnInputIsNotReadInTheMiddleOfATransactionThatHasNoJournal(t *testing.T) {
	path := filepath.Join(t.TempDir(), "live.db")
	must(t, WithFile(t.Context(), path, "rwc", func(f *PlainFile) error {
		must(t, f.Exec(`PRAGMA journal_mode=MEMORY; PRAGMA cache_size=10; CREATE TABLE t(x); BEGIN; INSERT INTO t SELECT zeroblob(1000) FROM generate_series(1, 1000)`))
		impatient, cancel := context.WithTimeout(t.Context(), 300*time.Millisecond)
		defer cancel()
		if input, err := OpenInput(impatient, path); err == nil {
			t.Error("it was opened with uncommitted pages in it", input.Close())
		}
		must(t, f.Exec(`ROLLBACK`))
		input, err := OpenInput(t.Context(), path)
		must(t, err)
		_, err = io.ReadAll(input)
		return errors.Join(err, input.Close())
	}))
}
