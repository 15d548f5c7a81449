package main

import (
	"context"
	"embed"
	"encoding/json"
	"errors"
	"io/fs"
	"net/http"
	"strings"
	"time"

	"golang.org/x/net/websocket"

	"github.com/strandline/strandline"
)

//go:embed web
var web embed.FS

// site serves each wallet's page under its label.
func site(wallets []*wallet) http.Handler {
	files, _ := fs.Sub(web, "web") // fails only for a malformed name
	var labels []string
	for _, w := range wallets {
		labels = append(labels, w.label)
	}
	mux := http.NewServeMux()
	for _, w := range wallets {
		root := "/" + w.label
		mux.Handle("GET "+root+"/", http.StripPrefix(root, http.FileServerFS(files)))
		mux.Handle("GET "+root+"/events", websocket.Handler(func(page *websocket.Conn) { w.serveEvents(page, labels) }))
		mux.HandleFunc("POST "+root+"/{action}", w.serveAction)
	}
	return http.NewCrossOriginProtection().Handler(mux)
}

// form has the fields of every action.
type form struct {
	ID, Name, Link, Member, Text string
	Amount                       int64
	Offline                      bool
}

func (w *wallet) serveAction(rw http.ResponseWriter, r *http.Request) {
	ctx, cancel := context.WithTimeout(r.Context(), time.Minute)
	defer cancel()
	var (
		f     form
		reply string
	)
	err := json.NewDecoder(http.MaxBytesReader(rw, r.Body, 64<<10)).Decode(&f)
	if err == nil {
		reply, err = w.act(ctx, r.PathValue("action"), f)
	}
	switch {
	case errors.Is(err, strandline.ErrUnknownOutcome) || err != nil && ctx.Err() != nil:
		http.Error(rw, "That may or may not have been done: "+err.Error(), http.StatusServiceUnavailable)
	case errors.Is(err, strandline.ErrNoQuorum):
		http.Error(rw, "That wasn’t done, as too few of the hosts or wallets that keep the ledger are online. Try again when they are.", http.StatusBadRequest)
	case err != nil:
		http.Error(rw, err.Error(), http.StatusBadRequest)
	default:
		rw.Header().Set("Content-Type", "text/plain; charset=utf-8")
		_, _ = rw.Write([]byte(reply))
	}
}

func (w *wallet) act(ctx context.Context, action string, f form) (reply string, err error) {
	switch circle := w.circle(); {
	case circle == nil && action == "found":
		return "", w.found(ctx, f.Name, hostAddresses(f.Text))
	case circle == nil && action == "join":
		return "", w.join(ctx, f.Link, f.Name)
	case circle == nil:
		return "", errors.New("join a circle first")
	case action == "pay":
		return w.pay(ctx, f.ID, f.Member, f.Amount, f.Text)
	case action == "say":
		return w.say(ctx, f.ID, f.Text)
	case action == "dismiss":
		return "", circle.Dismiss(f.ID)
	case action == "credit":
		return "", w.setCredit(ctx, f.Member, f.Amount)
	case action == "invite":
		invitation, err := circle.Invite(ctx, strandline.InviteOptions{})
		return invitation.Link, err
	case action == "host":
		return "", circle.AddHost(ctx, f.Text)
	case action == "signal":
		w.setOffline(f.Offline)
		return "", nil
	default:
		return "", errors.New("this wallet can't do that")
	}
}

// hostAddresses splits pasted text where each address begins, since one may be wrapped over several lines.
func hostAddresses(text string) (addresses []string) {
	for word := range strings.FieldsSeq(text) {
		if len(addresses) == 0 || strings.HasPrefix(word, "host:") {
			addresses = append(addresses, "")
		}
		addresses[len(addresses)-1] += word
	}
	return addresses
}
