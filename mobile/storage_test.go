package mobile_test

import (
	"encoding/json"
	"errors"
	"fmt"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/strandline/strandline"
	"github.com/strandline/strandline/internal/network/datagram/porttest"
	"github.com/strandline/strandline/mobile"
)

func decode[T any](text string, err error) (v T) {
	check(err)
	check(json.Unmarshal([]byte(text), &v))
	return v
}

func awaitVoters(t *testing.T, s *mobile.Strand, count int) {
	t.Helper()
	for giveUp := time.Now().Add(patience * time.Millisecond); len(decode[strandline.Status](s.StatusJSON()).Storage) != count; time.Sleep(10 * time.Millisecond) {
		if time.Now().After(giveUp) {
			t.Fatal("there were never", count, "voters")
		}
	}
}

// addHost has a new host store the pair's strand.
func (p pair) addHost(t *testing.T) *strandline.Node {
	relays := decode[[]string](p.server.RelaysJSON())
	host := must(strandline.Open(strandline.Config{Dir: t.TempDir(), Host: true, Relays: relays, RelayedOnly: true}))
	t.Cleanup(func() { _ = host.Close() })
	check(p.server.AddHost(host.HostAddress()))
	return host
}

func TestAStoringPhoneVouchesForItsDiskOnlyIfItsAppSaysSo(t *testing.T) {
	for _, proof := range []string{"none", "trust", "a seal"} {
		t.Run(proof, func(t *testing.T) {
			t.Setenv("RUNTIME_DIRECTORY", filepath.Join(t.TempDir(), "none")) // a phone has no memory that outlasts an app
			relayConfig := strandline.RelayConfig{Dir: t.TempDir(), Listen: porttest.Address(t)}
			relay := must(strandline.StartRelay(relayConfig))
			t.Cleanup(func() { _ = relay.Close() })
			config := &mobile.Config{Dir: t.TempDir(), Relays: relay.Address(), RelayedOnly: true, TrustDisk: proof == "trust"}
			phone := must(mobile.Open(config))
			t.Cleanup(func() { _ = phone.Close() })
			p := pair{server: must(phone.Create("jar", nil))}
			write := func() error {
				return errOf(must(phone.Strand("jar")).Commit(mobile.NewBatch().Add(sql("CREATE TABLE IF NOT EXISTS jar(coins)"))))
			}
			p.addHost(t)
			away := p.addHost(t)
			awaitVoters(t, p.server, 3)
			check(write())
			check(away.Close())
			if proof == "a seal" {
				phone.Suspend() // an app is closed from the background
				check(phone.Close())
			} else {
				time.Sleep(2 * time.Second) // for its mark, since it will leave no last one
				check(errors.Join(relay.Close(), phone.Close()))
				relay = must(strandline.StartRelay(relayConfig))
			}

			phone = must(mobile.Open(config))
			if proof == "none" {
				wantCode(t, write(), "no_quorum")
				must(phone.Call("POST", "/v1/vouch", ""))
			}
			for giveUp := time.Now().Add(patience * time.Millisecond); write() != nil; {
				if time.Now().After(giveUp) {
					t.Fatal("the phone never voted again")
				}
			}
		})
	}
}

func TestRelaysAndHosts(t *testing.T) {
	p := startPair(t)
	spare := must(strandline.StartRelay(strandline.RelayConfig{Dir: t.TempDir(), Listen: "127.0.0.1:0"}))
	t.Cleanup(func() { _ = spare.Close() })
	wantCode(t, errOf(p.phone.AddRelay(spare.Address())), "forbidden")
	must(p.server.AddRelay(spare.Address()))
	equal(t, decode[[]string](p.server.RelaysJSON())[1], spare.Address())
	must(p.server.RemoveRelay(spare.Address()))
	equal(t, len(decode[[]string](p.server.RelaysJSON())), 1)

	wantCode(t, p.server.AddHost("nonsense"), "invalid")
	host := p.addHost(t)
	equal(t, decode[[]string](p.server.HostsJSON())[0], host.Device())
	must(p.server.RemoveHost(host.Device()))
	equal(t, must(p.server.HostsJSON()), "[]")
}

func TestListingInvitations(t *testing.T) {
	p := startPair(t)
	equal(t, must(p.server.InvitationsJSON(mobile.ReadFresh)), "[]")
	made := must(p.server.Invite(nil))
	equal(t, decode[[]strandline.Invitation](p.phone.InvitationsJSON(mobile.ReadFresh))[0].ID, made.ID)
}

