package ledger

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/commit/keytable"
	"github.com/strandline/strandline/internal/commit/protocol"
	"github.com/strandline/strandline/internal/disk/pages"
	"github.com/strandline/strandline/internal/network/wire"
	"github.com/strandline/strandline/internal/sql/engine"
	"github.com/strandline/strandline/internal/sql/programs"
	"github.com/strandline/strandline/internal/trust/roster"
)

const life = roster.DefaultKeyLifetime

// desk is a book in a database that has the tables of the first releases.
type desk struct {
	*testing.T
	Book
	Terms
	writer *engine.Writer
}

func newDesk(t *testing.T) *desk {
	pool := engine.NewPool(t.TempDir())
	t.Cleanup(func() { pool.Close() })
	writer, err := pool.NewWriter(pages.Empty{})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(writer.Close)
	d := &desk{T: t, writer: writer, Terms: Terms{Now: time.Unix(1_800_000_000, 0), Life: life}}
	d.do(func(s programs.System) error {
		return s.Exec(`CREATE TABLE strand_private_sessions(id INTEGER PRIMARY KEY, name BLOB NOT NULL UNIQUE, state BLOB NOT NULL);
			CREATE TABLE strand_private_keys(id INTEGER PRIMARY KEY, name BLOB NOT NULL UNIQUE, digest INT NOT NULL, at INT NOT NULL, verdict BLOB NOT NULL)`)
	})
	return d
}

func (d *desk) do(fn func(programs.System) error) {
	d.Helper()
	if err := d.writer.System(fn); err != nil {
		d.Fatal(err)
	}
}

func (d *desk) migrate() {
	d.do(func(s programs.System) error { return errors.Join(MarkOldKeys(s), StartSmallKeys(s)) })
	d.Book = Book{}
}

// dropOldTable makes it a strand that was founded at level 2 or later.
func (d *desk) dropOldTable() {
	d.do(func(s programs.System) error { return s.Exec(`DROP TABLE strand_private_keys`) })
}

func (d *desk) facts(member string, tx *wire.Transaction, madeAfter uint64) Facts {
	f := Facts{Write: WriteOf(tx, false), MadeAfter: madeAfter, Now: d.Now, Forgettings: d.Forgettings}
	d.do(func(s programs.System) (err error) {
		f.Key, err = d.Find(s, member, tx, d.Now)
		return err
	})
	return f
}

// ask returns nil if the transaction would run.
func (d *desk) ask(member string, tx *wire.Transaction) *wire.Verdict {
	return Decide(d.facts(member, tx, Present)).Verdict
}

func (d *desk) commit(member string, tx *wire.Transaction, position uint64) {
	f := d.facts(member, tx, Present)
	d.do(func(s programs.System) error {
		return d.Record(s, member, tx, &f, &wire.Verdict{Position: position}, true, d.Terms)
	})
}

// store commits a key as levels 2 and 3 did, which dropped keys so long after their expiry.
func (d *desk) store(member, key string, e keytable.Entry, patience time.Duration) {
	d.Rest()
	if e.Outcome == nil {
		e.Outcome = wire.Marshal(new(wire.KeyOutcome))
	}
	d.do(func(s programs.System) error {
		slot, err := keytable.Find(s, member, key)
		if err != nil {
			return err
		}
		return slot.Fill(s, e, d.Now, life, keytable.Tidying{DropBy: d.Now.Add(-patience)})
	})
}

func (d *desk) inherit(founded time.Time, next uint64) {
	r := &roster.Roster{Devices: roster.DevicesFrom(roster.Device{ID: ids.Device{1}, Joined: founded})}
	d.do(func(s programs.System) (err error) {
		d.Forgettings, err = Inherited(s, r, d.Now, next)
		return err
	})
}

