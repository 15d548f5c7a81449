package node_test

import (
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/strandline/strandline/internal/disk/store"
	"github.com/strandline/strandline/internal/strands/strand"
)

// awaitReturn commits until a device that has lost the strand has been given it back.
func (d *device) awaitReturn() {
	d.eventually("the strand's return", func() bool {
		d.devices[0].mustExec("UPDATE t SET pad = random()")
		s, err := d.node.Strand("s")
		return err == nil && s.Status().Ready
	})
}

func TestAStrandThatDamageTookWarnsWhenItIsBack(t *testing.T) {
	run(t, 3, 0, func(c *cluster) {
		d := c.devices[2]
		d.stop()
		disk, err := store.Open("/data", store.Options{FS: d.fs})
		c.must(err)
		batch := disk.NewBatch()
		batch.DeleteRange([]byte{'s'}, []byte{'s' + 1})
		c.must(errors.Join(batch.Commit(true), disk.Close()))
		flag, err := d.fs.Create("/data/kv.is-damaged", vfs.WriteCategoryUnspecified)
		c.must(errors.Join(err, flag.Close()))
		c.isolate(d)
		d.start()
		d.stop()
		c.net.SetFate(healthy)
		d.start()
		if _, lately := d.node.Salvaged(); !lately {
			c.Fatal("the node has forgotten the damage")
		}
		if d.awaitReturn(); !d.warnsOf("found damaged") {
			c.Fatal("no warning in", d.strand().Status().Warnings)
		}
	})
}

func TestARestoredOrEmptiedFolderWarnsOfItsOutbox(t *testing.T) {
	const warning = "restored, copied or emptied"
	run(t, 3, 1, func(c *cluster) {
		voter, phone := c.devices[2], c.devices[3]
		phone.crash()
		phone.start()
		if phone.wantCount(strand.Fresh, 0); phone.warnsOf(warning) {
			c.Fatal("a crash is taken for a restore")
		}
		phone.stop()
		phone.copyFolder()
		phone.start()
		c.eventually("the copy's warning", func() bool { return phone.warnsOf(warning) })
		voter.empty()
		voter.start()
		if voter.awaitReturn(); !voter.warnsOf(warning) {
			c.Fatal("no warning in", voter.strand().Status().Warnings)
		}
	})
}
