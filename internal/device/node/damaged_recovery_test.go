package node_test

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/disk/dbfile"
	"github.com/strandline/strandline/internal/disk/store"
	"github.com/strandline/strandline/internal/strands/strand"
)

const rotting = "a row that is about to rot"

func (d *device) fillArchive() {
	d.mustExec("CREATE TABLE archive(text)", "INSERT INTO archive VALUES ('"+rotting+"')")
}

// rot restarts the device with a changed byte in the archive's page.
func (d *device) rot() {
	d.Helper()
	time.Sleep(time.Minute) // for a checkpoint
	d.stop()
	file, err := d.fs.OpenReadWrite("/data/pages/"+d.pageFiles()[0], vfs.WriteCategoryUnspecified)
	d.must(err)
	contents, err := io.ReadAll(io.NewSectionReader(file, 0, d.pageFileBytes()))
	d.must(err)
	_, err = file.WriteAt(bytes.ReplaceAll(contents, []byte(rotting), bytes.ToUpper([]byte(rotting))), 0)
	d.must(errors.Join(err, file.Sync(), file.Close()))
	d.start()
}

func (d *device) findRot() {
	d.Helper()
	reading, err := d.strand().Read(d.Context(), strand.Stale)
	d.must(err)
	defer reading.Release()
	if err := dbfile.WritePages(d.Context(), reading.Base.Pages, io.Discard); !errors.Is(err, store.ErrDamaged) {
		d.Fatal("reading every page gave", err)
	}
}

func TestARecoveryKeepsTheCommitsOfItsOwnDamagedReplica(t *testing.T) {
	for _, memberHasPage := range []bool{true, false} {
		t.Run(fmt.Sprint("the member has the page: ", memberHasPage), func(t *testing.T) {
			run(t, 1, 1, func(c *cluster) {
				voter, member := c.devices[0], c.devices[1]
				if !memberHasPage {
					member.stop()
				}
				voter.fillArchive()
				if memberHasPage {
					member.awaitFresh(0)
					member.stop()
				}
				voter.mustExec("UPDATE t SET n = 20")
				for range 8 { // so that the log doesn't reach back to the member's copy
					voter.mustExec("UPDATE t SET pad = randomblob(1000000)")
				}
				voter.mustExec("UPDATE t SET pad = NULL")
				voter.rot()
				voter.findRot()
				member.start()
				voter.mustRecover()
				if memberHasPage {
					voter.wantCount(strand.Fresh, 20)
				} else {
					voter.reportsTwenty()
				}
			})
		})
	}
}

func (d *device) reportsTwenty() {
	d.Helper()
	d.eventually("a report of the lost row", func() bool {
		if len(d.abandoned()) != 1 {
			return false
		}
		report, _ := os.ReadFile(strings.TrimSuffix(d.abandoned()[0], "ite"))
		return strings.Contains(string(report), "VALUES (20, NULL)") && d.warnsOf("pages that its disk had damaged")
	})
}

func TestARecoveryUsesOrNamesADamagedVoter(t *testing.T) {
	for _, adminHasPage := range []bool{true, false} {
		t.Run(fmt.Sprint("the admin has the page: ", adminHasPage), func(t *testing.T) {
			run(t, 3, 0, func(c *cluster) {
				voter, lost := c.devices[0], c.devices[1:3]
				if adminHasPage {
					voter.fillArchive()
				}
				admin := c.join("admin")
				admin.stop()
				if !adminHasPage {
					voter.fillArchive()
				}
				voter.mustExec("UPDATE t SET n = 20")
				voter.awaitFresh(20)
				for _, d := range lost {
					d.crash()
				}
				voter.rot()
				voter.findRot()
				admin.start()
				if adminHasPage {
					admin.mustRecover(lost...)
					admin.wantCount(strand.Fresh, 20)
				} else {
					admin.isRefusedARecovery(failure.NoQuorum, voter)
				}
			})
		})
	}
}

func TestADamagedPageKeepsNoOtherOutOfAnAbandonedCopy(t *testing.T) {
	run(t, 1, 1, func(c *cluster) {
		voter, member, admin := c.devices[0], c.devices[1], c.join("admin")
		admin.stop()
		voter.fillArchive()
		member.mustExec("UPDATE t SET n = 20")
		member.awaitFresh(20)
		voter.crash()
		c.isolate(member)
		member.rot()
		admin.start()
		admin.mustRecover(voter)
		c.net.SetFate(healthy)
		member.follow(admin)
		member.reportsTwenty()
	})
}

func TestARecoveryDoesNotPassOverADamagedMember(t *testing.T) {
	run(t, 1, 1, func(c *cluster) {
		voter, member, admin := c.devices[0], c.devices[1], c.join("admin")
		admin.stop()
		voter.fillArchive()
		member.mustExec("UPDATE t SET n = 20")
		member.awaitFresh(20)
		voter.crash()
		member.rot()
		member.findRot()
		admin.start()
		admin.isRefusedARecovery(failure.NoQuorum, member)
		admin.mustRecover(member)
	})
}
