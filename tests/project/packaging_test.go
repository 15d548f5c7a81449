package project_test

import (
	"os"
	"strings"
	"testing"
)

func TestTheNodesUnitKeepsItsSlateThroughAStop(t *testing.T) {
	unit := string(must(os.ReadFile("../../packaging/strandline-node.service")))
	if !strings.Contains(unit, "\nRuntimeDirectory=") || !strings.Contains(unit, "\nRuntimeDirectoryPreserve=yes\n") {
		t.Error("a voter would wait for all the others after each stop")
	}
}

// Go's runtime ends a crash with status 2, as the program does a wrong flag, so no status may be exempt.
func TestTheUnitsRestartAfterACrash(t *testing.T) {
	for _, name := range []string{"node", "relay"} {
		unit := string(must(os.ReadFile("../../packaging/strandline-" + name + ".service")))
		if !strings.Contains(unit, "\nRestart=on-failure\n") || strings.Contains(unit, "ExitStatus=") {
			t.Errorf("a %s that crashes stays down", name)
		}
	}
}