func TestAnotherPaymentWithHalfOfTheDigestIsNoRepeat(t *testing.T) {
	d := newDesk(t)
	d.migrate()
	var first, other *wire.Transaction
	seen := map[uint32]*wire.Transaction{}
	for amount := int64(0); first == nil; amount++ {
		program, err := programs.OneShot([]programs.Statement{{SQL: "INSERT INTO payments VALUES (?)", Args: []any{amount}}}, programs.OneShotOptions{})
		if err != nil {
			t.Fatal(err)
		}
		other = &wire.Transaction{Key: "k", Program: program}
		half := uint32(protocol.KeyDigest(other))
		first, seen[half] = seen[half], other
	}
	d.commit("ada", first, 7)
	if v := d.ask("ada", other); !v.GetFailure().Is(failure.Invalid) {
		t.Errorf("the other payment got %v", v)
	}
	d.store("bob", "k", keytable.Entry{Position: 7, Digest: uint64(uint32(protocol.KeyDigest(first)))}, 0)
	for _, member := range []string{"ada", "bob"} {
		if v := d.ask(member, first); v.GetPosition() != 7 || v.GetFailure() != nil {
			t.Errorf("%s's repeat got %v", member, v)
		}
	}
}

func TestARepeatThatWasQueuedBeforeTheUpgradePaysOnceThoughItsKeyHasExpired(t *testing.T) {
	for _, atLevel3 := range []uint64{0, 1 << 40} { // the last commit before the upgrade
		d := newDesk(t)
		d.migrate()
		founded, repeat := d.Now, &wire.Transaction{Key: "rent", Program: []byte{1}}
		d.store("ada", "rent", keytable.Entry{Digest: 1, Position: 7}, 0)
		d.Now = d.Now.Add(life + life/3)
		d.store("ada", "another", keytable.Entry{Digest: 1, Position: 9}, 0)
		d.store("ada", "a third", keytable.Entry{Digest: 1 + atLevel3, Position: 10}, life)
		d.inherit(founded, 11)
		f := d.facts("ada", repeat, 9)
		if v := Decide(f).Verdict; len(f.Key.Rows) > 0 || v.GetFailure().Why() != wire.Reason_REASON_KEY_FORGOTTEN {
			t.Errorf("with the rows %v, the repeat got %v", f.Key.Rows, v)
		}
	}
}

func TestTheUpgradeRefusesOnlyWhatItMust(t *testing.T) {
	for name, c := range map[string]struct {
		days, keyedDays int
		horizon         uint64
		// isNewer says that it was founded after level 1, and atLevel2 for how many days it had that level.
		isNewer  bool
		atLevel2 int
	}{
		"one in its second life":       {days: 58, keyedDays: 58, isNewer: true},
		"one that left level 2 early":  {days: 58, keyedDays: 58, isNewer: true, atLevel2: 27},
		"one that left level 2 late":   {days: 58, keyedDays: 58, isNewer: true, atLevel2: 40, horizon: 43},
		"one in its third life":        {days: 62, keyedDays: 62, isNewer: true, horizon: 34},
		"a young strand":               {days: 29, keyedDays: 29},
		"one that has had no key":      {days: 100},
		"one that uses keys daily":     {days: 100, keyedDays: 100, horizon: 72},
		"one that has not for long":    {days: 100, keyedDays: 80, horizon: 52},
		"one that has not for longer":  {days: 100, keyedDays: 50, horizon: 32}, // the first releases' rows may have gone until day 31
		"one that did only when young": {days: 100, keyedDays: 20},
	} {
		d := newDesk(t)
		d.migrate()
		if c.isNewer {
			d.dropOldTable()
		}
		founded := d.Now
		for day := 1; day <= c.days; day++ {
			if d.Now = d.Now.Add(24 * time.Hour); day <= c.atLevel2 {
				d.store("ada", fmt.Sprint(day), keytable.Entry{Digest: 1, Position: uint64(day)}, 0)
			} else if day <= c.keyedDays {
				d.store("ada", fmt.Sprint(day), keytable.Entry{Digest: 1<<40 + 1, Position: uint64(day)}, life)
			}
		}
		d.inherit(founded, uint64(c.days+1))
		if got := d.Forgettings.Horizon().Position; got > c.horizon || got+1 < c.horizon { // expiries are rounded
			t.Errorf("%s has its horizon at %d, and not %d", name, got, c.horizon)
		}
	}
}

