// Tallyfield is a mutual-credit wallet, as a web page on Strandline's public API.
//
// With no flags it starts a village to play in: a relay, three members' phones and a new phone, all in this process.
// With -data it is one wallet that lasts.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"net"
	"net/http"
	"os"
	"os/signal"
	"strings"
	"syscall"
	"time"

	"github.com/strandline/strandline"
)

func main() {
	dir := flag.String("data", "", "run one wallet that keeps its data in this `folder`, in place of the village")
	relays := flag.String("relay", "", "with -data, the relay `addresses`, separated by commas, for a circle that you start")
	listen := flag.String("listen", "127.0.0.1:0", "the page's `address`")
	flag.Parse()

	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := run(ctx, *dir, strings.Fields(strings.ReplaceAll(*relays, ",", " ")), *listen)
	stop()
	if err != nil {
		fmt.Fprintln(os.Stderr, "tallyfield:", err)
		os.Exit(1)
	}
}

func run(ctx context.Context, dir string, relays []string, listen string) error {
	if dir != "" {
		w, err := openWallet("wallet", strandline.Config{Dir: dir, Relays: relays})
		if err != nil {
			return err
		}
		return errors.Join(serve(ctx, dir, listen, w), w.node.Close())
	}
	v, err := startVillage(ctx)
	if err != nil {
		return err
	}
	return errors.Join(serve(ctx, v.dir, listen, v.wallets...), v.close())
}

// serve shows the wallets until ctx ends.
func serve(ctx context.Context, dir, listen string, wallets ...*wallet) error {
	listener, secret, err := listenForPage(ctx, dir, listen)
	if err != nil {
		return err
	}
	server := &http.Server{
		Handler:           http.StripPrefix("/"+secret, site(wallets)),
		ReadHeaderTimeout: 10 * time.Second,
		BaseContext:       func(net.Listener) context.Context { return ctx },
	}
	context.AfterFunc(ctx, func() { _ = server.Close() })

	fmt.Printf("Open http://%s/%s/%s/\n", listener.Addr(), secret, wallets[0].label)
	if err := server.Serve(listener); !errors.Is(err, http.ErrServerClosed) {
		return err
	}
	return nil
}
