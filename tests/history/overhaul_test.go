package history_test

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/strandline/strandline"
	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/network/link"
	"github.com/strandline/strandline/tests/internal/testkit"
)

// The photos take 36 MB, so dropping them is too much for one entry's memory. Each is cheap to compress.
const (
	photos = `CREATE TABLE photos(id INTEGER PRIMARY KEY, picture, place);
		INSERT INTO photos SELECT value, printf('%.*c', 120000, char(65 + value % 26)), 'somewhere private' FROM generate_series(1, 300)`
	withoutPlaces = `CREATE TABLE new(id INTEGER PRIMARY KEY, picture NOT NULL); INSERT INTO new SELECT id, picture FROM photos;
		DROP TABLE photos; ALTER TABLE new RENAME TO photos`
	describePhotos = `SELECT (SELECT count(*) FROM pragma_table_info('photos')), count(*), sum(id * unicode(picture) * length(picture)),
		(SELECT * FROM pragma_integrity_check) FROM photos`
	oldPhotos, newPhotos = "[[3 300 418958400000 ok]]", "[[2 300 418958400000 ok]]"
)

type album struct{ *testkit.SmallWorld }

func inAlbum(t *testing.T, test func(album)) {
	t.Parallel()
	testkit.InSmallWorld(t, func(w *testkit.SmallWorld) {
		must(w.Strand.Batch(w.Context(), must(strandline.Script(photos))))
		test(album{w})
	})
}

func (a album) shows(s *strandline.Strand, want string) {
	a.Helper()
	if got := fmt.Sprint(must(s.Query(a.Context(), strandline.SQL(describePhotos))).Rows); got != want {
		a.Fatal("the photos are", got, "and not", want)
	}
}

// migrate runs beside the test, and tries again after a change of leader.
func (a album) migrate(s *strandline.Strand) <-chan error {
	done := make(chan error, 1)
	go func() {
		for {
			_, err := s.Migrate(a.Context(), []strandline.Migration{{Name: "1.sql", SQL: withoutPlaces}})
			if !errors.Is(err, strandline.ErrNoQuorum) && !errors.Is(err, strandline.ErrUnknownOutcome) {
				done <- err
				return
			}
		}
	}()
	return done
}

func (a album) awaitStage(s *strandline.Strand, stage string) {
	a.Helper()
	for began := time.Now(); time.Since(began) < time.Minute; time.Sleep(20 * time.Millisecond) {
		if p := must(s.Status(a.Context())).Migration; p == nil && stage == "" || p != nil && p.Stage == stage {
			return
		}
	}
	a.Fatalf("the stage never became %q", stage)
}

// withThreeVoters returns the two that don't lead.
func (a album) withThreeVoters() (*strandline.Strand, *strandline.Strand) {
	second, third := a.Admit(a.Open(), "admin,storage"), a.Admit(a.Open(), "admin,storage")
	time.Sleep(time.Minute)
	return second, third
}

func (a album) holdsPlaces(save func(path string) error) bool {
	path := filepath.Join(a.TempDir(), "copy")
	if err := save(path); err != nil {
		a.Fatal(err)
	}
	return bytes.Contains(must(os.ReadFile(path)), []byte("somewhere private"))
}

func TestALargeMigrationOutlivesItsLeaderWhileOthersPay(t *testing.T) {
	inAlbum(t, func(a album) {
		ctx := a.Context()
		second, third := a.withThreeVoters()
		phone := a.Admit(a.Open(), "write")
		first, again := a.migrate(second), a.migrate(third)
		a.awaitStage(second, "writing")
		began := time.Now()
		if must(phone.Exec(ctx, "INSERT INTO t VALUES (1)")); time.Since(began) > 200*time.Millisecond {
			t.Error("a payment took", time.Since(began))
		}
		a.shows(third, oldPhotos)
		if err := errors.Join(a.Founder.Close(), <-first, <-again); err != nil {
			t.Fatal(err)
		}
		a.awaitStage(second, "")
		for _, s := range []*strandline.Strand{second, third, phone} {
			a.shows(s, newPhotos)
		}
	})
}

func TestAnIdleMemberSeesTheClearingEndThoughItsFeedHasDied(t *testing.T) {
	inAlbum(t, func(a album) {
		phone := a.Admit(a.Open(), "write") // whom the founder feeds, as the only voter
		second, _ := a.withThreeVoters()
		must(phone.Query(a.Context(), strandline.SQL("SELECT 1")))
		time.Sleep(time.Minute)
		a.Net.SetFate(slowly)
		done := a.migrate(second)
		a.awaitStage(second, "writing")
		if err := <-done; err != nil {
			t.Fatal(err)
		}
		a.awaitStage(phone, "clearing")
		a.Net.SetFate(func(from, to ids.Device, _ link.Lane, _ []byte) (time.Duration, bool) {
			return time.Millisecond, from.String() == a.Founder.Device() || to.String() == a.Founder.Device()
		})
		a.awaitStage(second, "")
		a.awaitStage(phone, "")
	})
}

