package sim

import (
	"encoding/json"
	"flag"
	"fmt"
	"io"
	"os"
	"testing"
)

var (
	seed  = flag.Uint64("seed", 0, "play only this seed, and print its result as JSON")
	trace = flag.Bool("trace", false, "with -seed, first print every message, request and log line")
)

func TestSeeds(t *testing.T) {
	if *seed != 0 {
		var story io.Writer
		if *trace {
			story = os.Stdout
		}
		result, _ := json.Marshal(Run(t, *seed, story))
		fmt.Printf("result %s\n", result)
		return
	}
	for n := range uint64(24) {
		t.Run(fmt.Sprint(n+1), func(t *testing.T) {
			result := Run(t, n+1, nil)
			for _, v := range result.Violations {
				t.Error(v)
			}
			if result.Counts["commits"] == 0 {
				t.Error("nothing committed")
			}
		})
	}
}
