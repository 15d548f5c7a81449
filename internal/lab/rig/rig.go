// Package rig holds what every scenario needs: a folder, the strandline program, and a verdict.
package rig

import (
	"context"
	"fmt"
	"io/fs"
	"log"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"strings"

	"github.com/strandline/strandline/internal/trust/witness"
)

// Options are the flags that all scenarios share.
type Options struct {
	Seed uint64
	// Program is the strandline program, or empty to find or build it.
	Program string
	// Parent is where the run's folder is made, or empty for the temporary folder.
	Parent string
	// Keep leaves the folder behind.
	Keep bool
}

// Env is what a scenario runs with.
type Env struct {
	Seed uint64
	// Dir is the run's own new folder.
	Dir string
	// Program is the absolute path of the strandline program.
	Program string
	keep    bool
}

// Prepare makes a run's folder and finds the program. Call Finish afterwards.
func Prepare(ctx context.Context, scenario string, o Options) (Env, error) {
	program, err := FindProgram(ctx, o.Program)
	if err != nil {
		return Env{}, err
	}
	dir, err := os.MkdirTemp(o.Parent, "strandlab-"+scenario+"-")
	if err != nil {
		return Env{}, fmt.Errorf("make the run's folder: %w", err)
	}
	dir, err = filepath.Abs(dir)
	return Env{Seed: o.Seed, Dir: dir, Program: program, keep: o.Keep}, err
}

// Finish removes the run's folder. After a failure it leaves the files that may explain it: logs and records.
func (e Env) Finish(failed bool) {
	witness.EraseSlates(func(folder string) bool { return strings.HasPrefix(folder, e.Dir+string(filepath.Separator)) })
	switch {
	case e.keep:
		log.Print("data and logs are in ", e.Dir)
	case failed:
		_ = filepath.WalkDir(e.Dir, func(path string, entry fs.DirEntry, err error) error {
			if err == nil && !entry.IsDir() && !isEvidence(entry.Name()) {
				_ = os.Remove(path)
			}
			return nil
		})
		log.Print("logs are in ", e.Dir)
	default:
		_ = os.RemoveAll(e.Dir)
	}
}

func isEvidence(name string) bool {
	writeAheadLog := strings.HasPrefix(name, "0") // Pebble calls them 000123.log
	return !writeAheadLog && (strings.HasSuffix(name, ".log") || strings.Contains(name, ".json"))
}

// FindProgram returns the strandline program: the one given, $STRANDLINE, the one beside this program,
// a new build of the checkout around the working folder, or the one on the PATH.
func FindProgram(ctx context.Context, given string) (string, error) {
	for _, name := range []string{given, os.Getenv("STRANDLINE")} {
		if name != "" {
			return locate(name)
		}
	}
	self, err := os.Executable()
	if err != nil {
		return "", err
	}
	if path, err := locate(filepath.Join(filepath.Dir(self), "strandline")); err == nil {
		return path, nil
	}
	path, buildErr := build(ctx)
	if buildErr == nil {
		return path, nil
	}
	if path, err := locate("strandline"); err == nil {
		return path, nil
	}
	return "", fmt.Errorf("no strandline program: name one with --program, or run inside a checkout (%w)", buildErr)
}

func locate(name string) (string, error) {
	path, err := exec.LookPath(name)
	if err != nil {
		return "", err
	}
	return filepath.Abs(path)
}

// build compiles the program into the checkout's bin folder.
func build(ctx context.Context) (string, error) {
	const module = "github.com/strandline/strandline"
	root, err := exec.CommandContext(ctx, "go", "list", "-m", "-f", "{{.Dir}}", module).Output()
	if err != nil {
		return "", fmt.Errorf("find the checkout: %w", err)
	}
	bin := filepath.Join(strings.TrimSpace(string(root)), "bin")
	if output, err := exec.CommandContext(ctx, "go", "build", "-o", bin+string(filepath.Separator), module+"/cmd/strandline").CombinedOutput(); err != nil {
		return "", fmt.Errorf("build strandline: %w: %s", err, output)
	}
	return locate(filepath.Join(bin, "strandline"))
}

// Random returns one of the run's independent streams of seeded numbers.
func (e Env) Random(stream int) *rand.Rand { return rand.New(rand.NewPCG(e.Seed, uint64(stream))) }
