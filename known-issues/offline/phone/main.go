// Phone is an app on the mobile package, driven by one JSON object a line on standard input.
package main

import (
	"bufio"
	"crypto/rand"
	"encoding/json"
	"fmt"
	"os"
	"sync"

	"github.com/strandline/strandline/mobile"
)

type request struct {
	N                         int
	Op, SQL, Key, Level, Link string
	Name, Strand              string
	More                      []string
	Blob                      int
	Expires, Millis           int64
	On                        bool
}

var out sync.Mutex

func say(v map[string]any) {
	line, _ := json.Marshal(v)
	out.Lock()
	defer out.Unlock()
	fmt.Println(string(line))
}

func table(r *mobile.Result) map[string]any {
	rows := [][]any{}
	for i := range r.RowCount() {
		var row []any
		for c := range r.ColumnCount() {
			var v any
			switch kind, _ := r.Type(i, c); kind {
			case "integer":
				v, _ = r.Integer(i, c)
			case "text":
				v, _ = r.Text(i, c)
			}
			row = append(row, v)
		}
		rows = append(rows, row)
	}
	s := r.Stamp()
	return map[string]any{"rows": rows, "position": s.Position, "queued": s.Queued, "lacks": s.LacksOwnWrites}
}

type listener struct{ name string }

func (l listener) OnResult(r *mobile.Result) { say(map[string]any{"event": l.name, "value": table(r)}) }
func (l listener) OnError(text string)       { say(map[string]any{"event": l.name, "error": text}) }

type logger struct{}

func (logger) Log(line string) { fmt.Fprintln(os.Stderr, line) }

func handle(node *mobile.Node, r request) (any, error) {
	switch r.Op {
	case "join":
		_, err := node.Join(r.Link, r.Name)
		return nil, err
	case "join-no-copy":
		_, err := node.JoinWithoutCopy(r.Link, r.Name)
		return nil, err
	case "suspend":
		node.Suspend()
		return nil, nil
	case "resume":
		node.Resume()
		return nil, nil
	case "sync":
		return nil, node.SyncOnce(r.Millis)
	case "metered":
		node.NetworkChanged(r.On)
		return nil, nil
	case "forget":
		return nil, node.Forget(r.Strand)
	case "close":
		return nil, node.Close()
	}
	s, err := node.Strand(r.Strand)
	if err != nil {
		return nil, err
	}
	return handleStrand(s, r)
}

func handleStrand(s *mobile.Strand, r request) (any, error) {
	statement := mobile.NewStatement(r.SQL)
	if r.Blob > 0 {
		blob := make([]byte, r.Blob)
		rand.Read(blob)
		statement.BindBlob(blob)
	}
	batch := mobile.NewBatch().Add(statement)
	for _, more := range r.More {
		batch.Add(mobile.NewStatement(more))
	}
	batch.Key, batch.ExpiresUnixMillis = r.Key, r.Expires
	switch r.Op {
	case "ready":
		return nil, s.WaitReady(r.Millis, nil)
	case "status":
		text, err := s.StatusJSON()
		return json.RawMessage(text), err
	case "drop":
		return nil, s.DropCopy()
	case "queue":
		return s.Queue(batch)
	case "commit":
		c, err := s.Commit(batch)
		if err != nil {
			return nil, err
		}
		return c.Position, nil
	case "query":
		result, err := s.Query(statement, r.Level)
		if err != nil {
			return nil, err
		}
		return table(result), nil
	case "watch":
		watch := s.Watch
		if r.Level == mobile.ReadWithQueued {
			watch = s.WatchWithQueued
		}
		_, err := watch(statement, listener{r.Name})
		return nil, err
	case "outbox":
		o, err := s.Outbox()
		writes := []map[string]any{}
		for i := 0; err == nil && i < o.Count(); i++ {
			w, _ := o.Write(i)
			writes = append(writes, map[string]any{"id": w.ID, "key": w.Key, "state": w.State, "position": w.Position, "code": w.Code, "reason": w.Reason})
		}
		return writes, err
	}
	return nil, fmt.Errorf("no operation %q", r.Op)
}

func must(err error) {
	if err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(2)
	}
}

// The arguments are the data folder, and what to do straight after Open: "suspend" or "metered".
func main() {
	config := &mobile.Config{Dir: os.Args[1], RelayedOnly: true, Logger: logger{}}
	_, _ = fmt.Sscan(os.Getenv("TIMEOUT_MILLIS"), &config.TimeoutMillis) // unset, it is the default
	node, err := mobile.Open(config)
	must(err)
	for _, first := range os.Args[2:] {
		_, err := handle(node, request{Op: first, On: true})
		must(err)
	}
	lines := bufio.NewScanner(os.Stdin)
	lines.Buffer(nil, 64<<20)
	for lines.Scan() {
		r := request{Strand: "dev"}
		must(json.Unmarshal(lines.Bytes(), &r))
		go func() {
			if value, err := handle(node, r); err != nil {
				say(map[string]any{"n": r.N, "error": err.Error()})
			} else {
				say(map[string]any{"n": r.N, "value": value})
			}
		}()
	}
	node.Close()
}