// Each seed lives through some of the levels below 4, which dropped keys in three ways. A repeat is then made after each position
// at which its key was live.
func TestNoRepeatOutlivesItsKeyUnnoticedAtTheUpgrade(t *testing.T) {
	type use struct {
		position uint64
		at       time.Time
	}
	for seed := range uint64(300) {
		isNewer := seed >= 150
		d, random := newDesk(t), rand.New(rand.NewPCG(seed, 0))
		founded, pace := d.Now, []time.Duration{life / 40, life / 8, life / 2}[random.IntN(3)]
		var uses []use
		pass := func(most time.Duration) {
			d.Now = d.Now.Add(time.Duration(random.Int64N(int64(most)))).Truncate(time.Second)
		}
		use := func() (key string, position uint64) {
			pass([]time.Duration{pace, pace, pace, life}[random.IntN(4)])
			uses = append(uses, use{uint64(len(uses) + 1), d.Now})
			return fmt.Sprint(len(uses)), uint64(len(uses))
		}
		for n := random.IntN(4); n > 0 && !isNewer; n-- {
			key, position := use()
			d.insertOldRow("ada", key, 3, &wire.KeyOutcome{Position: position, Placed: true})
		}
		d.migrate()
		for n, atLevel2 := 0, random.IntN(2)*random.IntN(12); n < 1+int(seed%16); n++ {
			key, e, patience := fmt.Sprint("rejected ", n), keytable.Entry{Digest: 1<<40 + 1}, life
			if random.IntN(4) == 0 {
				pass(pace)
				e.Outcome = wire.Marshal(&wire.KeyOutcome{Failure: rejected("no").GetFailure()})
			} else {
				key, e.Position = use()
			}
			if n < atLevel2 {
				e.Digest, patience = 1, 0
			}
			d.store("ada", key, e, patience)
			d.do(func(s programs.System) error {
				return s.Exec(`DELETE FROM strand_private_keys WHERE at < ?`, d.Now.Add(-life).Unix())
			})
		}
		if pass([]time.Duration{time.Hour, 3 * life}[random.IntN(2)]); isNewer {
			d.dropOldTable()
		}
		d.inherit(founded, uint64(len(uses)+1))
		for i, first := range uses {
			for _, heard := range uses[i:] {
				repeat := &wire.Transaction{Key: fmt.Sprint(first.position), Program: []byte{1}}
				if heard.at.Sub(first.at) < life && Decide(d.facts("ada", repeat, heard.position)).Action == Run {
					t.Fatalf("seed %d: with %v, a repeat of %v runs that was made after %v", seed, d.Forgettings, first, heard)
				}
				// A rollback may have given it any position, so its date must do.
				repeat.MadeAfter, repeat.QueuedMs = &wire.Moment{Position: uint64(len(uses) + 1)}, heard.at.UnixMilli()
				madeAfter, _ := Line{Position: uint64(len(uses) + 1), Forgettings: d.Forgettings}.Place(repeat, true)
				if heard.at.Sub(first.at) < life && Decide(d.facts("ada", repeat, madeAfter)).Action == Run {
					t.Fatalf("seed %d: with %v, a repeat of %v runs that is dated %v", seed, d.Forgettings, first, heard)
				}
			}
		}
	}
}

func TestARepeatPaysOnceThoughTheUpgradeCutsItsOldBacklogInTwo(t *testing.T) {
	d := newDesk(t)
	d.migrate()
	founded := d.Now
	d.store("ada", "rent", keytable.Entry{Digest: 1<<40 + 1, Position: 7}, life)
	d.Now = d.Now.Add(3 * life)
	d.store("ada", "the first of the backlog", keytable.Entry{Digest: 1<<40 + 1, Position: 8}, life)
	d.inherit(founded, 9)
	repeat := &wire.Transaction{Key: "rent", Program: []byte{1}, UnknownFrom: 9}
	d.Forgettings[0].LeaptTo = 100
	queue := Queue{LatestCommit: 8, NextMadeAfter: Present, Joined: 2, Position: 100}
	decide := func(tx *wire.Transaction) Decision {
		var madeAfter uint64
		madeAfter, queue.NextMadeAfter = queue.Place(tx, true, d.Forgettings)
		return Decide(d.facts("ada", tx, madeAfter))
	}
	if v := decide(repeat).Verdict; v.GetFailure().Why() != wire.Reason_REASON_KEY_FORGOTTEN {
		t.Errorf("the repeat got %v", v)
	}
	if v := decide(&wire.Transaction{Key: "eggs", Program: []byte{1}, UnknownFrom: 101}).Verdict; v != nil {
		t.Errorf("a write after the leap got %v", v)
	}
}

