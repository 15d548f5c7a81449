//go:build unix

package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	ossignal "os/signal"
	"regexp"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/rogpeppe/go-internal/testscript"

	"github.com/strandline/strandline/internal/trust/witness"
)

// patience bounds every wait. It is never reached unless something is wrong.
const patience = time.Minute

func TestMain(m *testing.M) { testscript.Main(tidy{m}, map[string]func(){"strandline": main}) }

// tidy leaves nothing in the machine's memory.
type tidy struct{ *testing.M }

func (m tidy) Run() int {
	defer witness.SweepSlates()
	return m.M.Run()
}

// TestScripts runs the sessions in testdata. Beside testscript's own commands, they use the ones below.
func TestScripts(t *testing.T) {
	t.Parallel()
	ossignal.Notify(make(chan os.Signal, 1), syscall.SIGHUP) // or under nohup the programs would ignore it too
	testscript.Run(t, testscript.Params{
		Dir:                 "testdata",
		RequireExplicitExec: true,
		Setup: func(env *testscript.Env) error {
			env.Values[serversKey{}] = map[string]*exec.Cmd{}
			env.Setenv("GORACE", "atexit_sleep_ms=0")
			env.Setenv("SLOW_ROWS", slowRows)
			return nil
		},
		Cmds: map[string]func(*testscript.TestScript, bool, []string){
			"serve": serve, "signal": signal, "exits": exits, "eventually": eventually, "field": field, "spell": spell,
			"type": typeKeys, "screen": screen,
		},
	})
}

// serve NAME ARG... starts strandline with the data folder NAME, and waits for its first line, which becomes stdout.
// What follows goes to NAME.out, and its log to NAME.log.
func serve(ts *testscript.TestScript, _ bool, args []string) {
	name := args[0]
	out, err := os.Create(ts.MkAbs(name + ".out"))
	ts.Check(err)
	defer out.Close()
	log, err := os.Create(ts.MkAbs(name + ".log"))
	ts.Check(err)
	defer log.Close()
	cmd := exec.Command("strandline", append([]string{"--data", name}, args[1:]...)...)
	cmd.Dir, cmd.Stdout, cmd.Stderr = ts.MkAbs("."), out, log
	cmd.Env = append(os.Environ(), "RUNTIME_DIRECTORY="+ts.Getenv("RUNTIME_DIRECTORY"))
	ts.Check(cmd.Start())
	running(ts)[name] = cmd
	ts.Defer(func() {
		_ = cmd.Process.Kill() // it may have been stopped already
		_ = cmd.Wait()
	})
	if !await(func() bool { return strings.Contains(ts.ReadFile(name+".out"), "\n") }) {
		ts.Fatalf("%s printed nothing:\n%s", name, ts.ReadFile(name+".log"))
	}
	fmt.Fprint(ts.Stdout(), ts.ReadFile(name+".out"))
}

// signal TERM|HUP|KILL NAME ends what serve started. Unless it is killed, it must exit with status 0.
// Negated, it only sends a signal that is not to end the program.
func signal(ts *testscript.TestScript, survives bool, args []string) {
	cmd := running(ts)[args[1]]
	ts.Check(cmd.Process.Signal(map[string]os.Signal{"TERM": syscall.SIGTERM, "HUP": syscall.SIGHUP, "KILL": syscall.SIGKILL}[args[0]]))
	if survives {
		return
	}
	if err := cmd.Wait(); err != nil && args[0] != "KILL" {
		ts.Fatalf("%s: %v\n%s", args[1], err, ts.ReadFile(args[1]+".log"))
	}
}

// exits STATUS ARG... runs strandline, and checks its exit status.
func exits(ts *testscript.TestScript, _ bool, args []string) {
	status := 0
	if failed, ok := errors.AsType[*exec.ExitError](ts.Exec("strandline", args[1:]...)); ok {
		status = failed.ExitCode()
	}
	if strconv.Itoa(status) != args[0] {
		ts.Fatalf("the exit status was %d", status)
	}
}

// eventually PATTERN COMMAND... repeats a command until its output matches.
func eventually(ts *testscript.TestScript, _ bool, args []string) {
	pattern := regexp.MustCompile("(?m)" + args[0])
	if !await(func() bool { return ts.Exec(args[1], args[2:]...) == nil && pattern.MatchString(ts.ReadFile("stdout")) }) {
		ts.Fatalf("the output never matched")
	}
}

// field NAME=PATH... sets variables from stdout, which must be one JSON object. A path looks like writes.0.id.
func field(ts *testscript.TestScript, _ bool, args []string) {
	var whole map[string]any
	ts.Check(json.Unmarshal([]byte(ts.ReadFile("stdout")), &whole))
	for _, arg := range args {
		name, path, _ := strings.Cut(arg, "=")
		var value any = whole
		for step := range strings.SplitSeq(path, ".") {
			if index, err := strconv.Atoi(step); err == nil {
				value = value.([]any)[index]
			} else if value = value.(map[string]any)[step]; value == nil {
				ts.Fatalf("there is no %s", path)
			}
		}
		ts.Setenv(name, fmt.Sprint(value))
	}
}

// spell FILE TEXT... writes a file, with Go's escapes in the text standing for their bytes.
func spell(ts *testscript.TestScript, _ bool, args []string) {
	text, err := strconv.Unquote(`"` + strings.Join(args[1:], "") + `"`)
	ts.Check(err)
	ts.Check(os.WriteFile(ts.MkAbs(args[0]), []byte(text), 0o600))
}

// type KEY... presses keys in the script's tmux window.
func typeKeys(ts *testscript.TestScript, _ bool, keys []string) {
	ts.Check(ts.Exec("tmux", append([]string{"-S", "socket", "send-keys"}, keys...)...))
}

// screen PATTERN waits until the text in that window ends with a match.
func screen(ts *testscript.TestScript, _ bool, args []string) {
	eventually(ts, false, []string{args[0] + `\s*\z`, "tmux", "-S", "socket", "capture-pane", "-p"})
}

type serversKey struct{}

func running(ts *testscript.TestScript) map[string]*exec.Cmd {
	return ts.Value(serversKey{}).(map[string]*exec.Cmd)
}

func await(done func() bool) bool {
	for giveUp := time.Now().Add(patience); time.Now().Before(giveUp); time.Sleep(20 * time.Millisecond) {
		if done() {
			return true
		}
	}
	return false
}
