package history_test

import (
	"testing"
	"time"

	"github.com/strandline/strandline"
	"github.com/strandline/strandline/internal/device/node"
	"github.com/strandline/strandline/tests/internal/testkit"
)

func TestABacklogOfLargeCommitsIsNotWalkedOnceForEach(t *testing.T) {
	tell(t, "CREATE TABLE photos(number, image)", func(s story) {
		const backlog = 40
		for i := range backlog {
			must(s.Admin.Exec(s.Context(), "INSERT INTO photos VALUES (?, randomblob(300000))", i))
			s.write("DELETE FROM photos")
		}
		began := time.Now()
		commits := must(s.log(s.Admin, s.start))
		if trips := time.Since(began) / (2 * testkit.Hop); trips > 10*backlog || len(commits) != 2*backlog {
			s.Errorf("%d commits took %d round trips", len(commits), trips)
		}
		for i, commit := range commits {
			if c := commit.Changes; len(c) != 1 || []any{c[0].New["number"], c[0].Old["number"]}[i%2] != int64(i/2) {
				s.Errorf("commit %d has %d changes, or another's", i, len(c))
			}
		}
	})
}

func TestAHistoryIsErasedAsSoonAsAnAdminSaysSo(t *testing.T) {
	for _, keep := range []time.Duration{0, time.Minute} {
		tell(t, "CREATE TABLE notes(body)", func(s story) {
			host := s.Open(new(node.HostQuota))
			s.is(s.Admin.AddHost(s.Context(), host.HostAddress()), nil)
			for range 40 {
				s.write("DELETE FROM notes; INSERT INTO notes VALUES (randomblob(40000))")
			}
			time.Sleep(10 * time.Minute)
			before := must(host.Guests(s.Context())).Bytes
			must(s.Admin.KeepHistory(s.Context(), keep))
			time.Sleep(5 * time.Second)
			if after := must(host.Guests(s.Context())).Bytes; after > before/4 {
				s.Errorf("for %v the host counts %d bytes, where it counted %d", keep, after, before)
			}
		})
	}
}

func TestAnUndoSwapsUniqueValuesBack(t *testing.T) {
	tell(t, `CREATE TABLE items(id INTEGER PRIMARY KEY, place INT UNIQUE, note); CREATE TABLE tags(item REFERENCES items ON DELETE CASCADE);
		INSERT INTO items VALUES (1, 1, ''), (2, 2, ''); INSERT INTO tags VALUES (1)`, func(s story) {
		swap := s.write("UPDATE items SET place = -place; UPDATE items SET place = 3 + place")
		s.write("UPDATE items SET note = 'later'")
		must(s.Admin.Undo(s.Context(), swap))
		s.shows("SELECT *, (SELECT count(*) FROM tags) FROM items", "[[1 1 later 1] [2 2 later 1]]")

		move := s.write("UPDATE items SET place = 3 WHERE id = 2")
		s.write("INSERT INTO items VALUES (3, 2, '')")
		s.is(errOf(s.Admin.Undo(s.Context(), move)), strandline.ErrRejected)
	})
}
