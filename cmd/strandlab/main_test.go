package main

import (
	"bytes"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"testing"

	"golang.org/x/sync/errgroup"

	"github.com/strandline/strandline/internal/network/datagram/porttest"
)

// asProgram makes the test binary act as strandlab, as its parts expect when it runs itself again.
const asProgram = "STRANDLAB_TEST_AS_PROGRAM"

func TestMain(m *testing.M) {
	if os.Getenv(asProgram) != "" {
		main()
		return
	}
	os.Exit(m.Run())
}

func strandlab(t *testing.T, line string) (status int, stdout, stderr string) {
	// A run has a socket in its folder, and [testing.T.TempDir] would spend most of that path's 100 bytes on the test's name.
	dir, err := os.MkdirTemp("", "") //nolint:usetesting // see above
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = os.RemoveAll(dir) })
	cmd := exec.CommandContext(t.Context(), os.Args[0], strings.Fields(line)...)
	// These runs embed their nodes, so any executable will do as the product.
	cmd.Env = append(os.Environ(), asProgram+"=1", "STRANDLINE="+os.Args[0], "TMPDIR="+dir)
	var out, log bytes.Buffer
	cmd.Stdout, cmd.Stderr = &out, &log
	_ = cmd.Run() // the status says how it went
	return cmd.ProcessState.ExitCode(), out.String(), log.String()
}

func TestWrongUsageIsExplained(t *testing.T) {
	for line, want := range map[string]string{
		"hammer --shape round":                    "no shape",
		"hammer --profile dialup":                 "no profile",
		"hammer --rate -1":                        "--rate must be above zero",
		"hammer --via pigeon":                     "go, mobile, light, http or optimistic",
		"peak --clients 40,0":                     "--clients must be above zero",
		"peak --rqlite 127.0.0.1:1 --shape payer": "only oneshot",
		"nat --kinds cone,leaky":                  "--kinds takes",
		"idle --events eclipse":                   "--events takes",
		"sizes --megabytes 20,0":                  "--megabytes must be above zero",
		"tallyfield --phases dusk":                "no phase",
		"tallyfield --slice --phases storm,storm": "one storm",
		"payday --slice --phases storm":           "no phase",
		"overload --bottlenecks moon":             "--bottlenecks takes",
		"gray --cases relay:disk":                 "no case",
		"gray --onset slyly":                      "--onset takes",
		"density --rates 400,0":                   "--rates must be above zero",
		"copy --profile broadband":                "--megabytes",
		"up":                                      `"dir" not set`,
	} {
		if status, _, stderr := strandlab(t, line); status != 2 || !strings.Contains(stderr, want) {
			t.Errorf("%s: status %d: %s", line, status, stderr)
		}
	}
}

func TestTallyfieldSpreadsOverMachinesAndKeepsItsNetwork(t *testing.T) {
	// Two names for this machine stand for two machines.
	line := fmt.Sprint("tallyfield --scale 0.0004 --phase 2s --rest 1s --warmup 1s --phones 4 --phone-strands 1 --behind-mb 1 --queued 5 --data ", t.TempDir(),
		" --relays 1 --relay-machines 127.0.0.1 --storage-machines localhost --device-machines 127.0.0.1,localhost --port ", porttest.Pair(t))
	for i, phases := range []string{"x2,storm", "herd,server-death"} {
		var machines errgroup.Group
		for _, self := range []string{"127.0.0.1", "localhost"} {
			machines.Go(func() error {
				status, stdout, stderr := strandlab(t, line+" --phases "+phases+" --self "+self)
				var r tallyfieldResult
				err := json.Unmarshal([]byte(stdout), &r)
				if err != nil || status != 0 || r.Devices != 44 || len(r.Phases) != 2 || r.Storm.Phones != 4*(1-i) || r.Replicas < 10*3 {
					return fmt.Errorf("%s: status %d: %s%s", self, status, stderr, stdout)
				}
				return nil
			})
		}
		if err := machines.Wait(); err != nil {
			t.Fatal(err)
		}
	}
	if status, _, stderr := strandlab(t, line+" --servers 4 --self 127.0.0.1"); status != 1 || !strings.Contains(stderr, "another size") {
		t.Errorf("a kept network was used with another plan: status %d: %s", status, stderr)
	}
}
