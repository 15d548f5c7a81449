// Tallyfield is a mutual-credit wallet, as static files on Strandline's npm package.
//
// With no flags it starts a village to play in: a relay, three members' computers, two hosts and a server for the
// files, all in this process. With -out it only writes the files.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/signal"
	"path/filepath"
	"strings"
	"syscall"

	"github.com/strandline/strandline"
)

func main() {
	out := flag.String("out", "", "write the wallet's files to this `folder`, for any web server, in place of starting the village")
	pool := flag.String("pool", "", "with -out, let members start circles on the pool at this `address`, and return to them by a paper key")
	push := flag.String("push-origin", "", "let the village notify payees through the push services at these `origins`, separated by spaces")
	flag.Parse()

	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := run(ctx, *out, *pool, strings.Fields(*push))
	stop()
	if err != nil {
		fmt.Fprintln(os.Stderr, "tallyfield:", err)
		os.Exit(1)
	}
}

func run(ctx context.Context, out, pool string, pushOrigins []string) error {
	fmt.Fprintln(os.Stderr, "Building the wallet. The first time, that may take a minute.")
	if out != "" {
		return buildSite(ctx, out, pool)
	} else if pool != "" {
		return errors.New("-pool goes with -out")
	}
	v, err := startVillage(ctx, pushOrigins...)
	if err != nil {
		return err
	}
	return errors.Join(play(ctx, v), v.close())
}

// play prints a link for each phone, and serves the wallet until ctx ends.
// A browser keeps each port's data apart, so one can stand for all the phones.
func play(ctx context.Context, v *village) error {
	site := filepath.Join(v.dir, "site")
	if err := buildSite(ctx, site, ""); err != nil {
		return err
	}
	for i, name := range append(villagers, "A newcomer") {
		page, err := serveSite(ctx, site)
		if err != nil {
			return err
		}
		invitation, err := v.circles[i%len(villagers)].Invite(ctx, strandline.InviteOptions{Device: i < len(villagers), Page: page})
		if err != nil {
			return err
		}
		fmt.Printf("\n%s's phone:\n%s\n", name, invitation.Link)
	}
	fmt.Println("\nOpen any of those links. Ada is the admin. The village lasts until you press Ctrl-C.")
	<-ctx.Done()
	return nil
}
