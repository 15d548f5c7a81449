// Strandline shares a SQL database between people's own devices. Run it with --help to see its commands.
package main

import (
	"os"
	"runtime"

	"github.com/strandline/strandline/internal/interfaces/cli"
)

func main() {
	// Each sample of the heap walks the stack, which is slow inside SQLite. At Go's own rate that took 5% of a busy strand's time.
	runtime.MemProfileRate = 8 << 20
	os.Exit(cli.Main())
}
