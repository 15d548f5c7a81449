package cli

import (
	"path/filepath"

	"github.com/strandline/strandline/internal/basics/secretfile"
	"github.com/strandline/strandline/internal/disk/store"
	"github.com/strandline/strandline/internal/interfaces/api"
)

// tidyAfterRestore precedes a node's start, since its folder may be a copy, with another node's address and no modes.
func tidyAfterRestore(dir string) {
	if store.IsIdle(dir) {
		api.WithdrawAddress(dir)
	}
	secretfile.Narrow(filepath.Join(dir, historyFile))
}
