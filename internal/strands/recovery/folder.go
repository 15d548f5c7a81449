package recovery

import (
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/basics/secretfile"
)

// allCopies returns the paths of every strand's [Copies] in a folder, with their reports.
func allCopies(dir string) []string {
	paths, _ := fs.Glob(os.DirFS(dir), "abandoned-*") // the pattern is valid
	for i, name := range paths {
		paths[i] = filepath.Join(dir, name)
	}
	return paths
}

// NarrowCopies keeps them from other users. See [secretfile.Narrow].
func NarrowCopies(dir string) { secretfile.Narrow(allCopies(dir)...) }

// SizeOfCopies returns the bytes that those of some strands take.
func SizeOfCopies(dir string, counts func(ids.Strand) bool) (bytes int64) {
	for _, path := range allCopies(dir) {
		name, _, _ := strings.Cut(strings.TrimPrefix(filepath.Base(path), "abandoned-"), "-")
		id, _ := ids.ParseStrand(name)                            // a file that has been renamed is the zero strand's
		if info, err := os.Stat(path); err == nil && counts(id) { // it may just have been deleted
			bytes += info.Size()
		}
	}
	return bytes
}