func TestALostPhoneIsReplacedWithItsRecoveryKey(t *testing.T) {
	p := startPair(t)
	p.addHost(t)
	p.addHost(t)
	awaitVoters(t, p.server, 3)
	shown := p.server.NextRecoveryKey()
	key, lost := must(p.server.NewRecoveryKey()), p.serverNode.Device()
	equal(t, key.Key == shown && p.server.NextRecoveryKey() != shown, true)
	check(p.serverNode.Close())

	replacement := must(open(t, t.TempDir(), "").JoinWithRecoveryKey(must(p.phone.Address()), key.Key))
	must(replacement.NameDevice("", "new phone"))
	check(replacement.WaitReady(patience, nil))
	for _, m := range decode[[]strandline.Member](replacement.MembersJSON(mobile.ReadFresh)) {
		for _, d := range m.Devices {
			equal(t, d.Removed, d.ID == lost)
			equal(t, d.Name == "new phone", m.Can == "admin" && d.ID != lost)
		}
	}
	must(replacement.Remove("ben"))
}

func TestExportAndRecoverWithNoMajority(t *testing.T) {
	p := startPair(t)
	must(p.server.Grant("ben", "admin"))
	must(p.phone.Exec(take(3)))
	equal(t, coins(p.phone, mobile.ReadFresh), 7)
	check(p.serverNode.Close())

	path := filepath.Join(t.TempDir(), "jar.db")
	equal(t, must(p.phone.Export(path, mobile.ReadStale, patience)).Stale, true)
	equal(t, coins(must(p.phoneNode.Create("copy", &mobile.CreateOptions{From: path})), mobile.ReadFresh), 7)
	equal(t, decode[[]strandline.Finding](p.phone.DoctorJSON())[0].Severity, strandline.Problem)

	wantCode(t, errOf(p.phone.RecoverWithKey("ABCD", patience)), "invite_invalid")
	equal(t, strings.Contains(must(p.phone.Recover(2*patience)).Warning, "is lost"), true)
	must(p.phone.Exec(take(1)))
	equal(t, coins(p.phone, mobile.ReadFresh), 6)
}

func TestANewPhoneRecoversFromABackup(t *testing.T) {
	p, path := startPair(t), filepath.Join(t.TempDir(), "jar.backup")
	key := must(p.server.NewRecoveryKey()).Key
	must(p.phone.Commit(mobile.NewBatch().Add(take(3))))
	wantCode(t, errOf(p.phone.Backup(path, mobile.ReadFresh, patience)), "forbidden")
	wantCode(t, errOf(p.server.Backup(path, "soon", patience)), "invalid")
	stamp := must(p.server.Backup(path, mobile.ReadFresh, patience))

	fresh := open(t, t.TempDir(), "")
	wantCode(t, errOf(fresh.ReadBackupJSON(path+"2", patience)), "invalid")
	held := decode[strandline.Backup](fresh.ReadBackupJSON(path, patience))
	equal(t, fmt.Sprint(held.Name, " ", held.Position, " ", len(held.Members)), fmt.Sprint("jar ", stamp.Position, " 2"))

	check(errors.Join(p.serverNode.Close(), p.phoneNode.Close()))
	options := fmt.Sprintf(`{"recovery_key": %q, "lost": ["founder", "ben"]`, key)
	for _, refused := range []string{options, options + "}", options + `, "confirm_members": true, "overule": true}`} {
		wantCode(t, errOf(fresh.RecoverFrom("jar", path, refused, patience)), "invalid")
	}
	const longEnough = 120_000 // it waits several times for the dead
	equal(t, must(fresh.RecoverFrom("jar", path, options+`, "confirm_members": true}`, longEnough)).Adopted, stamp.Position)
	equal(t, coins(must(fresh.Strand("jar")), mobile.ReadFresh), 7)
}

func TestAPhoneReturnsWithItsKeyForAllStrands(t *testing.T) {
	relay := must(strandline.StartRelay(strandline.RelayConfig{Dir: t.TempDir(), Listen: "127.0.0.1:0"}))
	t.Cleanup(func() { _ = relay.Close() })
	open := func() *mobile.Node {
		phone := must(mobile.Open(&mobile.Config{Dir: t.TempDir(), Relays: relay.Address(), RelayedOnly: true}))
		t.Cleanup(func() { _ = phone.Close() })
		return phone
	}
	admin, lost, next, key := must(open().Create("jar", nil)), open(), open(), mobile.DraftRecoveryKey()
	must(lost.Join(must(admin.Invite(nil)).Link, "ben"))
	if made := decode[strandline.KeyForAll](lost.CommitRecoveryKeyJSON(key)); len(made.Strands) != 1 || !made.Strands[0].Done {
		t.Fatalf("making the key gave %+v", made.Strands)
	}
	if removal := decode[strandline.Removal](admin.RemoveJSON(lost.Device(), false)); len(removal.RecoveryKeys) != 1 {
		t.Fatalf("the removal gave %+v", removal)
	}
	wantCode(t, errOf(next.JoinAllJSON("no pool", key, true)), "invalid")
	back := must(next.JoinWithRecoveryKey(must(admin.Address()), key))
	must(back.Rename("", "Benedict"))
	must(back.Leave())
	must(admin.EraseNames("Benedict"))
}
