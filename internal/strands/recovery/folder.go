package recovery

import (
	"io/fs"
	"os"
	"path/filepath"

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

// SizeOfCopies returns the bytes that they take.
func SizeOfCopies(dir string) (bytes int64) {
	for _, path := range allCopies(dir) {
		if info, err := os.Stat(path); err == nil { // it may just have been deleted
			bytes += info.Size()
		}
	}
	return bytes
}
