package node_test

import (
	"archive/zip"
	"io/fs"
	"testing"
	"time"

	"github.com/strandline/strandline/internal/lab/bubble"
	"github.com/strandline/strandline/internal/lab/simnet"
	"github.com/strandline/strandline/internal/strands/strand"
)

func TestAStrandOfAnEarlierReleaseIsScrubbedOnceItIsUsed(t *testing.T) {
	const done = `SELECT count(*) FROM strand_private_sessions WHERE name = CAST('scrub' AS BLOB) AND
		hex(state) GLOB '7FFFFFFFFFFFFFFF*7FFFFFFFFFFFFFFF' AND NOT EXISTS (SELECT 1 FROM strand_quarantine)`
	bubble.Test(t, func(t *testing.T) {
		c := &cluster{T: t, net: simnet.New(healthy)}
		defer c.stop()
		archive, err := zip.OpenReader("testdata/format-1.zip")
		c.must(err)
		defer archive.Close()
		for _, role := range fixtureRoles[:3] {
			folder, err := fs.Sub(archive, role)
			c.must(err)
			d := &device{cluster: c, name: role, fs: c.unpack(folder)}
			c.devices = append(c.devices, d)
			d.start()
		}
		c.devices[0].wantCount(strand.Fresh, 2)
		time.Sleep(time.Second)
		if c.devices[1].number(done) != 1 {
			c.Error("the scrub has not ended")
		}
		c.converge(2, c.devices...)
	})
}
