package client

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"net/http"
	"strconv"
	"time"

	"golang.org/x/net/http/httpguts"

	"github.com/strandline/strandline"
	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/interfaces/api/hrana"
	"github.com/strandline/strandline/internal/interfaces/api/jsonapi"
)

// Pipeline sends any Hrana requests. The reply has one response for each.
func (db *DB) Pipeline(ctx context.Context, p hrana.Pipeline, key string) (reply hrana.Reply, stamp strandline.Stamp, err error) {
	c, err := db.pool.get(ctx)
	if err != nil {
		return reply, stamp, err
	}
	reusable := true
	defer func() { db.pool.put(c, reusable && ctx.Err() == nil) }()
	request, err := db.encode(ctx, &c.buffer, p, key)
	if err != nil {
		return reply, stamp, failure.New(failure.Invalid, "%v", err)
	}
	response, body, err := c.exchange(ctx, request) //nolint:bodyclose // read to its end
	if reusable = err == nil && !response.Close; err != nil {
		return reply, stamp, err
	}
	if reply, err = parseReply(response, body); err == nil && len(reply.Responses) != len(p.Requests) {
		err = errShortReply
	}
	stamp.Position, _ = strconv.ParseUint(response.Header.Get(hrana.PositionHeader), 10, 64)
	stamp.Stale = response.Header.Get(hrana.StaleHeader) == "true"
	stamp.Queued, _ = strconv.Atoi(response.Header.Get(hrana.QueuedHeader)) // it is absent if 0
	stamp.Remote = response.Header.Get(hrana.RemoteHeader) == "true"
	stamp.Behind = response.Header.Get(hrana.BehindHeader) == "true"
	stamp.Provisional = response.Header.Get(hrana.ProvisionalHeader) == "true"
	stamp.LacksOwnWrites = response.Header.Get(hrana.LacksOwnWritesHeader) == "true"
	return reply, stamp, err
}

// encode writes the HTTP request for p into buffer.
func (db *DB) encode(ctx context.Context, buffer *bytes.Buffer, p hrana.Pipeline, key string) ([]byte, error) {
	if !httpguts.ValidHeaderFieldValue(key) {
		return nil, errors.New("a key can't hold control characters")
	}
	// The body's length comes before the body, so the body is written first and then copied behind the head.
	buffer.Reset()
	buffer.Grow(4 << 10)
	body, err := hrana.AppendPipeline(buffer.AvailableBuffer(), p)
	request := append(body, db.head...) //nolint:gocritic // body stays whole
	if key != "" {
		request = fmt.Appendf(request, "%s: %s\r\n", hrana.KeyHeader, key)
	}
	if timeout := timeoutOf(ctx); timeout != "" {
		request = fmt.Appendf(request, "%s: %s\r\n", jsonapi.TimeoutHeader, timeout)
	}
	request = fmt.Appendf(request, "Content-Length: %d\r\n\r\n", len(body))
	return append(request, body...)[len(body):], err
}

// timeoutOf returns the value of [jsonapi.TimeoutHeader], or "". It is rounded up, so that the node never gives up before its caller.
func timeoutOf(ctx context.Context) string {
	deadline, ok := ctx.Deadline()
	if !ok {
		return ""
	}
	return strconv.FormatInt(min(max(time.Until(deadline).Milliseconds(), 0)+1, math.MaxUint32), 10)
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
