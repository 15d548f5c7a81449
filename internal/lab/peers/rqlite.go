package peers

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/lab/load"
)

// rqlite is a load.DB for one-shot payments only, since rqlite has no interactive transactions.
type rqlite struct {
	url  string
	http *http.Client
}

// DialRqlite reaches a node's HTTP API.
func DialRqlite(_ context.Context, address string, connections int) (Peer, error) {
	return &rqlite{"http://" + address, &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: connections}}}, onLoopback(address)
}

// Close ends the connections.
func (r *rqlite) Close() { r.http.CloseIdleConnections() }

// Batch implements load.DB.
func (r *rqlite) Batch(ctx context.Context, statements []load.Statement) error {
	_, err := r.post(ctx, "/db/execute?transaction", statements...)
	return err
}

// Update implements load.DB by failing.
func (r *rqlite) Update(context.Context, func(load.Tx) error) error { return errors.ErrUnsupported }

// Query implements load.DB.
func (r *rqlite) Query(ctx context.Context, query load.Statement) ([][]any, error) {
	rows, err := r.post(ctx, "/db/query?level=none", query)
	for _, row := range rows {
		for i, value := range row {
			if n, ok := value.(float64); ok {
				row[i] = int64(n)
			}
		}
	}
	return rows, err
}

// post returns the rows of the last statement.
func (r *rqlite) post(ctx context.Context, path string, statements ...load.Statement) (rows [][]any, err error) {
	lists := make([][]any, len(statements))
	for i, s := range statements {
		lists[i] = append([]any{s.SQL}, s.Args...)
	}
	var reply struct {
		Error   string
		Results []struct {
			Error  string
			Values [][]any
		}
	}
	if err := r.exchange(ctx, path, lists, &reply); err != nil {
		return nil, err
	}
	for _, result := range reply.Results {
		rows, reply.Error = result.Values, reply.Error+result.Error
	}
	switch {
	case strings.Contains(reply.Error, "CHECK constraint"):
		return nil, failure.Rejected
	case reply.Error != "":
		return nil, fmt.Errorf("rqlite: %s", reply.Error)
	}
	return rows, nil
}

func (r *rqlite) exchange(ctx context.Context, path string, question, answer any) error {
	body, err := json.Marshal(question)
	if err != nil {
		return err
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, r.url+path, bytes.NewReader(body))
	if err != nil {
		return err
	}
	request.Header.Set("Content-Type", "application/json")
	response, err := r.http.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if body, err = io.ReadAll(response.Body); err != nil {
		return err
	}
	if response.StatusCode != http.StatusOK {
		return fmt.Errorf("rqlite: %s: %s", response.Status, body)
	}
	return json.Unmarshal(body, answer)
}
