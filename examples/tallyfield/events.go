package main

import (
	"bytes"
	"context"
	_ "embed"
	"encoding/json"
	"errors"
	"io"
	"math"
	"strconv"
	"sync"
	"time"

	"golang.org/x/net/websocket"

	"github.com/strandline/strandline"
)

//go:embed ledger.sql
var ledgerQuery string

// checkEvery is how often an open page asks whether it is up to date, and how long it waits to hear.
const checkEvery = 2 * time.Second

// pageSize is how many payments or messages are shown at a time.
const pageSize = 8

// object is an event's JSON.
type object = map[string]any

// feed keeps one open page up to date.
type feed struct {
	*wallet
	page *websocket.Conn
}

func (f feed) send(event string, data any) {
	_ = websocket.JSON.Send(f.page, object{"event": event, "data": data}) // if the page has gone, reading from it ends
}

// serveEvents runs until the page goes or a source of events fails. The page then connects again.
func (w *wallet) serveEvents(page *websocket.Conn, phones []string) {
	f, circle := feed{w, page}, w.circle()
	f.send("hello", object{"phones": phones, "phone": w.label, "joined": circle != nil, "offline": w.offline.Load()})
	if circle == nil {
		return
	}
	ctx, cancel := context.WithCancel(page.Request().Context())
	defer cancel()
	go func() {
		_, _ = io.Copy(io.Discard, page) // the page sends nothing, so this only waits for it to close
		cancel()
	}()
	var sources sync.WaitGroup
	for _, source := range []func(context.Context, *strandline.Strand) error{f.watchLedger, f.watchOutbox, f.watchFreshness} {
		sources.Go(func() {
			if err := source(ctx, circle); err != nil && ctx.Err() == nil {
				f.send("problem", err.Error())
			}
			cancel()
		})
	}
	sources.Wait()
}

// before returns the seq below which the page wants a list to begin.
func (f feed) before(list string) int64 {
	seq, err := strconv.ParseInt(f.page.Request().FormValue(list), 10, 64)
	if err != nil {
		return math.MaxInt64
	}
	return seq
}

func (f feed) watchLedger(ctx context.Context, circle *strandline.Strand) error {
	query := strandline.SQL(ledgerQuery, f.before("payments"), f.before("messages"), pageSize+1)
	for result, err := range circle.Watch(ctx, query) {
		if errors.Is(err, strandline.ErrRemoved) {
			// A removed member keeps its copy, which will never change again.
			if err = f.sendLedger(circle.Query(ctx, query, strandline.Stale())); err == nil {
				<-ctx.Done()
			}
			return err
		}
		if err := f.sendLedger(result, err); err != nil {
			return err
		}
	}
	return nil
}

func (f feed) sendLedger(result *strandline.Result, err error) error {
	var ledger []byte
	if err == nil {
		err = result.Scan(&ledger)
	}
	if err == nil {
		ledger = bytes.ToValidUTF8(ledger, []byte("\uFFFD")) // any member can store other bytes, and a browser would close the socket
		f.send("ledger", object{"position": result.Position, "pageSize": pageSize, "ledger": json.RawMessage(ledger)})
	}
	return err
}

func (f feed) watchOutbox(ctx context.Context, circle *strandline.Strand) error {
	for writes, err := range circle.WatchOutbox(ctx) {
		if err != nil {
			return err
		}
		for i, w := range writes {
			switch w.State {
			case strandline.Undone: // which the page shows as declined
				writes[i].State, writes[i].Reason = strandline.Rejected, "an admin has put back an earlier ledger"
			case strandline.MaybeUndone: // only the ledger can tell, so the page leaves it to that
				writes[i].State = strandline.Committed
			default:
			}
		}
		f.send("outbox", writes)
	}
	return nil
}

// watchFreshness tells the page whether to trust what it shows. A live query reads the local replica, which can't know
// that it has been cut off. A fresh read succeeds only if a majority confirms that the replica is current.
func (f feed) watchFreshness(ctx context.Context, circle *strandline.Strand) error {
	tick := time.Tick(checkEvery)
	for {
		check, cancel := context.WithTimeout(ctx, checkEvery)
		_, err := circle.Query(check, strandline.SQL("SELECT 1"))
		cancel()
		status, statusErr := circle.Status(ctx)
		if statusErr != nil {
			return statusErr
		}
		f.send("fresh", object{
			"fresh": err == nil, "offline": f.offline.Load(), "voters": len(status.Storage), "removed": status.State == strandline.Removed,
		})
		select {
		case <-tick:
		case <-ctx.Done():
			return nil
		}
	}
}
