package sequencer

import (
	"crypto/sha256"
	"errors"
	"testing"
	"time"

	"github.com/strandline/strandline/internal/disk/pages"
	"github.com/strandline/strandline/internal/network/wire"
	"github.com/strandline/strandline/internal/sql/engine"
	"github.com/strandline/strandline/internal/sql/programs"
	"github.com/strandline/strandline/internal/trust/roster"
)

func TestAStateOfTheFirstReleasesCoversAQueuedWriteByItsKey(t *testing.T) {
	pool := engine.NewPool(t.TempDir())
	defer pool.Close()
	writer, err := pool.NewWriter(pages.Empty{})
	if err != nil {
		t.Fatal(err)
	}
	defer writer.Close()
	env, name := programs.Env{Member: "ada", Now: time.Unix(1_800_000_000, 0)}, sha256.Sum256([]byte("ada\x00used"))
	err = writer.System(func(s programs.System) error {
		return errors.Join(CreateTables(s), s.Exec(`DROP TABLE strand_private_key_pages`),
			s.Exec(`CREATE TABLE strand_private_keys(id INTEGER PRIMARY KEY, name BLOB NOT NULL UNIQUE, digest INT NOT NULL, at INT NOT NULL, verdict BLOB NOT NULL)`),
			s.Exec(`INSERT INTO strand_private_keys VALUES(1, ?, 3, ?, ?)`, name[:16], env.Now.Unix(), wire.Marshal(&wire.KeyOutcome{Position: 7, Placed: true})))
	})
	if err != nil {
		t.Fatal(err)
	}
	for key, want := range map[string]bool{"used": true, "new": false} {
		queued := &wire.QueuedWrite{Transaction: &wire.Transaction{Sequence: 1, Key: key, Program: []byte{1}}}
		if judged, err := VerdictsIn(writer, new(roster.Roster), env).Cover(queued); judged != want || err != nil {
			t.Errorf("the write under %q is covered: %t, %v", key, judged, err)
		}
	}
}
