package client

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strconv"

	"github.com/strandline/strandline"
	"github.com/strandline/strandline/internal/api/hrana"
	"github.com/strandline/strandline/internal/failure"
)

// Pipeline sends any Hrana requests. The reply has one response for each.
func (db *DB) Pipeline(ctx context.Context, p hrana.Pipeline, key string) (reply hrana.Reply, stamp strandline.Stamp, err error) {
	body, err := hrana.AppendPipeline(make([]byte, 0, 1024), p)
	if err != nil {
		return reply, stamp, failure.New(failure.Invalid, "%v", err)
	}
	r, err := http.NewRequestWithContext(ctx, http.MethodPost, db.client.url+db.path, bytes.NewReader(body))
	if err != nil {
		return reply, stamp, err
	}
	r.GetBody = nil // or net/http would resend a request that has a key, and hide that the first attempt may have committed
	r.Header.Set("Authorization", "Bearer "+db.client.token)
	if key != "" {
		r.Header.Set(hrana.KeyHeader, key)
	}
	response, err := db.client.http.Do(r)
	if err != nil {
		return reply, stamp, errors.Unwrap(err)
	}
	defer response.Body.Close()
	if body, err = io.ReadAll(response.Body); err != nil {
		return reply, stamp, err
	}
	if reply, err = parseReply(response, body); err == nil && len(reply.Responses) != len(p.Requests) {
		err = errShortReply
	}
	stamp.Position, _ = strconv.ParseUint(response.Header.Get(hrana.PositionHeader), 10, 64)
	stamp.Stale = response.Header.Get(hrana.StaleHeader) == "true"
	stamp.LacksOwnWrites = response.Header.Get(hrana.LacksOwnWritesHeader) == "true"
	return reply, stamp, err
}

func parseReply(response *http.Response, body []byte) (hrana.Reply, error) {
	if response.StatusCode == http.StatusOK {
		return hrana.ParseReply(body)
	}
	var e hrana.Error
	if json.Unmarshal(body, &e) != nil || e.Code == "" {
		return hrana.Reply{}, fmt.Errorf("the server is not answering as a node does: %s", response.Status)
	}
	return hrana.Reply{}, e.Failure()
}
