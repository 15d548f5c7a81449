package mobile_test

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/strandline/strandline/mobile"
)

func TestCallKeepsAnUploadInTheDataFolder(t *testing.T) {
	t.Chdir(t.TempDir())
	must(open(t, t.TempDir(), "").Call("PUT", "/v1/strands?request=%7B%22name%22:%22club%22%7D", "CREATE TABLE notes(body);"))
	equal(t, len(must(os.ReadDir("."))), 0)
}

func TestAMigrationMayOutlastTheUsualTimeout(t *testing.T) {
	t.Parallel()
	const slow = "SELECT count(*) FROM generate_series(1, 500000)"
	config, folder := &mobile.Config{Dir: t.TempDir(), RelayedOnly: true, TimeoutMillis: 1}, t.TempDir()
	check(os.WriteFile(filepath.Join(folder, "1.sql"), []byte(slow), 0o600))
	founder := open(t, config.Dir, "")
	must(founder.Create("jar", nil))
	check(founder.Close())
	node := must(mobile.Open(config))
	defer node.Close()
	equal(t, must(must(node.Strand("jar")).Migrate(folder)), 1)
	must(node.Call("POST", jar+"/migrate", fmt.Sprintf(`{"migrations": [{"name": "1.sql", "sql": %q}, {"name": "2.sql", "sql": %[1]q}]}`, slow)))
}
