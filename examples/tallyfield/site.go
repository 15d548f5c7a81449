package main

import (
	"context"
	"crypto/sha256"
	"embed"
	"encoding/base64"
	"encoding/json"
	"fmt"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/klauspost/compress/gzhttp"

	"github.com/strandline/strandline/web/bundle"
)

//go:embed static
var static embed.FS

const serviceWorker = "offline.js"

// Files are hashed in pieces of pieceBytes, since a browser hashes only what it holds in memory.
const pieceBytes = 256 << 10

// buildSite writes all that a web server needs to the folder out. With no pool, the wallet only joins circles.
func buildSite(ctx context.Context, out, pool string) error {
	built, err := os.MkdirTemp("", "tallyfield")
	if err != nil {
		return err
	}
	defer os.RemoveAll(built)
	if err := os.CopyFS(built, static); err != nil {
		return err
	}
	built = filepath.Join(built, "static")
	migrations, err := readMigrations()
	if err != nil {
		return err
	}
	settings, _ := json.Marshal(map[string]any{"pool": pool, "migrations": migrations, "can": memberCan}) // strings always encode
	if err := os.WriteFile(filepath.Join(built, "circles.json"), settings, 0o644); err != nil {
		return err
	}
	if err := bundle.Build(ctx, built, "examples/tallyfield/web/app.ts", "examples/tallyfield/web/offline.ts"); err != nil {
		return err
	}
	return publish(built, out)
}

// publish copies the files, and lists their hashes in the service worker. So a browser sees any change as a new
// release, and never keeps parts of two.
func publish(from, to string) error {
	entries, err := os.ReadDir(from)
	if err != nil {
		return err
	}
	files, hashes := map[string][]byte{}, map[string][]string{}
	for _, entry := range entries {
		name := entry.Name()
		if files[name], err = os.ReadFile(filepath.Join(from, name)); err != nil {
			return err
		}
		hashes[name] = []string{}
		for piece := range slices.Chunk(files[name], pieceBytes) {
			sum := sha256.Sum256(piece)
			hashes[name] = append(hashes[name], base64.StdEncoding.EncodeToString(sum[:]))
		}
	}
	delete(hashes, serviceWorker)
	list, _ := json.Marshal(hashes) // strings always encode
	files[serviceWorker] = fmt.Appendf(nil, "const release = %s, pieceBytes = %d;\n%s", list, pieceBytes, files[serviceWorker])
	if err := os.MkdirAll(to, 0o755); err != nil {
		return err
	}
	for name, content := range files {
		if err := os.WriteFile(filepath.Join(to, name), content, 0o644); err != nil {
			return err
		}
	}
	return nil
}

// serveSite serves a folder on a new port until ctx ends, and returns its address.
func serveSite(ctx context.Context, dir string) (string, error) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return "", err
	}
	server := &http.Server{Handler: gzhttp.GzipHandler(http.FileServer(http.Dir(dir))), ReadHeaderTimeout: 10 * time.Second}
	context.AfterFunc(ctx, func() { _ = server.Close() })
	go server.Serve(listener) //nolint:errcheck // it ends only when the server is closed
	return fmt.Sprintf("http://%s/", listener.Addr()), nil
}
