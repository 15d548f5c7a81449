package history_test

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/strandline/strandline"
	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/device/node"
	"github.com/strandline/strandline/internal/network/link"
	"github.com/strandline/strandline/internal/network/wire"
	"github.com/strandline/strandline/internal/replication/changelog/changelogpb"
	"github.com/strandline/strandline/tests/internal/testkit"
)

// silenceFellows loses the questions that storage devices ask each other about the history.
func (s story) silenceFellows() (end func()) {
	var ended atomic.Bool
	s.Net.SetFate(func(_, _ ids.Device, _ link.Lane, message []byte) (time.Duration, bool) {
		var e wire.Envelope
		var q changelogpb.Query
		asks := wire.Unmarshal(message, &e) == nil && wire.Unmarshal(e.GetCall().GetChangelog(), &q) == nil && q.GetMending()
		return testkit.Hop, asks && !ended.Load()
	})
	return func() { ended.Store(true) }
}

func TestNoDeviceVotesUntilItHasTheHistory(t *testing.T) {
	tell(t, "CREATE TABLE notes(body)", func(s story) {
		s.write("INSERT INTO notes VALUES (1)")
		end := s.silenceFellows()
		s.join("storage", strandline.JoinOptions{})
		time.Sleep(time.Minute)
		s.AwaitVoters(1)
		end()
		time.Sleep(time.Minute)
		s.AwaitVoters(2)
		must(s.Admin.Remove(s.Context(), s.Voter.Member()))
		s.is(errOf(s.log(s.Admin, s.start)), nil)
	})
}

func TestACrampedLeaderAnswersForAllTheVoters(t *testing.T) {
	tell(t, "CREATE TABLE notes(body)", func(s story) {
		s.is(s.Admin.AddHost(s.Context(), s.Open(&node.HostQuota{Bytes: 4 << 20}).HostAddress()), nil)
		time.Sleep(5 * time.Second)
		must(s.Admin.Remove(s.Context(), s.Voter.Member())) // so the host leads, and is asked first
		s.join("storage", strandline.JoinOptions{})
		time.Sleep(5 * time.Second)
		secret, early := s.write("INSERT INTO notes VALUES (0)"), time.Now()
		time.Sleep(time.Second)
		ada := s.join("read", strandline.JoinOptions{})
		first, then := s.write("INSERT INTO notes VALUES (1)"), time.Now()
		time.Sleep(time.Second)
		for range 60 {
			s.write("DELETE FROM notes; INSERT INTO notes VALUES (randomblob(40000))")
		}
		if all, hers := must(s.log(s.Admin, 0))[0].Position, must(s.log(ada, 0))[0].Position; all != s.start+1 || hers <= secret || hers > first {
			s.Errorf("the logs start at %d and %d, and should at %d and by %d", all, hers, s.start+1, first)
		}
		if at, err := ada.PositionAt(s.Context(), then); at != first {
			s.Errorf("the position was %d, not %d: %v", at, first, err)
		}
		s.is(errOf(ada.PositionAt(s.Context(), early)), strandline.ErrHistoryGone)

		s.silenceFellows() // so the device must find the other voter by itself, or be told to wait
		if commits, err := s.log(s.Admin, 0); err != nil {
			s.is(err, strandline.ErrOverloaded)
		} else if commits[0].Position != s.start+1 {
			s.Errorf("the log starts at %d", commits[0].Position)
		}
	})
}
