// Command build writes the npm package's programs to web/dist. `npm run build` adds their types.
package main

import (
	"context"
	"log"
	"os"
	"path/filepath"

	"github.com/strandline/strandline/web/bundle"
)

func main() {
	root, err := bundle.Root(context.Background())
	if err != nil {
		log.Fatal(err)
	}
	out := filepath.Join(root, "web", "dist")
	if err := os.RemoveAll(out); err != nil {
		log.Fatal(err)
	}
	if err := bundle.Build(context.Background(), out, "web/src/index.ts", "web/src/drizzle.ts", "web/src/kysely.ts"); err != nil {
		log.Fatal(err)
	}
}
