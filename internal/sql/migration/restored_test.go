package migration

import "testing"

func TestAMigrationThatARestoreTookBackCanBeReplaced(t *testing.T) {
	list := []Migration{{Place: Place{Version: 1, Number: 10}}, {Place: Place{Version: 2, Number: 30}}}
	bad := Place{Version: 2, Number: 20}
	if pending, err := Pending(list, 1, bad); err != nil || len(pending) != 1 || pending[0].Number != 30 {
		t.Error("after the restore:", pending, err)
	}
	if pending, err := Pending(list, 2, bad); err == nil {
		t.Error("with no restore:", pending)
	}
}
