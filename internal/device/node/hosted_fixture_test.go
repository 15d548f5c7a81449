package node_test

import (
	"archive/zip"
	"bytes"
	"errors"
	"io/fs"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/device/node"
	"github.com/strandline/strandline/internal/strands/strand"
	"github.com/strandline/strandline/internal/trust/invite"
)

// hostedRoles names the folders in a fixture of a hosted strand.
var hostedRoles = []string{"admin", "host-1", "host-2", "host-3", "no-copy"}

const hostedBytes = 64 << 20

var largeText = strings.Repeat("large enough to travel ahead, and to be queued in parts. ", 6000)

// TestHostsFoldersOfEveryReleaseOpenWhole starts the folders that each release left after a stop in good order.
// Add a fixture whenever a format changes, and never rewrite one.
func TestHostsFoldersOfEveryReleaseOpenWhole(t *testing.T) {
	testFixtures(t, "testdata/hosted", 1, 0, (*cluster).writeHostedFixture, (*cluster).checkHostedFixture)
}

func (d *device) incrementUnderKey() strand.Receipt {
	receipt, err := d.strand().Submit(d.Context(), strand.Request{Program: d.program(increment + " RETURNING n"), Key: "first"})
	d.must(err)
	return receipt
}

// writeHostedFixture leaves an idempotency key, an open invitation, a used one, and a host with a bar and a renewed address.
// The last host lacks a large write that is in the others' logs, and a large queued write checks what that wrote.
func (c *cluster) writeHostedFixture(file string) {
	admin := c.devices[0]
	host := c.hostedOnly(hostedBytes)[0]
	used := admin.invite("write")
	_, err := c.newDevice().node.JoinWithoutCopy(c.Context(), used, "light")
	c.must(err)
	c.must(errors.Join(host.node.Host().RenewHostAddress(), host.node.Host().Bar(new(ids.Device)[:], true)))
	notes := map[string][]byte{
		"results": admin.incrementUnderKey().Results, "host-address": []byte(host.node.HostAddress()),
		"used-link": []byte(used.String()), "open-link": []byte(admin.invite("write").String()),
	}
	c.converge(1, c.devices[:4]...)
	c.devices[3].stop()
	admin.mustExec("UPDATE t SET pad = '" + largeText + "'")
	time.Sleep(time.Minute)
	c.isolate(admin)
	admin.queue(increment + " WHERE pad = '" + largeText + "'")

	out := c.createFixture(file)
	archive := zip.NewWriter(out)
	for i, d := range c.devices {
		d.stop()
		c.pack(archive, d.fs, "/data", hostedRoles[i])
	}
	for name, note := range notes {
		w, err := archive.Create(name)
		c.must(err)
		_, err = w.Write(note)
		c.must(err)
	}
	c.must(errors.Join(archive.Close(), out.Close()))
}

// createFixture refuses to replace one.
func (c *cluster) createFixture(file string) *os.File {
	out, err := os.OpenFile(file, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o644)
	c.must(err)
	return out
}

func (c *cluster) checkHostedFixture(file string) {
	archive, err := zip.OpenReader(file)
	c.must(err)
	defer archive.Close()
	note := func(name string) []byte {
		contents, err := fs.ReadFile(archive, name)
		c.must(err)
		return contents
	}
	for i, role := range hostedRoles {
		folder, err := fs.Sub(archive, role)
		c.must(err)
		d := &device{cluster: c, name: role, fs: c.unpack(folder)}
		if i >= 1 && i <= 3 {
			d.quota = &node.HostQuota{Bytes: hostedBytes}
		}
		c.devices = append(c.devices, d)
		d.start()
	}
	admin, host, light := c.devices[0], c.devices[1], c.devices[4]
	c.converge(2, c.devices[:4]...)
	c.awaitVoters(3, c.devices[1:4]...)

	barred, err := host.node.Host().Barred()
	c.must(err)
	if len(barred) != 1 || host.node.HostAddress() != string(note("host-address")) || host.node.Host().Creator(host.strand()) != admin.id {
		c.Errorf("%s: the host bars %v, has the address %s, and a guest of %s", file, barred, host.node.HostAddress(), host.node.Host().Creator(host.strand()))
	}
	if !bytes.Equal(admin.incrementUnderKey().Results, note("results")) {
		c.Errorf("%s: a repeat under a key has other results", file)
	}
	if light.mustExec(increment); !light.strand().KeepsNoCopy() {
		c.Errorf("%s: the device with no copy has one", file)
	}
	newcomer := c.newDevice()
	join := func(name string) error {
		l, err := invite.Parse(string(note(name)))
		c.must(err)
		_, err = newcomer.node.Join(c.Context(), l, "newcomer")
		return err
	}
	if err := join("used-link"); !errors.Is(err, failure.InviteUsed) {
		c.Errorf("%s: a used link gave %v", file, err)
	}
	c.must(join("open-link"))
	c.converge(3, admin, host, newcomer)
	c.changeVotersAndDelete()
}