func TestAnOldPhonesFirstWriteIsPlacedByWhatCannotBeItsOwnCommit(t *testing.T) {
	horizon := roster.Forgetting{Position: 15, SpentBy: 1_800_000_000, Inherited: true, LeaptTo: 100}
	for name, c := range map[string]struct{ joined, known, want uint64 }{
		"it has heard of a later commit": {joined: 2, known: 109, want: 109},
		"it has joined lately":           {joined: 16, known: 108, want: 16},
		"it has done neither":            {joined: 2, known: 108, want: 2},
	} {
		tx := &wire.Transaction{Key: "k", UnknownFrom: c.known + 1}
		if got, _ := (Queue{LatestCommit: 108, NextMadeAfter: Present, Joined: c.joined, Position: 110}).Place(tx, true, roster.Forgettings{horizon}); got != c.want {
			t.Errorf("%s: it is placed after %d, want %d", name, got, c.want)
		}
	}
}

// The phone heard of position 19 before the rollback.
func TestAnOldPhonesRepeatPaysOnceThoughARollbackHidesAForgetting(t *testing.T) {
	inherited, forgetting := roster.Forgetting{Position: 5, Inherited: true, LeaptTo: 10}, roster.Forgetting{Position: 15, SpentBy: 1_800_000_000}
	for _, c := range []struct {
		forgettings  roster.Forgettings
		joined, want uint64
	}{
		{roster.Forgettings{forgetting}, 2, 14},
		{roster.Forgettings{{}, forgetting}, 2, 14},
		{roster.Forgettings{inherited, forgetting}, 2, 14},
		{roster.Forgettings{forgetting}, 16, 19},
	} {
		queue := Queue{LatestCommit: 8, NextMadeAfter: 7, Joined: c.joined, Position: 20}
		if madeAfter, _ := queue.Place(&wire.Transaction{Key: "rent", UnknownFrom: 20}, true, c.forgettings); madeAfter != c.want {
			t.Errorf("%+v: it is placed after %d", c, madeAfter)
		}
	}
}

func TestAnUpgradedPhoneNeedsMoreThanAPositionThatARollbackMayHaveGivenOutTwice(t *testing.T) {
	const spentBy, day = 1_800_000_000, 86400
	horizon := roster.Forgetting{Position: 15, SpentBy: spentBy, Inherited: true, LeaptTo: 100}
	for name, c := range map[string]struct {
		queued, waited      int64
		joined, heard, want uint64
	}{
		"it had heard the strand's time lately":   {queued: spentBy + day, heard: 19, want: 19},
		"but no position since the horizon":       {queued: spentBy + day, heard: 9, want: 9},
		"it last heard that before the horizon":   {queued: spentBy - day, heard: 19, want: 14},
		"its own clock says so":                   {queued: spentBy - day, waited: 31 * day, heard: 19, want: 14},
		"only its own clock says yesterday":       {queued: spentBy + 29*day, waited: day, heard: 19, want: 14},
		"it has joined lately":                    {joined: 16, heard: 19, want: 19},
		"it has heard of the leap, with no clock": {queued: day, waited: day, heard: 100, want: 100},
	} {
		tx := &wire.Transaction{Key: "rent", MadeAfter: &wire.Moment{Position: c.heard}, QueuedMs: c.queued * 1000, WaitedMs: c.waited * 1000}
		if got, _ := (Line{Position: 100, Joined: c.joined, Forgettings: roster.Forgettings{horizon}}).Place(tx, true); got != c.want {
			t.Errorf("%s: it is placed after %d, want %d", name, got, c.want)
		}
	}
}

// The phone heard of position 19 before the rollback. A machine that has been paused gives a recent date.
func TestAnOldPhonesRepeatPaysOnceThoughARollbackHidesWhatAnEarlierLevelDropped(t *testing.T) {
	const spentBy = 1_800_000_000
	for _, leaptTo := range []uint64{0, 100} {
		for _, date := range []int64{0, spentBy - 1, spentBy + 86400} {
			queue, horizon := Queue{LatestCommit: 8, NextMadeAfter: 7, Position: max(20, leaptTo)}, roster.Forgetting{Position: 15, SpentBy: spentBy, Inherited: true, LeaptTo: leaptTo}
			repeat := &wire.Transaction{Key: "rent", UnknownFrom: 20, QueuedMs: date * 1000}
			if madeAfter, _ := queue.Place(repeat, true, roster.Forgettings{horizon}); madeAfter >= horizon.Position {
				t.Errorf("with the date %d and %+v, it is placed after %d", date, horizon, madeAfter)
			}
		}
	}
}
