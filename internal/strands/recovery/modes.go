package recovery

import (
	"io/fs"
	"os"
	"path/filepath"

	"github.com/strandline/strandline/internal/basics/secretfile"
)

// NarrowCopies keeps every strand's [Copies] in a folder from other users. See [secretfile.Narrow].
func NarrowCopies(dir string) {
	names, _ := fs.Glob(os.DirFS(dir), "abandoned-*") // the pattern is valid
	for _, name := range names {
		secretfile.Narrow(filepath.Join(dir, name))
	}
}
