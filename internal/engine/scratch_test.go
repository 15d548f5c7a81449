package engine

import (
	"bytes"
	"os"
	"path/filepath"
	"syscall"
	"testing"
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
				discard(s.disk)
				s.disk, err = os.Open(writeFile(t, string(head)))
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
	if err := c.guard(background, func() error { panic(syscall.ENOMEM) }); !IsShortage(err) {
		t.Errorf("being refused memory gave %s: %v", codeOf(err), err)
	}

	scratch := &scratchFile{owner: newFile("")}
	defer scratch.Close()
	must(t, scratch.grow(maxScratchMemory+1))
	must(t, scratch.disk.Close())
	if _, err := scratch.ReadAt(make([]byte, 1), 0); err == nil || !IsShortage(scratch.owner.err) {
		t.Errorf("an unreadable temporary file gave %v, because of %v", err, scratch.owner.err)
	}
}
