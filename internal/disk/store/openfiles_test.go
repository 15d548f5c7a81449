package store

import (
	"strconv"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/strandline/strandline/internal/disk/pages"
)

func TestPageFilesKeepToTheirShareOfDescriptors(t *testing.T) {
	disk, share := vfs.NewMem(), &openFiles{most: 3}
	var files []*slotFile
	for i := range 10 {
		f := &slotFile{folder: folder{disk, ""}, name: strconv.Itoa(i), share: share}
		files = append(files, f)
		page := pages.Page{byte(i)}
		if err := f.write(0, page[:]); err != nil || i > 0 && f.sync() != nil {
			t.Fatal("a write failed:", err)
		}
	}
	unsynced := files[0].file
	for i, f := range files {
		var page pages.Page
		if err := f.readAt(0, &page); err != nil || page[0] != byte(i) {
			t.Errorf("file %d gave %d and %v", i, page[0], err)
		}
	}
	open := 0
	for _, f := range files {
		if f.file != nil {
			open++
		}
	}
	if open != share.most || unsynced == nil || files[0].file != unsynced {
		t.Errorf("%d files are open, and the one with unsynced writes has %v", open, files[0].file)
	}
}
