package mobile_test

import (
	"encoding/json"
	"fmt"
	"testing"

	"github.com/strandline/strandline/mobile"
)

// field calls a route, and returns one field of its reply.
func field(n *mobile.Node, method, path, body, name string) string {
	var reply map[string]any
	check(json.Unmarshal([]byte(must(n.Call(method, path, body))), &reply))
	return fmt.Sprint(reply[name])
}

const jar = "/v1/strands/jar"

func TestAnAppJoinsAndPaysByCallAlone(t *testing.T) {
	p := startPair(t)
	phone := open(t, t.TempDir(), "")
	link := field(p.serverNode, "POST", jar+"/invitations", "", "link")
	must(phone.Call("POST", "/v1/join", fmt.Sprintf(`{"link": %q}`, link)))
	for range 2 {
		equal(t, must(phone.Call("POST", jar+"/expect", "")), "{}\n")
		must(phone.Call("POST", jar+"/sql", `{"sql": "UPDATE jar SET coins = coins - ?", "args": [3], "key": "once"}`))
	}
	phone.Suspend()
	id := field(phone, "POST", jar+"/outbox", `{"sql": "UPDATE jar SET coins = coins - 1"}`, "id")
	phone.Resume()
	equal(t, field(phone, "GET", jar+"/outbox/"+id+"/outcome", "", "state"), "committed")
	equal(t, field(phone, "POST", jar+"/sql", `{"sql": "SELECT coins FROM jar"}`, "rows"), "[[6]]")
}

func TestCallRefusesWithACode(t *testing.T) {
	p := startPair(t)
	for _, c := range []struct{ method, path, body, code string }{
		{"POST", jar + "/sql", `{"sql": "UPDATE jar SET coins = -1"}`, "rejected"},
		{"POST", jar + "/sql", `{"sql": `, "invalid"},
		{"GET", "/v1/strands/none", "", "not_found"},
		{"GET", "/debug/pprof/", "", "not_found"},
		{"GET", "v1/status", "", "invalid"},
		{"GET", "/v1//status", "", "invalid"},
		{"GET IT", "/v1/status", "", "invalid"},
		{"GET", "/%zz", "", "invalid"},
		{"POST", jar + "/watch", `{"sql": "SELECT coins FROM jar"}`, "invalid"},
		{"GET", jar + "/pages", "", "invalid"},
	} {
		t.Run(c.method+c.path, func(t *testing.T) { wantCode(t, errOf(p.phoneNode.Call(c.method, c.path, c.body)), c.code) })
	}
	equal(t, coins(p.server, "fresh"), 10)
}

func TestAPhoneKeepsViewsByEitherCall(t *testing.T) {
	p := startPair(t)
	wantCode(t, p.phone.KeepViews("jar"), "invalid")
	check(p.phone.DropCopy())
	wantCode(t, errOf(p.phoneNode.Call("PUT", jar+"/copy", `{}`)), "invalid")
	equal(t, field(p.phoneNode, "PUT", jar+"/copy", `{"keep": ["strand_members"]}`, "kept"), "[strand_members]")
	check(p.phone.KeepViews(" jar, strand_members"))
	p.phoneNode.Suspend()
	equal(t, coins(p.phone, "stale"), 10)
	check(p.phone.KeepViews(""))
	equal(t, field(p.phoneNode, "GET", jar, "", "kept"), "[]")
}
