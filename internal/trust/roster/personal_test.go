package roster

import (
	"bytes"
	"fmt"
	"testing"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/sql/caps"
	"github.com/strandline/strandline/internal/trust/invite"
	"github.com/strandline/strandline/internal/trust/roster/rosterpb"
)

func (w *world) enrol(actor string, forAll bool) (l invite.Link, id string) {
	w.Helper()
	w.links++
	l = invite.Link{Strand: strand, Key: key(fmt.Sprint("paper ", w.links))}
	w.ok(w.do(actor, EnrolKey(strand, device(actor), l.PublicKey(), forAll)))
	return l, invite.PersonalID(strand, l.ID())
}

func removal(name string) []byte { return Remove(device(name).String()) }

func TestAPersonalKeyReplacesItsDeviceInOneCommitAndOnce(t *testing.T) {
	w := newWorld(t)
	w.join("ben", "write,invite")
	link := w.link("ben", member("write"))
	paper, id := w.enrol("ben", true)
	second, _ := w.enrol("ben", false)
	w.ok(w.do("root", Grant("ben", caps.MustParse("insert:pay"))))
	known := w.roster().DiscoveryKeys[0]
	if w.ok(w.redeem("new", paper)); w.onlyAdded {
		t.Error("later commits may share the log entry that the lost device is sent")
	}
	w.ok(w.redeem("new", paper))
	w.holds("new", "read,insert:pay")
	w.is(w.do("ben", SetAlias("x")), failure.Removed)
	if r := w.roster(); r.Devices.Get(device("new")).Member != r.Devices.Get(device("ben")).Member || len(r.DiscoveryKeysOf(device("new"))) != 1 || r.DiscoveryKeys[0] == known {
		t.Error("the new device is another member's, or looks under a key that the lost one knows")
	}
	w.is(w.redeem("third", paper), failure.InviteUsed)
	w.is(w.redeem("third", second), failure.InviteInvalid)
	w.is(w.redeem("third", link), failure.InviteInvalid)
	w.is(w.do("new", EnrolKey(strand, device("new"), paper.PublicKey(), true)), failure.InviteInvalid)

	// Whoever comes too late to revoke it is told.
	w.is(w.do("root", Revoke(id)), failure.InviteUsed)
	w.is(w.do("root", removal("ben")), failure.InviteUsed)
	if result, err := w.apply("root", KeepingKeys(removal("ben"))); err != nil || LeftBy(result).ReplacedBy != device("new").String() {
		t.Errorf("removing the lost device gave %s, %v", result, err)
	}
	w.ok(w.do("root", KeepingKeys(removal("new"))))
	w.is(w.redeem("new", paper), failure.Removed)
}

func TestWhatEndsAPersonalKey(t *testing.T) {
	for name, end := range map[string]func(w *world, id string){
		"a newer one":                  func(w *world, _ string) { w.enrol("ben", true) },
		"its member's revocation":      func(w *world, id string) { w.ok(w.do("ben", Revoke(id))) },
		"an admin's revocation":        func(w *world, id string) { w.ok(w.do("root", Revoke(id))) },
		"an earlier release's removal": func(w *world, _ string) { w.ok(w.do("root", removal("ben"))) },
		"its member's removal":         func(w *world, _ string) { w.ok(w.do("root", KeepingKeys(Remove("ben")))) },
		"its member's removal after its device's": func(w *world, _ string) {
			w.ok(w.do("root", KeepingKeys(removal("ben"))))
			w.ok(w.do("root", KeepingKeys(Remove("ben"))))
		},
		"a second removal of its device": func(w *world, _ string) {
			w.ok(w.do("root", KeepingKeys(removal("ben"))))
			w.ok(w.do("root", removal("ben")))
		},
		"its device's joining as another member": func(w *world, _ string) {
			w.ok(w.do("root", KeepingKeys(removal("ben"))))
			w.ok(w.do("ben", Redeem(w.link("root", member("admin")), key("ben"), "cy")))
		},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t)
			w.join("ben", "write")
			paper, id := w.enrol("ben", true)
			end(w, id)
			w.is(w.redeem("new", paper), failure.InviteInvalid)
		})
	}
}

func TestAPersonalKeyOutlastsItsDeviceAndOthersCannotTouchIt(t *testing.T) {
	w := newWorld(t)
	w.join("ben", "write")
	w.join("eve", "write,invite,devices")
	paper, id := w.enrol("ben", true)
	w.is(w.do("eve", Revoke(id)), failure.Forbidden)
	w.is(w.do("eve", removal("ben")), failure.Forbidden)
	w.is(w.do("eve", EnrolKey(strand, device("eve"), paper.PublicKey(), true)), failure.InviteInvalid)
	w.is(w.do("eve's other", Redeem(paper, key("new"), "")), failure.InviteInvalid)
	if outline, _ := w.roster().Outline(device("eve"), false); bytes.Contains(outline, []byte(`"Keys"`)) {
		t.Errorf("another member's outline has the key: %s", outline)
	}
	result, err := w.apply("root", KeepingKeys(removal("ben")))
	if w.ok(err); len(LeftBy(result).RecoveryKeys) != 1 || LeftBy(result).RecoveryKeys[0].ID != id {
		t.Errorf("the remover was told %s", result)
	}
	w.ok(w.redeem("new", paper))
}

