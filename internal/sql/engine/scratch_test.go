package engine

import (
	"bytes"
	"context"
	"errors"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/strandline/strandline/internal/basics/failure"
)

func TestTemporaryFilesMoveToTheSpareFolder(t *testing.T) {
	contents := bytes.Repeat([]byte("0123456789"), maxScratchMemory/8)
	head, tail := contents[:len(contents)-5], contents[len(contents)-5:]
	for _, trouble := range []string{"missing", "filled"} {
		t.Run(trouble, func(t *testing.T) {
			s := &scratchFile{owner: newFile(filepath.Join(t.TempDir(), "spare"))}
			defer s.Close()
			if trouble == "missing" {
				t.Setenv("TMPDIR", filepath.Join("no", "such", "folder"))
			}
			_, err := s.WriteAt(head[:100], 0)
			must(t, err)
			_, err = s.WriteAt(head[100:], 100)
			must(t, err)
			if trouble == "filled" { // as if: a file that can only be read
				s.disk.discard()
				s.disk = &awaitedFile{owner: s.owner}
				s.disk.file, err = os.Open(writeFile(t, string(head)))
				must(t, err)
			}
			_, err = s.WriteAt(tail, int64(len(head)))
			must(t, err)
			got := make([]byte, len(contents))
			_, err = s.ReadAt(got, 0)
			must(t, err)
			equal(t, bytes.Equal(got, contents), true)
		})
	}
}

func TestAMachinesTroubleIsNoVerdict(t *testing.T) {
	s := newStrand(t, "")
	c := s.begin(admin).conn
	if err := c.guard(background, func() error { panic(syscall.ENOMEM) }); !failure.IsShortage(err) {
		t.Errorf("being refused memory gave %s: %v", codeOf(err), err)
	}

	scratch := &scratchFile{owner: newFile("")}
	defer scratch.Close()
	must(t, scratch.grow(maxScratchMemory+1))
	must(t, scratch.disk.file.Close())
	if _, err := scratch.ReadAt(make([]byte, 1), 0); err == nil || !failure.IsShortage(scratch.owner.err) {
		t.Errorf("an unreadable temporary file gave %v, because of %v", err, scratch.owner.err)
	}
}

func TestALargeSortOnAHungDiskEndsWithItsContext(t *testing.T) {
	tx := newStrand(t, "").begin(admin)
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	returned, held := make(chan struct{}), make(chan bool, 1)
	t.Cleanup(func() { createTemp = os.CreateTemp })
	createTemp = func(dir, pattern string) (*os.File, error) {
		if ctx.Err() == nil {
			cancel()
			select {
			case <-returned:
			case <-time.After(time.Minute):
				held <- true
			}
		}
		return os.CreateTemp(dir, pattern)
	}
	_, err := tx.Run(ctx, stmt(`SELECT count(*) FROM (SELECT 1 FROM generate_series(1, 100) GROUP BY zeroblob(250000 - value))`))
	if close(returned); ctx.Err() == nil {
		t.Fatal("the sort needed no file, and gave", err)
	}
	if len(held) > 0 || !errors.Is(err, context.Canceled) {
		t.Error("it waited for the disk, or gave", err)
	}
}
