package sim

import (
	"encoding/json"
	"flag"
	"fmt"
	"io"
	"os"
	"testing"

	"github.com/strandline/strandline/internal/lab/sim/exact"
)

var (
	seed  = flag.Uint64("seed", 0, "play only this seed, and print its result as JSON")
	trace = flag.Bool("trace", false, "with -seed, first print every message, request and log line")
)

func TestSeeds(t *testing.T) {
	play(t, Run, 24, func(t *testing.T, result exact.Result) {
		if result.Counts["commits"] == 0 {
			t.Error("nothing committed")
		}
	})
}

func TestPools(t *testing.T) { play(t, RunPool, 2, func(*testing.T, exact.Result) {}) }

func TestUpgrades(t *testing.T) {
	play(t, RunUpgrade, 3, func(t *testing.T, result exact.Result) {
		if result.Counts["runs with a raised level"] == 0 {
			t.Error("the strand was not raised")
		}
	})
}

// One pulse takes as long as a dozen seeds, so `strandlab sim --pulses` plays the rest, side by side.
func TestPulses(t *testing.T) {
	play(t, RunPulse, 1, func(t *testing.T, result exact.Result) { t.Log(result.Counts) })
}

func play(t *testing.T, run func(*testing.T, uint64, io.Writer) exact.Result, seeds int, also func(*testing.T, exact.Result)) {
	if *seed != 0 {
		var story io.Writer
		if *trace {
			story = os.Stdout
		}
		result, _ := json.Marshal(run(t, *seed, story))
		fmt.Printf("result %s\n", result)
		return
	}
	for n := range uint64(seeds) {
		t.Run(fmt.Sprint(n+1), func(t *testing.T) {
			result := run(t, n+1, nil)
			for _, v := range result.Violations {
				t.Error(v)
			}
			also(t, result)
		})
	}
}
