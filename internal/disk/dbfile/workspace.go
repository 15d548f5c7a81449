package dbfile

import (
	"os"
	"path/filepath"
	"strings"
)

// workspacePrefix starts the name of the folder, beside its target, in which an export is made.
const workspacePrefix = ".strandline-export-"

// newWorkspace makes such a folder, and returns the path of the partial file in it. It first deletes those of exports
// that were killed, which it knows by their having a partial file and no lock.
func newWorkspace(dir string) (partial string, remove func(), err error) {
	const name = "partial"
	entries, _ := os.ReadDir(dir) // a folder may be writable and not readable
	for _, entry := range entries {
		if left := filepath.Join(dir, entry.Name()); entry.IsDir() && strings.HasPrefix(entry.Name(), workspacePrefix) {
			if _, err := os.Lstat(filepath.Join(left, name)); err != nil {
				continue
			}
			if unlock, locked := lockFolder(left); locked {
				unlock()               // first, since Windows deletes nothing that is open
				_ = os.RemoveAll(left) // it only takes up space
			}
		}
	}
	own, err := os.MkdirTemp(dir, workspacePrefix)
	if err != nil {
		return "", nil, err
	}
	unlock, _ := lockFolder(own) // where there are no locks, nobody deletes it either
	return filepath.Join(own, name), func() {
		unlock()
		_ = os.RemoveAll(own)
	}, nil
}
