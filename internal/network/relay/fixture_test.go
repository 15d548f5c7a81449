package relay

import (
	"bytes"
	"errors"
	"flag"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/strandline/strandline/internal/basics/timing"
	"github.com/strandline/strandline/internal/network/hop"
	"github.com/strandline/strandline/internal/network/rendezvous"
)

// Links and strands hold a relay's key and pass for years, so every release must read them alike.
func TestFolderOfTheFirstReleaseGivesTheSameAddress(t *testing.T) {
	const keyAndPass = "/dtfuchhvvd2x3urai6snts3olnuiwfomu3djexcac3nkwcqnrdka/4vp2xumeakxou6bf"
	dir := t.TempDir()
	if err := os.CopyFS(dir, os.DirFS("testdata/format-1")); err != nil {
		t.Fatal(err)
	}
	server, err := Start(Config{Dir: dir, Listen: "127.0.0.1:0"})
	if err != nil {
		t.Fatal(err)
	}
	defer server.Close()
	if !strings.HasSuffix(server.Address(), keyAndPass) {
		t.Errorf("the address is %s, want one ending in %s", server.Address(), keyAndPass)
	}
}

var newFixture = flag.String("fixture", "", "write this release's folder to testdata/used/NAME")

// TestUsedFoldersOfEveryReleaseOpenWhole starts the folder of a relay that has counted traffic, banned a device and been left a mark.
// Add a fixture whenever a format changes, and never rewrite one.
func TestUsedFoldersOfEveryReleaseOpenWhole(t *testing.T) {
	if *newFixture != "" {
		withRelay(t, Config{}, func(t *testing.T, r *rig) { r.writeFixture(filepath.Join("testdata", "used", *newFixture)) })
		return
	}
	fixtures, err := filepath.Glob("testdata/used/*")
	if len(fixtures) == 0 {
		t.Fatal("no fixtures:", err)
	}
	for _, fixture := range fixtures {
		withRelay(t, Config{}, func(t *testing.T, r *rig) {
			if err := os.CopyFS(filepath.Join(r.config.Dir, "old"), os.DirFS(fixture)); err != nil {
				t.Fatal(err)
			}
			r.config.Dir = filepath.Join(r.config.Dir, "old")
			r.restart()
			if address := string(must(os.ReadFile(filepath.Join(fixture, "address")))); r.Address() != address {
				t.Errorf("%s: the address is %s, want %s", fixture, r.Address(), address)
			}
			if !r.visitor("pest").connect(true).wasRefused(hop.Banned) {
				t.Errorf("%s: the ban is gone", fixture)
			}
			if !bytes.Contains(r.board.AllLasting(), fixtureMark.Sealed) {
				t.Errorf("%s: the mark is gone", fixture)
			}
			r.restart()
			if usage := must(ReadUsage(r.config.Dir)); len(usage.Devices) != 2 || usage.Devices[0].Bytes != 1000 || usage.Sent < 1000 {
				t.Errorf("%s: the usage is %+v", fixture, usage)
			}
		})
	}
}

var fixtureMark = rendezvous.Filing{Tag: rendezvous.Tag([]byte("lasts:0123456789")), Sealed: []byte("a sealed mark")}

func (r *rig) writeFixture(dir string) {
	server := r.visitor("server").connect(true)
	r.visitor("phone").connect(false).send(callTo(server, 1000))
	r.board.File(server.device, 0, fixtureMark, time.Now())
	time.Sleep(timing.Sweep)
	err := errors.Join(
		Ban(r.config.Dir, r.visitor("pest").device), r.Close(),
		os.WriteFile(filepath.Join(r.config.Dir, "address"), []byte(r.Address()), 0o600),
		os.CopyFS(dir, os.DirFS(r.config.Dir)), // which refuses to replace a file
	)
	if err != nil {
		r.t.Fatal(err)
	}
}
