package roster

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/network/wire"
	"github.com/strandline/strandline/internal/sql/caps"
	"github.com/strandline/strandline/internal/sql/programs"
	"github.com/strandline/strandline/internal/trust/council"
)

var recoveryKey = Offer{Kind: Recovery}

func TestARecoveryKeyNeverExpiresAndWorksOnce(t *testing.T) {
	w := newWorld(t)
	l := w.link("root", recoveryKey)
	w.now = w.now.Add(30 * 366 * 24 * time.Hour)
	w.join("ada", "write") // issuing closes whatever has expired
	w.ok(w.redeem("new phone", l))
	w.holds("new phone", "admin,storage")
	w.ok(w.redeem("new phone", l))
	w.is(w.redeem("thief", l), failure.InviteUsed)
}

func TestWhatEndsARecoveryKey(t *testing.T) {
	for name, end := range map[string]func(w *world, id string){
		"a newer key":          func(w *world, _ string) { w.link("ada", recoveryKey) },
		"revoking it":          func(w *world, id string) { w.ok(w.do("root", Revoke(id))) },
		"its device's removal": func(w *world, _ string) { w.ok(w.do("root", Remove(device("ada").String()))) },
		"losing admin":         func(w *world, _ string) { w.ok(w.do("root", Grant("ada", caps.MustParse("write,devices")))) },
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t)
			w.join("ada", "admin")
			ended, others := w.link("ada", recoveryKey), w.link("root", recoveryKey)
			end(w, ended.ID())
			w.is(w.redeem("phone", ended), failure.InviteInvalid)
			for _, v := range w.roster().RecoveryKeys() {
				if v.ID == ended.ID() {
					t.Error("the key still counts")
				}
			}
			w.ok(w.redeem("phone", others))
		})
	}
}

func TestARecoveryKeyIsOnlyForAnAdminsOwnDevice(t *testing.T) {
	w := newWorld(t)
	w.join("ada", "write,invite,devices")
	w.refuses("ada", recoveryKey, failure.Forbidden)
	w.ok(w.do("root", Grant("ada", caps.MustParse("admin"))))
	w.ok(w.redeem("phone", w.link("ada", Offer{Kind: Recovery, For: "root", Caps: caps.MustParse("storage")})))
	w.holds("phone", "admin")
	if r := w.roster(); r.Devices.Get(device("phone")).Member != r.Devices.Get(device("ada")).Member {
		t.Error("the key admitted another member's device")
	}
}

func TestDevicesAreFoundByName(t *testing.T) {
	w := newWorld(t)
	w.join("ada", "write,devices")
	w.ok(w.redeem("ada's other", w.link("ada", Offer{Kind: NewDevice})))
	w.ok(w.do("ada", NameDevice(Self, " old  phone ")))
	w.ok(w.do("ada", NameDevice(device("ada's other").String(), "root")))
	w.is(w.do("ada", NameDevice("root", "mine")), failure.Forbidden)
	w.is(w.do("root", NameDevice("ada", "which")), failure.Invalid)
	w.is(w.do("root", NameDevice(Self, "\x1b[2J")), failure.Invalid)
	if found, err := w.roster().Find("root"); err != nil || !found.Device.IsZero() {
		t.Errorf("a device's name hid a member's: %v, %v", found, err)
	}
	w.ok(w.do("root", Remove("Ada/Old Phone")))
	if d := w.roster().Devices.Get(device("ada")); !d.Removed || d.Name != "old phone" {
		t.Errorf("the device is %+v", d)
	}
}

func TestTheFounderStoresOnlyWhileHostsAreTooFew(t *testing.T) {
	withHosts := func(t *testing.T) *world {
		w := newWorld(t)
		for i := range enoughHosts {
			host := fmt.Sprint("host", i)
			w.ok(w.redeem(host, w.link("root", Offer{Kind: NewHost})))
			w.ok(w.do(host, HandToHosts()))
			w.holds("root", "admin,storage")
			w.ok(w.do(host, TakeSeat(uint64(10+i), nil)))
		}
		return w
	}
	t.Run("by default", func(t *testing.T) {
		w := withHosts(t)
		w.join("ada", "write")
		w.is(w.do("ada", HandToHosts()), failure.Forbidden)
		w.ok(w.do("host0", HandToHosts()))
		w.holds("root", "admin")
		w.ok(w.do("root", Unseat("host1")))
		w.holds("root", "admin,storage")
	})
	t.Run("granted storage", func(t *testing.T) {
		w := withHosts(t)
		w.ok(w.do("root", Grant("root", caps.MustParse("storage"))))
		w.ok(w.do("host0", HandToHosts()))
		w.holds("root", "admin,storage")
	})
	t.Run("denied storage", func(t *testing.T) {
		w := withHosts(t)
		w.ok(w.do("host0", HandToHosts()))
		w.ok(w.do("root", Grant(device("root").String(), caps.MustParse("admin"))))
		w.ok(w.do("root", Unseat("host1")))
		w.holds("root", "admin")
	})
}

