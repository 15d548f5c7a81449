package relaycost

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"os/exec"

	"github.com/strandline/strandline/internal/lab/rig"
)

// relay is the process that is measured.
type relay struct {
	*exec.Cmd
	address, metrics string
}

func startRelay(ctx context.Context, env rig.Env, reservations int) (*relay, error) {
	free, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return nil, err
	}
	r := &relay{metrics: free.Addr().String()}
	_ = free.Close()
	r.Cmd = exec.CommandContext(ctx, env.Program, "relay", "--json", "--data", env.Dir, "--listen", "127.0.0.1:0",
		"--metrics", r.metrics, "--max-reservations", fmt.Sprint(reservations*2))
	r.SysProcAttr, r.Env = rig.Tethered(), append(os.Environ(), "GOMAXPROCS=1")
	output, err := r.StdoutPipe()
	if err == nil {
		err = r.Start()
	}
	if err != nil {
		return nil, err
	}
	var started struct{ Address string }
	if err := json.NewDecoder(output).Decode(&started); err != nil || started.Address == "" {
		r.stop()
		return nil, errors.Join(errors.New("the relay did not start"), err)
	}
	r.address = started.Address
	return r, nil
}

func (r *relay) stop() {
	_ = r.Process.Kill()
	_ = r.Wait()
}

// packets returns how many the relay has read and sent so far, or zeros if it doesn't say.
func (r *relay) packets() (received, sent int64) {
	response, err := http.Get("http://" + r.metrics + "/metrics")
	if err != nil {
		return 0, 0
	}
	defer response.Body.Close()
	text, _ := io.ReadAll(response.Body)
	received, _ = rig.Metric(text, "strandline_relay_received_packets_total")
	sent, _ = rig.Metric(text, "strandline_relay_sent_packets_total")
	return received, sent
}
