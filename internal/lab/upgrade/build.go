package upgrade

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"

	"github.com/strandline/strandline/internal/basics/level"
)

const module = "github.com/strandline/strandline"

// buildCommit builds the program as it was at a commit of the checkout around the working directory.
func buildCommit(ctx context.Context, commit, dir string) (string, error) {
	root, err := command(ctx, "", "git", "rev-parse", "--show-toplevel")
	if err != nil {
		return "", err
	}
	source, program := filepath.Join(dir, "source"), filepath.Join(dir, "strandline-old")
	if err := os.Mkdir(source, 0o700); err != nil {
		return "", err
	}
	defer os.RemoveAll(source)
	archive := filepath.Join(source, "source.tar")
	for _, step := range [][]string{
		{"git", "-C", root, "archive", "-o", archive, "--end-of-options", commit},
		{"tar", "-xf", archive},
		{"go", "build", "-trimpath", "-o", program, "./cmd/strandline"}, // without its path, the next build is cached
	} {
		if _, err := command(ctx, source, step...); err != nil {
			return "", err
		}
	}
	return program, nil
}

// buildTrial builds the checkout's program with a trial level.
func buildTrial(ctx context.Context, l level.Level, dir string) (string, error) {
	program := filepath.Join(dir, "strandline-trial")
	_, err := command(ctx, "", "go", "build", fmt.Sprintf("-ldflags=-X=%s/internal/basics/level.trial=%d", module, l), "-o", program, module+"/cmd/strandline")
	return program, err
}

func command(ctx context.Context, dir string, words ...string) (string, error) {
	cmd := exec.CommandContext(ctx, words[0], words[1:]...)
	cmd.Dir = dir
	output, err := cmd.CombinedOutput()
	if err != nil {
		return "", fmt.Errorf("%s: %w: %s", strings.Join(words, " "), err, output)
	}
	return strings.TrimSpace(string(output)), nil
}
