package exact

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"os/exec"
	"syscall"
	"time"

	"github.com/strandline/strandline/internal/lab/check"
)

// runLimit ends a run that spins without letting virtual time pass.
const runLimit = 5 * time.Minute

// Result is the verdict on one run.
type Result struct {
	Seed uint64 `json:"seed"`
	// Hash covers every message, request and log line, with its time.
	Hash       uint64            `json:"hash"`
	Violations []check.Violation `json:"violations,omitempty"`
	// Counts says what the run exercised.
	Counts map[string]int `json:"counts"`
}

// Play runs one seed in a process of its own, and tells its story to trace unless that is nil.
// A run that panics or hangs is a violation.
func (o Options) Play(ctx context.Context, seed uint64, trace io.Writer) Result {
	test := "TestSeeds"
	switch {
	case o.Pulses:
		test = "TestPulses"
	case o.Upgrades:
		test = "TestUpgrades"
	case o.Pools:
		test = "TestPools"
	}
	ctx, cancel := context.WithTimeout(ctx, runLimit)
	defer cancel()
	cmd := exec.CommandContext(ctx, o.Program, "-test.run="+test, fmt.Sprint("-seed=", seed), fmt.Sprint("-trace=", trace != nil))
	// The collector would choose its moments by real time. It steps in only to keep a runaway from taking the machine.
	cmd.Env = append(os.Environ(), "GOMAXPROCS=1", "GOGC=off", "GOMEMLIMIT=3GiB")
	cmd.Cancel = func() error { return cmd.Process.Signal(syscall.SIGQUIT) } // which prints the stacks
	cmd.WaitDelay = 10 * time.Second
	out, err := cmd.CombinedOutput()
	story, verdict, _ := bytes.Cut(out, []byte("result {"))
	if trace != nil {
		_, _ = trace.Write(story) // the verdict matters more
	}
	result := Result{Seed: seed}
	if err == nil {
		err = json.NewDecoder(bytes.NewReader(append([]byte("{"), verdict...))).Decode(&result)
	}
	if err != nil {
		result.Violations = append(result.Violations, check.Violation{Promise: check.Answered, Detail: fmt.Sprintf("%v: %.4000s", err, out)})
	}
	return result
}
