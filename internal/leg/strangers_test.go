package leg

import (
	"testing"
	"time"
)

func TestFewStrangersAreLetInAtOnce(t *testing.T) {
	accepted := make(chan Conn, 1)
	_, server := listen(t, 1, Gate{Known: func(name string) bool { return name == "friend" }, Accept: func(c Conn) { accepted <- c }})
	client, _ := listen(t, 2, Gate{})
	call := func(name string) (Conn, error) {
		server.Name = name
		if _, err := client.dialQUIC(t.Context(), server); err != nil {
			return nil, err
		}
		return <-accepted, nil
	}
	var strangers []Conn
	for range maxStrangers {
		strangers = append(strangers, must(call("stranger")))
	}
	wantFull := func(when string) {
		t.Helper()
		if _, err := call("stranger"); !IsTurnedDown(err) {
			t.Fatalf("%s, one more stranger got %v", when, err)
		}
	}
	wantFull("at first")
	Vouch(must(call("friend")))
	wantFull("after a friend's call")

	Vouch(strangers[0])
	Vouch(strangers[0])
	must(call("stranger"))
	wantFull("after one was vouched for")

	strangers[1].Close(0)
	for _, err := call("stranger"); err != nil; _, err = call("stranger") {
		time.Sleep(strangerRest / 10)
	}
	wantFull("after one had left")
}
