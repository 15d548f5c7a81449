// Strandline shares a SQL database between people's own devices. Run it with --help to see its commands.
package main

import (
	"os"

	"github.com/strandline/strandline/internal/interfaces/cli"
)

func main() { os.Exit(cli.Main()) }