func TestWhatALargeMigrationDropsReachesNoJoinerOrExport(t *testing.T) {
	inAlbum(t, func(a album) {
		ctx := a.Context()
		a.withThreeVoters()
		invitation, joiner := must(a.Strand.Invite(ctx, strandline.InviteOptions{Can: "admin"})), a.Open()
		if err := <-a.migrate(a.Strand); err != nil {
			t.Fatal(err)
		}
		if a.awaitStage(a.Strand, "clearing"); a.holdsPlaces(func(path string) error { return errOf(a.Strand.Export(ctx, path)) }) {
			t.Error("an export has the dropped column")
		}
		a.awaitStage(a.Strand, "clearing")
		joined := must(joiner.Join(ctx, invitation.Link, strandline.JoinOptions{}))
		if a.holdsPlaces(func(path string) error { return errOf(joined.Backup(ctx, path, strandline.Stale())) }) {
			t.Error("a joiner's pages have the dropped column")
		}
	})
}

func TestAHistoryGoesBackThroughALargeMigration(t *testing.T) {
	inAlbum(t, func(a album) {
		ctx := a.Context()
		must(a.Strand.KeepHistory(ctx, time.Hour))
		mistake := must(a.Strand.Exec(ctx, "INSERT INTO t VALUES (1)")).Position
		edit := must(a.Strand.Exec(ctx, "UPDATE photos SET place = 'elsewhere' WHERE id = 1")).Position
		a.Admit(a.Open(), "storage")
		payer := a.Admit(a.Open(), "write")
		time.Sleep(time.Minute)
		done := a.migrate(a.Strand)
		var paid []strandline.Position
		for len(done) == 0 || must(a.Strand.Status(ctx)).Migration != nil {
			paid = append(paid, must(payer.Exec(ctx, "INSERT INTO t VALUES (zeroblob(5000))")).Position)
		}
		if err := <-done; err != nil {
			t.Fatal(err)
		}
		path := filepath.Join(t.TempDir(), "midway.db")
		if err := a.Strand.ExportAt(ctx, path, paid[len(paid)/4]); err != nil {
			t.Fatal(err)
		}
		a.shows(must(a.Open().Create(ctx, "copy", strandline.CreateOptions{From: path})), oldPhotos)
		must(a.Strand.Undo(ctx, mistake))
		if _, err := a.Strand.Undo(ctx, edit); !strings.Contains(fmt.Sprint(err), "has redefined photos") {
			t.Error("undoing a write to the old table gave", err)
		}
		must(a.Strand.RestoreAt(ctx, edit))
		a.shows(a.Strand, oldPhotos)
	})
}

func TestABackupOfHalfAMigrationRecoversTheOldSchema(t *testing.T) {
	inAlbum(t, func(a album) {
		ctx, path := a.Context(), filepath.Join(t.TempDir(), "backup")
		others := []*strandline.Node{a.Open(), a.Open(), a.Founder}
		a.Admit(others[0], "storage")
		a.Admit(others[1], "storage")
		key := must(a.Strand.NewRecoveryKey(ctx)).Key
		time.Sleep(time.Minute)
		done := a.migrate(a.Strand)
		a.awaitStage(a.Strand, "writing")
		must(a.Strand.Backup(ctx, path))
		for _, n := range others {
			n.Close()
		}
		if <-done == nil {
			t.Fatal("the migration committed without its voters")
		}
		heir, o := a.Open(), strandline.RecoverFromOptions{ConfirmMembers: true}
		o.RecoveryKey = key
		must(heir.RecoverFrom(ctx, "club", path, o))
		s := must(heir.Strand("club"))
		a.awaitStage(s, "")
		a.shows(s, oldPhotos)
	})
}

func TestAConfinedMemberIsNotToldWhatALargeMigrationUses(t *testing.T) {
	inAlbum(t, func(a album) {
		second, _ := a.withThreeVoters()
		confined, writer := a.Admit(a.Open(), "select:t,insert:photos"), a.Admit(a.Open(), "write")
		a.Net.SetFate(slowly)
		done := a.migrate(a.Strand)
		a.awaitStage(second, "writing")
		time.Sleep(10 * time.Second)
		for s, isTold := range map[*strandline.Strand]bool{confined: false, writer: true} {
			_, err := s.Exec(a.Context(), "INSERT INTO photos(picture) VALUES ('')")
			if text := fmt.Sprint(err); !errors.Is(err, strandline.ErrOverloaded) || !strings.Contains(text, "large migration") || strings.Contains(text, "MB, and uses photos") != isTold {
				t.Error("a write got", err)
			}
		}
		if a.Lose(nil, nil); <-done != nil {
			t.Error("the migration failed")
		}
	})
}

func slowly(ids.Device, ids.Device, link.Lane, []byte) (time.Duration, bool) {
	return 300 * time.Millisecond, false
}
