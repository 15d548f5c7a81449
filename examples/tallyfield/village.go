package main

import (
	"context"
	"embed"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/strandline/strandline"
)

//go:embed migrations
var migrationFiles embed.FS

//go:embed plums.jpg
var plums []byte

func readMigrations() ([]strandline.Migration, error) {
	folder, _ := fs.Sub(migrationFiles, "migrations") // the name is valid
	return strandline.ReadMigrations(folder)
}

// memberCan is what a member starts with. The migrations grant the rest, and so confine it.
const memberCan = "insert:pay,insert:say,devices"

// village is a whole network on loopback, in a temporary folder. Ada, Ben and Cleo each have a computer. Ada's stores the
// strand, with two hosts. The others are confined, so they have no copy.
type village struct {
	dir         string
	pushOrigins []string
	relay       *strandline.Relay
	// nodes are those computers and then the hosts, and circles the strand on each computer.
	nodes   []*strandline.Node
	circles []*strandline.Strand
}

var villagers, hosts = []string{"Ada", "Ben", "Cleo"}, []string{"mill", "library"}

func startVillage(ctx context.Context, pushOrigins ...string) (*village, error) {
	dir, err := os.MkdirTemp("", "tallyfield")
	if err != nil {
		return nil, err
	}
	v := &village{dir: dir, pushOrigins: pushOrigins}
	for _, step := range []func(context.Context) error{v.openNodes, v.formCircle, v.trade, v.awaitVoters} {
		if err := step(ctx); err != nil {
			return nil, errors.Join(err, v.close())
		}
	}
	return v, nil
}

func (v *village) openNodes(context.Context) (err error) {
	config := strandline.RelayConfig{Dir: filepath.Join(v.dir, "relay"), Listen: "127.0.0.1:0"}
	config.Web.Listen = "127.0.0.1:0"
	if v.relay, err = strandline.StartRelay(config); err != nil {
		return err
	}
	for i, name := range slices.Concat(villagers, hosts) {
		node, err := strandline.Open(strandline.Config{
			Dir: filepath.Join(v.dir, name), Relays: []string{v.relay.Address()}, Listen: "127.0.0.1:0", PushOrigins: v.pushOrigins,
			Host: i >= len(villagers),
		})
		if err != nil {
			return err
		}
		v.nodes = append(v.nodes, node)
	}
	return nil
}

func (v *village) formCircle(ctx context.Context) error {
	migrations, err := readMigrations()
	if err != nil {
		return err
	}
	ada, err := v.nodes[0].Create(ctx, "tallyfield", strandline.CreateOptions{As: villagers[0], DefaultCan: memberCan})
	if err != nil {
		return err
	}
	v.circles = append(v.circles, ada)
	if _, err := ada.Migrate(ctx, migrations); err != nil {
		return err
	}
	for _, host := range v.nodes[len(villagers):] {
		if err := ada.AddHost(ctx, host.HostAddress()); err != nil {
			return err
		}
	}
	for i, name := range villagers[1:] {
		invitation, err := ada.Invite(ctx, strandline.InviteOptions{})
		if err != nil {
			return err
		}
		circle, err := v.nodes[i+1].Join(ctx, invitation.Link, strandline.JoinOptions{As: name})
		if err != nil {
			return fmt.Errorf("%s joins: %w", name, err)
		}
		v.circles = append(v.circles, circle)
	}
	_, err = ada.Exec(ctx, "INSERT INTO accounts(member, credit) SELECT id, 200 FROM people")
	return err
}

// trade gives the ledger a past.
func (v *village) trade(ctx context.Context) error {
	ada, ben, cleo := v.circles[0], v.circles[1], v.circles[2]
	const pay, say = "INSERT INTO pay(id, payee, amount, memo) VALUES (uuid7(), ?, ?, ?)", "INSERT INTO say(id, body) VALUES (uuid7(), ?)"
	const tell = "INSERT INTO tell(id, recipient, body) VALUES (uuid7(), ?, ?)"
	const offer = "INSERT INTO offer(id, title, price, bytes) VALUES (uuid7(), ?, ?, ?)"
	for _, step := range []struct {
		by *strandline.Strand
		do strandline.Statement
	}{
		{ben, strandline.SQL(pay, ada.Member(), 85, "Bicycle repair")},
		{ada, strandline.SQL(pay, cleo.Member(), 24, "Sourdough and eggs")},
		{cleo, strandline.SQL(pay, ben.Member(), 40, "Pruning the apple trees")},
		{cleo, strandline.SQL(say, "Plums are ripe. 6 a basket, or pick your own for 3.")},
		{ben, strandline.SQL(say, "I'm taking the van to town on Friday. Anyone need a lift?")},
		{ada, strandline.SQL(tell, ben.Member(), "Is there room in the van for two crates?")},
		{ben, strandline.SQL(tell, ada.Member(), "Plenty. I leave at nine.")},
		{ben, strandline.SQL(offer, "Oak stool", 35, nil)},
		{cleo, strandline.SQL(offer, "A basket of plums", 6, plums)},
	} {
		if _, err := step.by.Batch(ctx, []strandline.Statement{step.do}); err != nil {
			return err
		}
	}
	return nil
}

// awaitVoters waits until the hosts vote. Links then name all three.
func (v *village) awaitVoters(ctx context.Context) error {
	for ; ctx.Err() == nil; time.Sleep(20 * time.Millisecond) {
		if status, err := v.circles[0].Status(ctx); err != nil || len(status.Storage) == 1+len(hosts) {
			return err
		}
	}
	return ctx.Err()
}

func (v *village) close() (err error) {
	for _, node := range v.nodes {
		err = errors.Join(err, node.Close())
	}
	if v.relay != nil {
		err = errors.Join(err, v.relay.Close())
	}
	return errors.Join(err, os.RemoveAll(v.dir))
}
