package disks_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/strandline/strandline"
)

func TestRelativeFoldersStayPutWhenTheWorkingFolderChanges(t *testing.T) {
	ctx, home, elsewhere := t.Context(), t.TempDir(), t.TempDir()
	t.Chdir(home)
	relay := must(strandline.StartRelay(strandline.RelayConfig{Dir: "relay", Listen: "127.0.0.1:0"}))
	defer relay.Close()
	node := must(strandline.Open(strandline.Config{Dir: "data", Listen: "127.0.0.1:0", Relays: []string{relay.Address()}, RelayedOnly: true}))
	defer node.Close()
	t.Chdir(elsewhere)
	must(0, os.Mkdir("relay", 0o700))

	club, backup := must(node.Create(ctx, "club", strandline.CreateOptions{})), filepath.Join(home, "backup.db")
	must(club.Exec(ctx, "CREATE TABLE notes(body)"))
	must(club.Export(ctx, backup))
	if _, err := club.Restore(ctx, backup); err != nil {
		t.Error(err)
	}
	must(0, relay.Close())
	if strays := must(os.ReadDir("relay")); len(strays) > 0 {
		t.Error("the relay has written", strays, "outside its folder")
	}
}

func TestARelaysRelativeFolderIsFoundFromALinkedWorkingFolder(t *testing.T) {
	home := t.TempDir()
	must(0, os.MkdirAll(filepath.Join(home, "releases", "1"), 0o700))
	must(0, os.Symlink(filepath.Join("releases", "1"), filepath.Join(home, "current")))
	t.Chdir(filepath.Join(home, "current"))
	must(0, must(strandline.StartRelay(strandline.RelayConfig{Dir: "../relay", Listen: "127.0.0.1:0"})).Close())
	if _, err := os.Stat(filepath.Join(home, "releases", "relay")); err != nil {
		t.Error(err)
	}
}
