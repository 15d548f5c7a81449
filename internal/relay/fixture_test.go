package relay

import (
	"os"
	"strings"
	"testing"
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
