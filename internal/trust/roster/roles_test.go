package roster

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/sql/caps"
	"github.com/strandline/strandline/internal/trust/invite"
)

func (w *world) setRole(role, can string) error {
	return w.do("root", SetRole(role, caps.MustParse(can)))
}

// The model keeps everyone's role outright, where the roster implies it for as long as it can.
func TestARoleReachesAllWhoHaveItAndNobodyElse(t *testing.T) {
	type holder struct{ role, can string }
	for seed := range uint64(40) {
		w, random := newWorld(t), rand.New(rand.NewPCG(seed, 0))
		pick := func(choices ...string) string { return choices[random.IntN(len(choices))] }
		roles, holders, links := map[string]string{DefaultRole: "write"}, map[string]holder{}, map[string]invite.Link{}
		for range 25 {
			name, role, can := pick("a", "b", "c", "d"), pick(DefaultRole, DefaultRole, "clerk"), pick("write", "read", "insert:pay")
			_, known := holders[name]
			link, invited := links[name]
			switch choice := random.IntN(10); {
			case choice == 0:
				w.ok(w.setRole(role, can))
				roles[role] = can
			case !known && choice == 1:
				links[name], holders[name] = w.link("root", Offer{Kind: NewHost}), holder{can: "read,storage"}
			case !known && choice < 6 && roles[role] != "":
				links[name], holders[name] = w.link("root", Offer{Kind: NewMember, Role: strings.TrimPrefix(role, DefaultRole)}), holder{role: role}
			case !known:
				links[name], holders[name] = w.link("root", member(can)), holder{can: can}
			case invited:
				w.ok(w.redeem(name, link))
				delete(links, name)
			case strings.Contains(holders[name].can, "storage"):
			case choice < 6 && roles[role] != "":
				w.ok(w.do("root", GrantRole(name, role)))
				holders[name] = holder{role: role}
			default:
				w.ok(w.do("root", Grant(name, caps.MustParse(can))))
				holders[name] = holder{can: can}
			}
			for name, h := range holders {
				if _, invited := links[name]; !invited {
					w.holds(name, h.can+roles[h.role])
				}
			}
		}
	}
}

func TestHostsDoNotFollowADefaultRoleThatCanOnlyRead(t *testing.T) {
	w := newWorldWith(t, caps.Of(caps.Read))
	w.ok(w.redeem("host", w.link("root", Offer{Kind: NewHost})))
	w.join("ada", "")
	if w.roster().listsRoles {
		t.Error("a strand that has used no role has a table of them")
	}
	w.ok(w.setRole(DefaultRole, "write"))
	w.holds("ada", "write")
	w.holds("host", "read,storage")
}

func TestARoleGivesNothingThatAGrantCouldNot(t *testing.T) {
	w := newWorld(t)
	w.ok(w.setRole("Board", "admin"))
	w.join("ada", "write,invite")
	w.is(w.do("ada", SetRole(DefaultRole, caps.Of(caps.Read))), failure.Forbidden)
	w.is(w.do("ada", GrantRole("ada", "board")), failure.Forbidden)
	w.refuses("ada", Offer{Kind: NewMember, Role: "board"}, failure.Forbidden)
	w.refuses("root", Offer{Kind: NewDevice, Role: "board"}, failure.Invalid)
	w.refuses("root", Offer{Kind: NewMember, Role: "bored"}, failure.NotFound)
	w.is(w.setRole("board", "admin,storage"), failure.Invalid)
	w.is(w.setRole("the board", "read"), failure.Invalid)

	outgrown := w.link("ada", Offer{Kind: NewMember})
	w.ok(w.setRole(DefaultRole, "write,schema"))
	w.is(w.redeem("ben", outgrown), failure.InviteInvalid)

	w.ok(w.do("root", GrantRole("ada", "board")))
	w.ok(w.do("root", GrantRole("root", "board")))
	w.is(w.setRole("board", "write"), failure.Forbidden)
	w.holds("ada", "admin")
}

func TestOnlyAnUnusedRoleCanBeDeleted(t *testing.T) {
	w := newWorld(t)
	for i := range maxRoles - 1 {
		w.ok(w.setRole(fmt.Sprint("r", i), "read"))
	}
	w.is(w.setRole("more", "read"), failure.TooLarge)
	link := w.link("root", Offer{Kind: NewMember, Role: "r0"})
	w.is(w.setRole("r0", ""), failure.Invalid)
	w.ok(w.redeem("ada", link))
	w.is(w.setRole("r0", ""), failure.Invalid)
	w.is(w.setRole(DefaultRole, ""), failure.Invalid)
	w.ok(w.do("root", Remove("ada")))
	w.ok(w.setRole("r0", ""))
	w.ok(w.setRole("more", "read"))
}

// The newcomer, who may be the inviter under another name, would gain whatever the role later does.
func TestAMemberInvitesOnlyToItsOwnRoleOrTheDefault(t *testing.T) {
	w := newWorld(t)
	w.ok(w.setRole("treasurer", "write,invite"))
	w.join("ada", "write,invite")
	w.refuses("ada", Offer{Kind: NewMember, Role: "treasurer"}, failure.Forbidden)
	w.ok(w.do("root", GrantRole("ada", "treasurer")))
	w.ok(w.redeem("ben", w.link("ada", Offer{Kind: NewMember, Role: "treasurer"})))
	w.ok(w.redeem("cy", w.link("ada", Offer{Kind: NewMember})))
}
