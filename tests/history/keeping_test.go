package history_test

import (
	"errors"
	"fmt"
	"path/filepath"
	"testing"
	"time"

	"github.com/strandline/strandline"
	"github.com/strandline/strandline/internal/device/node"
	"github.com/strandline/strandline/tests/internal/testkit"
)

// story is a strand that keeps a day of history.
type story struct {
	*testkit.Errands
	start strandline.Position
}

func tell(t *testing.T, schema string, fn func(story)) {
	testkit.Uninterrupted(t, func(e *testkit.Errands) {
		must(e.Admin.Batch(e.Context(), must(strandline.Script(schema))))
		fn(story{e, must(e.Admin.KeepHistory(e.Context(), 24*time.Hour))})
	})
}

func (s story) write(sql string) strandline.Position {
	return must(s.Admin.Batch(s.Context(), must(strandline.Script(sql)))).Position
}

func (s story) is(err, want error) {
	if s.Helper(); !errors.Is(err, want) {
		s.Fatalf("got %v, want %v", err, want)
	}
}

func (s story) shows(query, want string) {
	s.Helper()
	if got := fmt.Sprint(must(s.Admin.Query(s.Context(), strandline.SQL(query))).Rows); got != want {
		s.Fatalf("%s gives %s, want %s", query, got, want)
	}
}

func (s story) log(of *strandline.Strand, after strandline.Position) (commits []strandline.Commit, _ error) {
	for commit, err := range of.Log(s.Context(), after) {
		if err != nil {
			return commits, err
		}
		commits = append(commits, commit)
	}
	return commits, nil
}

func (s story) join(can string, o strandline.JoinOptions) *strandline.Strand {
	return must(s.Open(nil).Join(s.Context(), must(s.Admin.Invite(s.Context(), strandline.InviteOptions{Can: can})).Link, o))
}

func TestAHistoryOutlivesEveryVoterThatRecordedIt(t *testing.T) {
	tell(t, "CREATE TABLE notes(body)", func(s story) {
		voter := s.Voter
		for range 3 {
			for range 10 {
				s.write("DELETE FROM notes; INSERT INTO notes VALUES (randomblob(30000))")
			}
			next := s.join("storage", strandline.JoinOptions{})
			time.Sleep(5 * time.Second)
			must(s.Admin.Remove(s.Context(), voter.Member()))
			voter = next
		}
		last := s.write("DELETE FROM notes")
		if commits := must(s.log(s.Admin, 0)); commits[0].Position != s.start+1 || len(commits) != int(last-s.start) {
			s.Errorf("it has %d commits from %d, of those in (%d, %d]", len(commits), commits[0].Position, s.start, last)
		}
		s.is(s.Admin.ExportAt(s.Context(), filepath.Join(s.TempDir(), "past.db"), s.start), nil)
	})
}

func TestAMemberSeesOnlyWhatHappensWhileItIsOne(t *testing.T) {
	tell(t, "CREATE TABLE notes(body)", func(s story) {
		secret := s.write("INSERT INTO notes VALUES ('secret')")
		s.write("DELETE FROM notes")
		ada, ben := s.join("write", strandline.JoinOptions{}), s.join("read", strandline.JoinOptions{NoCopy: true})
		must(ada.Exec(s.Context(), "INSERT INTO notes VALUES ('plums')"))
		must(s.Admin.Grant(s.Context(), ada.Member(), "read"))

		commits := must(s.log(ben, 0))
		if len(commits) != 2 || commits[0].Member != ada.Member() || commits[0].Changes[0].New["body"] != "plums" ||
			commits[1].Member != s.Admin.Member() || commits[1].Changes[0].Old["can"] != "write" {
			s.Errorf("the log is %+v", commits)
		}
		s.is(errOf(s.log(ada, secret)), strandline.ErrHistoryGone)
		s.is(ada.ExportAt(s.Context(), filepath.Join(s.TempDir(), "past.db"), secret), strandline.ErrHistoryGone)
		s.is(errOf(ada.KeepHistory(s.Context(), 0)), strandline.ErrForbidden)
		s.is(errOf(ada.Undo(s.Context(), commits[0].Position)), strandline.ErrForbidden)
		must(s.Admin.Remove(s.Context(), ben.Member()))
		s.is(errOf(s.log(ben, commits[1].Position)), strandline.ErrRemoved)
	})
}

func TestACursorIsToldOfAnyGap(t *testing.T) {
	tell(t, "CREATE TABLE notes(body)", func(s story) {
		old := s.write("INSERT INTO notes VALUES (1)")
		time.Sleep(23 * time.Hour)
		kept := s.write("INSERT INTO notes VALUES (2)")
		time.Sleep(2 * time.Hour)
		last := s.write("INSERT INTO notes VALUES (3)")
		s.is(errOf(s.log(s.Admin, old-1)), strandline.ErrHistoryGone)
		if commits, at := must(s.log(s.Admin, old)), must(s.Admin.PositionAt(s.Context(), time.Now().Add(-time.Hour))); len(commits) != 2 || at != kept {
			s.Errorf("the log is %+v, and an hour ago the strand was at %d", commits, at)
		}
		s.is(errOf(s.Admin.PositionAt(s.Context(), time.Now().Add(-30*time.Hour))), strandline.ErrHistoryGone)

		must(s.Admin.KeepHistory(s.Context(), 0))
		s.write("INSERT INTO notes VALUES ('unseen')")
		must(s.Admin.KeepHistory(s.Context(), time.Hour))
		s.is(errOf(s.log(s.Admin, last)), strandline.ErrHistoryGone)

		last = s.write("INSERT INTO notes VALUES (4)")
		s.shows("SELECT count(*) FROM notes", "[[5]]")
		s.is(s.CloseVoter(), nil)
		must(s.Admin.Recover(s.Context()))
		s.write("INSERT INTO notes VALUES (5)")
		s.is(errOf(s.log(s.Admin, last)), strandline.ErrHistoryGone)
		s.is(errOf(s.log(s.Admin, last+1)), strandline.ErrHistoryGone) // as if the lost voter had committed one more
	})
}

func TestAHistoryGivesWayToItsStrandOnAFullHost(t *testing.T) {
	tell(t, "CREATE TABLE notes(body)", func(s story) {
		host := s.Open(&node.HostQuota{Bytes: 4 << 20})
		s.is(s.Admin.AddHost(s.Context(), host.HostAddress()), nil)
		for range 60 {
			s.write("DELETE FROM notes; INSERT INTO notes VALUES (randomblob(40000))")
		}
		time.Sleep(10 * time.Minute)
		if g := must(host.Guests(s.Context())); g.Bytes < 1<<20 || g.Bytes > 5<<19 {
			s.Errorf("the host counts %d bytes", g.Bytes)
		}
		s.write("INSERT INTO notes VALUES (randomblob(1000000))")
	})
}
