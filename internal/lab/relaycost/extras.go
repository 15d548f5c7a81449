package relaycost

import (
	"bufio"
	"context"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"

	"github.com/strandline/strandline/internal/lab/crowd"
	"github.com/strandline/strandline/internal/lab/rig"
)

const (
	// extrasVariable marks a process that only holds reservations, since one process has too few files for them all.
	extrasVariable   = "STRANDLAB_EXTRAS"
	extrasPerProcess = 15000
)

// extras is a batch of devices that reserve and do nothing else.
type extras struct {
	Relay        string
	Batch, Count int
}

// start runs this program again to hold the batch until ctx ends, and returns once all have their reservations.
func (e extras) start(ctx context.Context, env rig.Env) (wait func() error, err error) {
	program, err := os.Executable()
	if err != nil {
		return nil, err
	}
	encoded, _ := json.Marshal(e) // nothing in it can fail
	cmd := exec.CommandContext(ctx, program, append(os.Args[1:], "--dir", env.Dir, "--program", env.Program)...)
	cmd.Env, cmd.Stderr, cmd.SysProcAttr = append(os.Environ(), extrasVariable+"="+string(encoded)), os.Stderr, rig.Tethered()
	output, err := cmd.StdoutPipe()
	if err == nil {
		err = cmd.Start()
	}
	if err != nil {
		return nil, err
	}
	if !bufio.NewScanner(output).Scan() {
		return nil, fmt.Errorf("batch %d of extra devices got no reservations: %w", e.Batch, cmd.Wait())
	}
	return cmd.Wait, nil
}

// holdExtras is the other side of start.
func holdExtras(ctx context.Context, env rig.Env, encoded string) error {
	var e extras
	if err := json.Unmarshal([]byte(encoded), &e); err != nil {
		return err
	}
	host := fmt.Sprint("127.0.1.", e.Batch) // one address has too few ports
	if err := crowd.Each(ctx, new(network).devices(env.Random(e.Batch), e.Count), func(ctx context.Context, d *device) error {
		return d.start(ctx, host, e.Relay, false)
	}); err != nil {
		return err
	}
	fmt.Println("reserved")
	<-ctx.Done()
	return ctx.Err()
}