func TestAMembersDeviceUsesOnlyItsOwnMembersKeyAndNotItsOwn(t *testing.T) {
	w := newWorld(t)
	w.join("ben", "write")
	w.join("eve", "write")
	paper, _ := w.enrol("ben", true)
	w.ok(w.redeem("new", w.link("root", Offer{Kind: NewDevice, For: "ben"})))
	w.ok(w.redeem("eve", paper))
	w.ok(w.redeem("ben", paper))
	w.holds("ben", "write")
	w.ok(w.redeem("new", paper))
	w.is(w.do("ben", SetAlias("x")), failure.Removed)
	w.is(w.redeem("third", paper), failure.InviteUsed)
}

// After a recovery has lost a key's record, another member who has seen it can enrol it.
func TestACopiedRecordPutsNobodyInAnotherMembersPlace(t *testing.T) {
	w := newWorld(t)
	w.join("ben", "write")
	w.join("eve", "write")
	paper := invite.Link{Strand: strand, Key: key("paper")}
	w.ok(w.do("eve", EnrolKey(strand, device("ben"), paper.PublicKey(), true)))
	w.is(w.redeem("new", paper), failure.InviteInvalid)
	w.is(w.do("eve", encode(&rosterpb.Op{Change: &rosterpb.Op_EnrolKey{EnrolKey: &PersonalKey{Id: "short"}}})), failure.Invalid)
}

func TestAnAdminsPersonalKeyRecoversNothingAndSparesTheOnlyStorage(t *testing.T) {
	w := newWorld(t)
	paper, _ := w.enrol("root", true)
	if w.roster().MayRecover([32]byte(paper.PublicKey())) {
		t.Error("it may recover the strand")
	}
	w.is(w.redeem("new", paper), failure.Invalid)
}

func TestReturnsCannotFillTheRoster(t *testing.T) {
	w := newWorld(t)
	w.join("1", "read")
	for n := 1; n < maxDevicesEver; n++ {
		paper, _ := w.enrol(fmt.Sprint(n), true)
		w.ok(w.redeem(fmt.Sprint(n+1), paper))
	}
	paper, _ := w.enrol(fmt.Sprint(maxDevicesEver), true)
	w.is(w.redeem("one more", paper), failure.TooLarge)
}

func record(id string, check []byte, forAll bool) []byte {
	return encode(&rosterpb.Op{Change: &rosterpb.Op_EnrolKey{EnrolKey: &PersonalKey{Id: id, Check: check, ForAll: forAll}}})
}

func TestAKeysIDCannotHideThatAStolenLinkWasUsed(t *testing.T) {
	w := newWorld(t)
	stolen := w.link("root", member("write"))
	w.ok(w.redeem("eve", stolen))
	_ = w.do("eve", record(stolen.ID(), make([]byte, 32), true))
	w.is(w.do("root", Revoke(stolen.ID())), failure.InviteUsed)
}

func TestARevokedKeyDoesNotWorkByACheckThatIsFiledUnderAnotherID(t *testing.T) {
	w := newWorld(t)
	w.join("eve", "write")
	paper, id := w.enrol("eve", true)
	w.ok(w.do("eve", record("aaaaaaaaaaaaaaaa", invite.PersonalCheck(strand, device("eve"), paper.PublicKey()), false)))
	w.ok(w.do("root", Revoke(id)))
	w.is(w.redeem("new", paper), failure.InviteInvalid)
}

func TestAnEarlierUseOfAKeyDoesNotShieldALaterOne(t *testing.T) {
	w := newWorld(t)
	w.join("ben", "write")
	first, _ := w.enrol("ben", false)
	w.ok(w.redeem("new", first))
	w.ok(w.redeem("ben", w.link("root", Offer{Kind: NewDevice, For: "ben"}))) // it has turned up, and is then stolen
	thiefs, _ := w.enrol("ben", true)
	w.ok(w.do("ben", KeepingKeys(removal("ben"))))
	w.ok(w.do("root", removal("ben")))
	w.is(w.redeem("thief", thiefs), failure.InviteInvalid)
}

func TestWhoeverRemovesAVoterThatAKeyHasJustReplacedIsTold(t *testing.T) {
	w := newWorld(t)
	w.join("ben", "write,storage")
	paper, _ := w.enrol("ben", true)
	w.seated[device("ben")] = true
	w.ok(w.redeem("thief", paper))
	delete(w.seated, device("ben"))
	w.is(w.do("root", removal("ben")), failure.InviteUsed)
	result, err := w.apply("root", KeepingKeys(removal("ben")))
	if w.ok(err); LeftBy(result).ReplacedBy != device("thief").String() || len(w.roster().Leaving()) > 0 {
		t.Errorf("the remover was told %s, and %v are still leaving", result, w.roster().Leaving())
	}
}
