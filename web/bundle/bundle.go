// Package bundle builds the files that a browser needs, from a checkout, with no tool but Go.
package bundle

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"

	"github.com/evanw/esbuild/pkg/api"

	"github.com/strandline/strandline/web/bundle/internal/relink"
)

const module = "github.com/strandline/strandline"

func goTool(ctx context.Context, args ...string) (string, error) {
	cmd := exec.CommandContext(ctx, "go", args...)
	cmd.Env, cmd.Stderr = append(os.Environ(), "GOOS=js", "GOARCH=wasm", "CGO_ENABLED=0"), os.Stderr
	out, err := cmd.Output()
	if err != nil {
		return "", fmt.Errorf("go %s: %w", strings.Join(args, " "), err)
	}
	return strings.TrimSpace(string(out)), nil
}

// Root returns the folder of the checkout that the process runs in.
func Root(ctx context.Context) (string, error) {
	return goTool(ctx, "list", "-m", "-f", "{{.Dir}}", module)
}

// Build writes a bundle for each TypeScript entry to the folder out, and beside them the worker and its program.
// Entries are relative to the [Root], and may import "strandline".
func Build(ctx context.Context, out string, entries ...string) error {
	root, noRoot := Root(ctx)
	goRoot, noGo := goTool(ctx, "env", "GOROOT")
	out, noPath := filepath.Abs(out)
	if err := errors.Join(noRoot, noGo, noPath); err != nil {
		return err
	}
	if err := buildProgram(ctx, filepath.Join(out, "strandline.wasm")); err != nil {
		return err
	}
	result := api.Build(api.BuildOptions{
		AbsWorkingDir: root, EntryPoints: append(entries, "web/src/worker.ts"), EntryNames: "[name]", Outdir: out, Write: true,
		Bundle: true, Splitting: true, Format: api.FormatESModule, Target: api.ES2022, External: []string{"drizzle-orm", "kysely"},
		// The program works only with the glue of the release of Go that built it.
		Alias: map[string]string{"strandline": "./web/src/index.ts", "wasm_exec": filepath.Join(goRoot, "lib", "wasm", "wasm_exec.js")},
	})
	if len(result.Errors) > 0 {
		return errors.New(strings.Join(api.FormatMessages(result.Errors, api.FormatMessagesOptions{}), ""))
	}
	return nil
}

func buildProgram(ctx context.Context, path string) error {
	if _, err := goTool(ctx, "build", "-trimpath", "-buildvcs=false", "-ldflags=-s -w", "-o", path, module+"/web/wasm"); err != nil {
		return err
	}
	program, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	if program, err = relink.Module(program); err != nil {
		return fmt.Errorf("relink %s: %w", path, err)
	}
	return os.WriteFile(path, program, 0o644)
}
