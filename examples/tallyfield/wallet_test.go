package main

import (
	"testing"
	"time"

	"github.com/strandline/strandline"
)

func TestAWalletThatWasEndedInMidJoinShowsTheCircleThatItJoinsNext(t *testing.T) {
	check := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	relay, err := strandline.StartRelay(strandline.RelayConfig{Dir: t.TempDir(), Listen: "127.0.0.1:0"})
	check(err)
	defer relay.Close()
	open := func(dir string) *wallet {
		w, err := openWallet("", strandline.Config{Dir: dir, Relays: []string{relay.Address()}, RelayedOnly: true})
		check(err)
		t.Cleanup(func() { _ = w.node.Close() })
		return w
	}
	found := func(name string) (*wallet, string) {
		w := open(t.TempDir())
		check(w.found(t.Context(), name, nil))
		invitation, err := w.circle().Invite(t.Context(), strandline.InviteOptions{})
		check(err)
		return w, invitation.Link
	}
	ada, unanswered := found("Ada")
	ben, link := found("Ben")
	ada.setOffline(true)

	dir := t.TempDir()
	dan, ended := open(dir), make(chan error, 1)
	go func() { ended <- dan.join(t.Context(), unanswered, "Dan") }()
	for len(dan.node.Strands()) == 0 && len(ended) == 0 {
		time.Sleep(time.Millisecond)
	}
	check(dan.node.Close())
	if <-ended == nil {
		t.Fatal("the join was answered")
	}

	if dan = open(dir); len(dan.node.Strands()) != 1 {
		t.Fatal("no join was left unfinished")
	}
	check(dan.join(t.Context(), link, "Dan"))
	if circle := dan.circle(); circle == nil || circle.ID() != ben.circle().ID() || len(dan.node.Strands()) != 1 {
		t.Errorf("the wallet shows %v, of %d circles", circle, len(dan.node.Strands()))
	}
}
