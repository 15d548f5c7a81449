package history_test

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/strandline/strandline"
	"github.com/strandline/strandline/tests/internal/testkit"
)

func TestADeviceThatCrashesRemembersWhatItsFeedGaveOut(t *testing.T) {
	testkit.Uninterrupted(t, func(e *testkit.Errands) {
		disk, membersDisk := vfs.NewCrashableMem(), vfs.NewCrashableMem()
		server, phone := openSaving(e, disk), openSaving(e, membersDisk)
		s := foundOn(e, server)
		member := s.admit(phone, "write", strandline.JoinOptions{NoCopy: true})
		kept := s.writeNotes(1)
		server.Close()
		backup := disk.CrashClone(vfs.CrashCloneCfg{})
		server = openSaving(e, disk)
		s.Admin = must(server.Strand("club"))
		s.writeNotes(1)
		lost := must(s.log(member, kept))[0].Position
		crashed := membersDisk.CrashClone(vfs.CrashCloneCfg{})
		phone.Close()
		server.Close()

		s.Admin = must(openSaving(e, backup).Strand("club"))
		time.Sleep(time.Minute)
		s.writeNotes(3)
		s.is(errOf(s.log(must(openSaving(e, crashed).Strand("club")), lost)), strandline.ErrHistoryGone)
	})
}
