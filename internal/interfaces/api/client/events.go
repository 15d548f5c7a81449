package client

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"iter"

	"github.com/strandline/strandline/internal/interfaces/api/jsonapi"
)

type event struct {
	name string
	data []byte
}

// events yields the server-sent events that answer a request. Unless the caller stops first, it ends with an error.
func (c *Client) events(ctx context.Context, method, path string, request any) iter.Seq2[event, error] {
	return func(yield func(event, error) bool) {
		body, err := c.send(ctx, streaming, method, path, "text/event-stream", request)
		if err != nil {
			yield(event{}, err)
			return
		}
		defer body.Close()
		lines := bufio.NewReader(body)
		for {
			if e, err := nextEvent(lines); !yield(e, err) || err != nil {
				return
			}
		}
	}
}

// nextEvent reads events as the node writes them: a name, then one line of data.
func nextEvent(lines *bufio.Reader) (e event, err error) {
	for e.data == nil {
		line, err := lines.ReadBytes('\n')
		if err != nil {
			return e, fmt.Errorf("the node stopped sending events: %w", err)
		}
		switch field, value, _ := bytes.Cut(bytes.TrimSpace(line), []byte(": ")); string(field) {
		case "event":
			e.name = string(value)
		case "data":
			e.data = value
		}
	}
	if e.name != jsonapi.EventError {
		return e, nil
	}
	var f jsonapi.Failure
	if err := json.Unmarshal(e.data, &f); err != nil {
		return e, err
	}
	return e, f.Err()
}

// follow decodes each event as a T. It ends quietly when ctx does.
func follow[T any](ctx context.Context, c *Client, method, path string, request any) iter.Seq2[T, error] {
	return func(yield func(T, error) bool) {
		for e, err := range c.events(ctx, method, path, request) {
			var v T
			if err == nil {
				err = json.Unmarshal(e.data, &v)
			}
			if ctx.Err() != nil || !yield(v, err) || err != nil {
				return
			}
		}
	}
}
