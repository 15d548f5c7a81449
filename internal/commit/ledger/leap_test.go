package ledger_test

import (
	"testing"
	"time"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/basics/level"
	"github.com/strandline/strandline/internal/network/wire"
	"github.com/strandline/strandline/internal/sql/engine"
	"github.com/strandline/strandline/internal/trust/roster"
)

// sleeper is a phone of level 3 that has slept through the rise of a strand which may have dropped its keys.
type sleeper struct {
	*world
	phone *phone
	// known is what it sends: the later of what it had heard as it queued its backlog, and its own last commit.
	known uint64
}

func newSleeper(t *testing.T) *sleeper {
	t.Helper()
	pool := engine.NewPool(t.TempDir())
	t.Cleanup(func() { pool.Close() })
	for seed := uint64(0); ; seed++ {
		if w := newWorld(t, pool, seed, map[string]int{}, oldBacklogs); w.Replica.State().Roster.Forgettings != nil {
			for _, p := range w.phones {
				p.level = level.Strict
			}
			return &sleeper{world: w, phone: w.phones[0], known: 1}
		}
	}
}

// sends gives a write of the backlog its verdict. Only "rent" has a key.
func (s *sleeper) sends(name string) *wire.Verdict {
	s.phone.queued++
	tx := (&attempt{name: name, keyed: name == "rent", amount: 1}).transaction(s.phone.queued)
	tx.UnknownFrom, tx.OwnRun = s.known+1, true
	m := &wire.Submit{Incarnation: s.phone.incarnation, Ordered: true, Floor: tx.GetSequence(), Transactions: []*wire.Transaction{tx}}
	v := s.submit(s.phone.id, m)[tx.GetSequence()]
	if v.GetFailure() == nil {
		s.known = v.GetPosition()
	}
	return v
}

func (s *sleeper) wantsRepeatRefused() {
	s.t.Helper()
	if v := s.sends("rent"); v.GetFailure().Why() != wire.Reason_REASON_KEY_FORGOTTEN {
		s.t.Errorf("the repeat got %v", v)
	}
}

func (s *sleeper) paysOnceItHasRead(names ...string) {
	s.t.Helper()
	s.known = s.position()
	for _, name := range names {
		if v := s.sends(name); v.GetFailure() != nil {
			s.t.Errorf("after a read, %s got %v", name, v)
		}
	}
}

func TestAnOldPhonesRepeatPaysOnceThoughARollbackHidesItsOwnCommit(t *testing.T) {
	for name, alsoLost := range map[string][][]byte{"alone": nil, "with a later forgetting": {roster.ForgetKeys()}} {
		t.Run(name, func(t *testing.T) {
			s := newSleeper(t)
			s.backUp()
			for _, op := range alsoLost {
				s.administer(&wire.Transaction{Op: op})
			}
			if v := s.sends("bread"); !v.GetFailure().Is(failure.Rejected) {
				t.Errorf("the write ahead of the repeat got %v", v)
			}
			s.rollBack(s.backups[0])
			s.wantsRepeatRefused()
			s.paysOnceItHasRead("eggs", "milk")
		})
	}
}

func TestAnOldPhoneQueuesWithoutKeysAfterALaterForgetting(t *testing.T) {
	s := newSleeper(t)
	s.administer(&wire.Transaction{Op: roster.ForgetKeys()})
	s.paysOnceItHasRead("eggs", "milk")
	s.wantsRepeatRefused()
}

// A refusal would name the clone's commit, and the phone would then send that position.
func TestAnOldPhonesRepeatIsNotToldOfItsClonesCommit(t *testing.T) {
	s := newSleeper(t)
	clone := &sleeper{world: s.world, phone: new(*s.phone)}
	s.boot(clone.phone)
	clone.paysOnceItHasRead("eggs")
	if v := s.sends("rent"); v.GetRefused() || v.GetFailure() == nil {
		t.Errorf("the repeat got %v", v)
	}
}

// Level 3 had leapt at a reboot, and committed the start of the backlog. The strand lost both, rose, and has since been rebooted.
func TestAnOldPhonesRepeatPaysOnceThoughALaterLeapPassesItsLostCommit(t *testing.T) {
	s := newSleeper(t)
	s.known = uint64(s.now().UnixMicro()) + 1<<30
	s.clock.Add(24 * 3600)
	s.administer(&wire.Transaction{Op: roster.KeepChangelog(time.Hour)})
	s.backUp()
	s.options.Unproven, s.options.Incarnation = true, 2
	s.rollBack(s.backups[0])
	if s.administer(&wire.Transaction{Op: roster.KeepForgettingKeys(false)}); s.position() < s.known {
		t.Fatalf("the positions have not leapt past %d, but are at %d", s.known, s.position())
	}
	s.wantsRepeatRefused()
	s.wantsRepeatRefused() // though the last emptied its backlog
	s.paysOnceItHasRead("eggs", "rent")
}
