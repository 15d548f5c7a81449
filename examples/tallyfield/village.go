package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/strandline/strandline"
)

// village is a whole network on loopback, in a temporary folder. Ada, Ben and Cleo each store the strand, so payments
// go on while any one of them is offline. The fourth phone has joined nothing.
type village struct {
	dir     string
	relay   *strandline.Relay
	wallets []*wallet
}

var villagers = []string{"Ada", "Ben", "Cleo"}

func startVillage(ctx context.Context) (*village, error) {
	dir, err := os.MkdirTemp("", "tallyfield")
	if err != nil {
		return nil, err
	}
	v := &village{dir: dir}
	for _, step := range []func(context.Context) error{v.openPhones, v.formCircle, v.trade, v.awaitVoters} {
		if err := step(ctx); err != nil {
			return nil, errors.Join(err, v.close())
		}
	}
	return v, nil
}

func (v *village) openPhones(context.Context) (err error) {
	if v.relay, err = strandline.StartRelay(strandline.RelayConfig{Dir: filepath.Join(v.dir, "relay"), Listen: "127.0.0.1:0"}); err != nil {
		return err
	}
	for _, name := range append(villagers, "New phone") {
		label := strings.ToLower(strings.ReplaceAll(name, " ", "-"))
		w, err := openWallet(label, strandline.Config{Dir: filepath.Join(v.dir, label), Relays: []string{v.relay.Address()}, Listen: "127.0.0.1:0"})
		if err != nil {
			return err
		}
		v.wallets = append(v.wallets, w)
	}
	return nil
}

func (v *village) formCircle(ctx context.Context) error {
	ada := v.wallets[0]
	if err := ada.found(ctx, villagers[0], nil); err != nil {
		return err
	}
	for i, name := range villagers[1:] {
		invitation, err := ada.circle().Invite(ctx, strandline.InviteOptions{Can: memberCan + ",storage"})
		if err != nil {
			return err
		}
		if err := v.wallets[i+1].join(ctx, invitation.Link, name); err != nil {
			return fmt.Errorf("%s joins: %w", name, err)
		}
	}
	for _, w := range v.wallets[:len(villagers)] {
		if err := ada.setCredit(ctx, w.circle().Member(), 200); err != nil {
			return err
		}
	}
	return nil
}

// trade gives the ledger a past.
func (v *village) trade(ctx context.Context) error {
	ada, ben, cleo := v.wallets[0].circle(), v.wallets[1].circle(), v.wallets[2].circle()
	const pay, say = "INSERT INTO pay(id, payee, amount, memo) VALUES (uuid7(), ?, ?, ?)", "INSERT INTO say(id, body) VALUES (uuid7(), ?)"
	for _, step := range []struct {
		by *strandline.Strand
		do strandline.Statement
	}{
		{ben, strandline.SQL(pay, ada.Member(), 85, "Bicycle repair")},
		{ada, strandline.SQL(pay, cleo.Member(), 24, "Sourdough and eggs")},
		{cleo, strandline.SQL(pay, ben.Member(), 40, "Pruning the apple trees")},
		{cleo, strandline.SQL(say, "Plums are ripe. 6 a basket, or pick your own for 3.")},
		{ben, strandline.SQL(say, "I'm taking the van to town on Friday. Anyone need a lift?")},
	} {
		if _, err := step.by.Batch(ctx, []strandline.Statement{step.do}); err != nil {
			return err
		}
	}
	return nil
}

// awaitVoters waits until Ben and Cleo vote. Until then, Ada going offline would stop everyone.
func (v *village) awaitVoters(ctx context.Context) error {
	for ; ctx.Err() == nil; time.Sleep(20 * time.Millisecond) {
		if status, err := v.wallets[0].circle().Status(ctx); err != nil || len(status.Storage) == len(villagers) {
			return err
		}
	}
	return ctx.Err()
}

func (v *village) close() (err error) {
	for _, w := range v.wallets {
		err = errors.Join(err, w.node.Close())
	}
	if v.relay != nil {
		err = errors.Join(err, v.relay.Close())
	}
	return errors.Join(err, os.RemoveAll(v.dir))
}
