package main

import (
	"context"
	_ "embed"
	"encoding/json"
	"fmt"
	"net/http"
	"sync"
	"time"

	"github.com/strandline/strandline"
)

//go:embed ledger.sql
var ledgerQuery string

// checkEvery is how often an open page asks whether it is up to date, and how long it waits to hear.
const checkEvery = 2 * time.Second

// object is an event's JSON.
type object = map[string]any

// serveEvents keeps a page up to date with server-sent events.
func (w *wallet) serveEvents(rw http.ResponseWriter, r *http.Request, phones []string) {
	rw.Header().Set("Content-Type", "text/event-stream")
	var mu sync.Mutex
	send := func(event string, v any) {
		mu.Lock()
		defer mu.Unlock()
		data, _ := json.Marshal(v) // every event is plain data
		fmt.Fprintf(rw, "event: %s\ndata: %s\n\n", event, data)
		_ = http.NewResponseController(rw).Flush() // if the page has gone, the request's context ends
	}
	circle := w.circle()
	send("hello", object{"phones": phones, "phone": w.label, "joined": circle != nil, "offline": w.offline.Load()})
	if circle == nil {
		return
	}

	// When one source fails the reply ends, and the browser connects again.
	ctx, cancel := context.WithCancel(r.Context())
	defer cancel()
	var sources sync.WaitGroup
	for _, source := range []func(context.Context, *strandline.Strand, func(string, any)) error{watchLedger, watchOutbox, watchFreshness} {
		sources.Go(func() {
			if err := source(ctx, circle, send); err != nil && ctx.Err() == nil {
				send("problem", err.Error())
			}
			cancel()
		})
	}
	sources.Wait()
}

func watchLedger(ctx context.Context, circle *strandline.Strand, send func(string, any)) error {
	if err := circle.WaitReady(ctx, nil); err != nil {
		return err
	}
	for result, err := range circle.Watch(ctx, strandline.SQL(ledgerQuery)) {
		var ledger []byte
		if err == nil {
			err = result.Scan(&ledger)
		}
		if err != nil {
			return err
		}
		send("ledger", object{"position": result.Position, "ledger": json.RawMessage(ledger)})
	}
	return nil
}

func watchOutbox(ctx context.Context, circle *strandline.Strand, send func(string, any)) error {
	for writes, err := range circle.WatchOutbox(ctx) {
		if err != nil {
			return err
		}
		send("outbox", writes)
	}
	return nil
}

// watchFreshness tells the page whether to trust what it shows. A live query reads the local replica, which can't know
// that it has been cut off. A fresh read succeeds only if a majority confirms that the replica is current.
func watchFreshness(ctx context.Context, circle *strandline.Strand, send func(string, any)) error {
	tick := time.Tick(checkEvery)
	for {
		check, cancel := context.WithTimeout(ctx, checkEvery)
		_, err := circle.Query(check, strandline.SQL("SELECT 1"))
		cancel()
		send("fresh", err == nil)
		select {
		case <-tick:
		case <-ctx.Done():
			return nil
		}
	}
}
