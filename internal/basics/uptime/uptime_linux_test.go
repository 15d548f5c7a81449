package uptime

import (
	"fmt"
	"os"
	"os/exec"
	"testing"
)

func TestAnotherProcessGoesOnWithTheSameCount(t *testing.T) {
	const child = "UPTIME_TEST_CHILD"
	before := Now()
	if os.Getenv(child) != "" {
		fmt.Fprintln(os.Stdout, before.Boot, int64(before.Elapsed))
		return
	}
	cmd := exec.CommandContext(t.Context(), os.Args[0], "-test.run="+t.Name())
	cmd.Env = append(os.Environ(), child+"=1")
	out, err := cmd.Output()
	if err != nil {
		t.Fatal(err)
	}
	var theirs Reading
	if _, err := fmt.Sscan(string(out), &theirs.Boot, &theirs.Elapsed); err != nil {
		t.Fatal(err)
	}
	if after := Now(); theirs.Boot != before.Boot || theirs.Elapsed <= before.Elapsed || theirs.Elapsed >= after.Elapsed {
		t.Errorf("it read %v, between %v and %v", theirs, before, after)
	}
}
