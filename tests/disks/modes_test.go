//go:build unix

package disks_test

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	"github.com/strandline/strandline"
)

func TestFoldersThatAreRestoredWithoutTheirModesBecomePrivateAgain(t *testing.T) {
	dir := t.TempDir()
	startAndStop := func() error {
		node := must(strandline.Open(strandline.Config{Dir: dir + "/node", Listen: "127.0.0.1:0"}))
		relay := must(strandline.StartRelay(strandline.RelayConfig{Dir: dir + "/relay", Listen: "127.0.0.1:0"}))
		return errors.Join(node.Close(), relay.Close())
	}
	widen := func(path string, _ fs.DirEntry, err error) error { return errors.Join(err, os.Chmod(path, 0o755)) }
	if err := errors.Join(startAndStop(), os.WriteFile(dir+"/node/abandoned-1.sqlite", nil, 0o600), filepath.WalkDir(dir, widen), startAndStop()); err != nil {
		t.Fatal(err)
	}
	for _, name := range []string{"node/device.key", "node/log", "node/kv", "node/pages", "node/abandoned-1.sqlite", "relay/relay.key", "relay/relay.pass"} {
		if mode := must(os.Stat(filepath.Join(dir, name))).Mode(); mode&0o077 != 0 {
			t.Errorf("%s has the mode %v", name, mode)
		}
	}
}