func TestOnlyARightFromBeforeARecoveryCountsForIt(t *testing.T) {
	w := newWorld(t)
	w.join("ada", "admin")
	authorities := []ids.Device{device("ada"), ids.DeviceOf(w.link("ada", recoveryKey).Key)}
	want := func(index uint64, want bool) {
		t.Helper()
		for i, authority := range authorities {
			if got := w.roster().MayRecoverFrom(authority, index); got != want {
				t.Errorf("authority %d, from index %d of %d: got %v", i, index, w.position, got)
			}
		}
	}
	early := w.position
	w.ok(w.do("root", Grant("ada", caps.MustParse("admin"))))
	want(early, true)
	w.ok(w.do("root", Grant("ada", caps.MustParse("write"))))
	want(early, false)
	w.ok(w.do("root", Grant("ada", caps.MustParse("admin"))))
	want(early, false)
	want(w.position, true)
}

// closeBy has the founder's device send a recovery by another from an index, in a history whose last commit is at another.
func (w *world) closeBy(actor, admin string, from, lastCommit uint64) (wire.Ruling, error) {
	return w.closeFrom(actor, admin, pointAt(from), pointAt(lastCommit))
}

func pointAt(index uint64) council.Point {
	return council.Point{Index: index, Term: 1, Position: index, Tenure: 7}
}

func (w *world) closeFrom(actor, admin string, from, lastCommit council.Point) (wire.Ruling, error) {
	first := council.New(0, 0, device("root"))
	recovery := council.NewRecovery(key(admin), ids.Strand{}, first, first, from, w.now)
	history := History{
		Councils:   []*wire.Council{first},
		LastCommit: func(*wire.Council) council.Point { return lastCommit },
		TenureAt:   func(programs.System, uint64) (uint64, error) { return lastCommit.Tenure, nil },
	}
	before := w.roster()
	err := w.writer.System(func(s programs.System) error {
		_, err := before.Apply(s, Context{Actor: device(actor), History: history}, Close(recovery))
		return err
	})
	return w.roster().RulingOn(ids.Strand{}, recovery), err
}

func TestACloseIsCheckedAtItsPlace(t *testing.T) {
	for name, c := range map[string]struct {
		actor, admin string
		lastCommit   uint64
		ruling       wire.Ruling
		shut         error
	}{
		"with no later commit":     {"root", "ada", 100, wire.Ruling_RULING_CLOSED, failure.NoQuorum},
		"with one":                 {"root", "ada", 101, wire.Ruling_RULING_FROZEN, failure.Frozen},
		"a former admin's":         {"root", "xan", 100, wire.Ruling_RULING_REJECTED, nil},
		"sent by one with no seat": {"ada", "ada", 100, wire.Ruling_RULING_UNDECIDED, nil},
	} {
		w := newWorld(t)
		w.join("ada", "admin")
		w.join("xan", "admin")
		w.ok(w.do("root", Remove("xan")))
		ruling, err := w.closeBy(c.actor, c.admin, 100, c.lastCommit)
		if shut := w.roster().ShutTo(nil); ruling != c.ruling || !errors.Is(shut, c.shut) || (err == nil) != (shut != nil) {
			t.Errorf("%s: it gave %v and %v, and a write %v", name, ruling, err, shut)
		}
	}
}

// An only voter that was rolled back may have used that index and term again, for another commit.
func TestARecoveryThatNamesOnlyAnIndexAndTermFreezesTheHistory(t *testing.T) {
	w := newWorld(t)
	w.join("ada", "admin")
	last := council.Point{Index: 100, Term: 1, Position: 90}
	if ruling, err := w.closeFrom("root", "ada", council.Point{Index: 100, Term: 1}, last); ruling != wire.Ruling_RULING_FROZEN {
		t.Errorf("the recovery gave %v and %v", ruling, err)
	}
}

// Such a grant left no record of its place, so the recovery passes for an admin's. But the grant is a commit that it lacks.
func TestARightThatAnEarlierReleaseGaveBackTakesNoCommit(t *testing.T) {
	w := newWorld(t)
	w.join("ada", "admin")
	early := w.position
	w.ok(w.do("root", Grant("ada", caps.MustParse("write"))))
	w.ok(w.writer.System(func(s programs.System) error { // which is all that its grant wrote
		return s.Exec(`UPDATE strand_members SET can = ? WHERE name = 'ada'`, caps.MustParse("admin").String())
	}))
	if ruling, err := w.closeBy("root", "ada", early, w.position); ruling != wire.Ruling_RULING_FROZEN {
		t.Errorf("the recovery gave %v and %v", ruling, err)
	}
}
