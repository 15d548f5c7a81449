package api

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/basics/timing"
	"github.com/strandline/strandline/internal/interfaces/api/jsonapi"
)

func errSwamped() error {
	return &failure.Error{
		Code: failure.Overloaded, Message: "this node has more requests than it can serve; nothing was run",
		RetryAfter: timing.StayAway + rand.N(timing.StayAway),
	}
}

// refusals are whole HTTP replies that say [errSwamped], made in advance with different times to come back.
type refusals [32]struct{ json, hrana []byte }

func newRefusals() (r refusals) {
	for i := range r {
		err := errSwamped()
		r[i].json, r[i].hrana = replyBytes(err, jsonapi.FailureFrom(err)), replyBytes(err, hranaErrorBody(err))
	}
	return r
}

func replyBytes(err error, body any) []byte {
	text, _ := json.Marshal(body) // it holds only strings and integers
	return fmt.Appendf(nil, "HTTP/1.1 503 Service Unavailable\r\nContent-Type: application/json\r\nRetry-After: %s\r\nContent-Length: %d\r\n\r\n%s\n",
		retryAfterSeconds(err), len(text)+1, text)
}

func (r *refusals) pick(isHrana bool) []byte {
	one := &r[rand.N(len(r))]
	if isHrana {
		return one.hrana
	}
	return one.json
}
