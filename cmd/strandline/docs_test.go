//go:build unix

package main

import (
	"bufio"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"
)

// TestManual types the console blocks of the manual into one shell, and compares what appears with what they show.
// In the output shown, … stands for any text, and alone on a line for any lines.
func TestManual(t *testing.T) {
	t.Parallel()
	for _, page := range []string{"tutorial", "idempotency", "going-live", "operations", "pools", "migrations"} {
		t.Run(page, func(t *testing.T) {
			t.Parallel()
			text, err := os.ReadFile("../../docs/" + page + ".md")
			if err != nil {
				t.Fatal(err)
			}
			// A port of the system's choosing lets the tests run beside a real relay.
			steps := transcript(strings.ReplaceAll(string(text), "127.0.0.1:4710", "127.0.0.1:0"))
			if len(steps) == 0 {
				t.Fatal("the page has no commands")
			}
			shell := startShell(t)
			for _, step := range steps {
				shell.follow(t, step)
			}
		})
	}
}

type step struct{ command, shown string }

func transcript(page string) (steps []step) {
	for _, block := range regexp.MustCompile("(?s)```console\n(.*?)```").FindAllStringSubmatch(page, -1) {
		for line := range strings.Lines(block[1]) {
			if command, ok := strings.CutPrefix(line, "$ "); ok {
				steps = append(steps, step{command: strings.TrimSpace(command)})
			} else {
				steps[len(steps)-1].shown += line
			}
		}
	}
	return steps
}

func (s step) matches(output string) bool {
	pattern := regexp.MustCompile(`(?m)^…\n`).ReplaceAllLiteralString(regexp.QuoteMeta(s.shown), `(?s:.*)`)
	return regexp.MustCompile(`\A` + strings.ReplaceAll(pattern, "…", ".*") + `\z`).MatchString(output)
}

type shell struct {
	keys     io.Writer
	statuses *bufio.Reader
	outputs  string
	typed    int
}

func startShell(t *testing.T) *shell {
	s := &shell{outputs: t.TempDir()}
	cmd := exec.Command("bash")
	cmd.Dir = t.TempDir()
	checkout, err := filepath.Abs("../..")
	if err != nil {
		t.Fatal(err)
	}
	cmd.Env = append(os.Environ(), "GORACE=atexit_sleep_ms=0", "SRC="+checkout)
	cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	keys, _ := cmd.StdinPipe() // these fail only after Start
	statuses, _ := cmd.StdoutPipe()
	if err := cmd.Start(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		_ = syscall.Kill(-cmd.Process.Pid, syscall.SIGKILL) // the shell and its jobs
		_ = cmd.Wait()
	})
	s.keys, s.statuses = keys, bufio.NewReader(statuses)
	return s
}

// follow does as a reader would: waits for a background job to speak, and looks at a status again until it has changed.
func (s *shell) follow(t *testing.T, step step) {
	path, ok := s.enter(t, step.command)
	background, looking := strings.HasSuffix(step.command, "&"), strings.HasPrefix(step.command, "strandline status")
	var output []byte
	matched := func() bool {
		output, _ = os.ReadFile(path)
		return step.matches(string(output))
	}
	right := matched() || (background || looking) && await(func() bool {
		if looking {
			path, ok = s.enter(t, step.command)
		}
		return matched()
	})
	if !right || ok == strings.HasPrefix(step.shown, "Error:") {
		t.Fatalf("$ %s\n%s\nSucceeded: %v. The page shows:\n%s", step.command, output, ok, step.shown)
	}
}

// enter runs a command, and returns the file that collects its output.
func (s *shell) enter(t *testing.T, command string) (path string, ok bool) {
	s.typed++
	path = filepath.Join(s.outputs, fmt.Sprint(s.typed))
	fmt.Fprintf(s.keys, "{ %s\n} </dev/null >'%s' 2>&1; echo $?\n", command, path)
	status, err := s.statuses.ReadString('\n')
	if err != nil {
		t.Fatalf("the shell ended at %q: %v", command, err)
	}
	return path, status == "0\n"
}
