package api

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"net/http"
	"strconv"
	"time"

	"github.com/strandline/strandline"
	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/interfaces/api/hrana"
	"github.com/strandline/strandline/internal/interfaces/api/jsonapi"
)

var statuses = map[failure.Code]int{
	failure.SQL:             http.StatusBadRequest,
	failure.Invalid:         http.StatusBadRequest,
	failure.InviteInvalid:   http.StatusBadRequest,
	failure.Forbidden:       http.StatusForbidden,
	failure.Removed:         http.StatusForbidden,
	failure.NotFound:        http.StatusNotFound,
	failure.Conflict:        http.StatusConflict,
	failure.SnapshotExpired: http.StatusConflict,
	failure.Undone:          http.StatusGone,
	failure.HistoryGone:     http.StatusGone,
	failure.Spent:           http.StatusConflict,
	failure.MaybeUndone:     http.StatusGone,
	failure.InviteUsed:      http.StatusGone,
	failure.InviteExpired:   http.StatusGone,
	failure.TooLarge:        http.StatusRequestEntityTooLarge,
	failure.Rejected:        http.StatusUnprocessableEntity,
	failure.NoQuorum:        http.StatusServiceUnavailable,
	failure.CatchingUp:      http.StatusServiceUnavailable,
	failure.Overloaded:      http.StatusServiceUnavailable,
	failure.UpgradeRequired: http.StatusServiceUnavailable, // 426 would ask the client to change its own protocol
	failure.Frozen:          http.StatusServiceUnavailable,
	failure.UnknownOutcome:  http.StatusGatewayTimeout,
	failure.DiskFull:        http.StatusInsufficientStorage,
}

func statusOf(err error) int {
	return cmp.Or(statuses[failure.Reported(err).Code], http.StatusInternalServerError)
}

// malformed explains a failure to read or parse a request's body.
func malformed(err error) error {
	if _, ok := errors.AsType[*http.MaxBytesError](err); ok {
		return failure.New(failure.TooLarge, "the request is over %d MiB; split it", maxBodyBytes>>20)
	}
	if errors.Is(err, failure.TooLarge) {
		return failure.From(err)
	}
	return failure.New(failure.Invalid, "malformed request: %v", err)
}

// Header values that every reply shares. net/http only reads them.
var (
	jsonType  = []string{"application/json"}
	boolTexts = map[bool][]string{false: {"false"}, true: {"true"}}
)

func setStamp(h http.Header, stamp strandline.Stamp) {
	h[hrana.PositionHeader] = []string{strconv.FormatUint(stamp.Position, 10)}
	h[hrana.StaleHeader] = boolTexts[stamp.Stale]
	if stamp.Provisional {
		h[hrana.ProvisionalHeader] = boolTexts[true]
	}
	if stamp.Queued > 0 {
		h[hrana.QueuedHeader] = []string{strconv.Itoa(stamp.Queued)}
	}
	if stamp.Remote {
		h[hrana.RemoteHeader] = boolTexts[true]
	}
	if stamp.Behind {
		h[hrana.BehindHeader] = boolTexts[true]
	}
	if stamp.LacksOwnWrites {
		h[hrana.LacksOwnWritesHeader] = boolTexts[true]
	}
}

// setRetryAfter passes an error's time to come back on to clients that know only HTTP, which counts whole seconds.
func setRetryAfter(h http.Header, err error) {
	if failure.From(err).RetryAfter > 0 {
		h.Set("Retry-After", retryAfterSeconds(err))
	}
}

func retryAfterSeconds(err error) string {
	return strconv.Itoa(int((failure.From(err).RetryAfter + time.Second - 1) / time.Second))
}

func writeJSON(w http.ResponseWriter, status int, v any) {
	if result, ok := v.(jsonapi.Result); ok && hasLargeResults(w) {
		w.Header()["Content-Type"] = jsonType
		w.WriteHeader(status)
		_ = result.Stream(w) // it fails only if the client has gone
		return
	}
	var body bytes.Buffer
	e := json.NewEncoder(&body)
	e.SetEscapeHTML(false)
	if err := e.Encode(v); err != nil {
		writeFailure(w, err)
		return
	}
	w.Header()["Content-Type"] = jsonType
	w.WriteHeader(status)
	_, _ = w.Write(body.Bytes()) // it fails only if the client has gone
}

// withLevel appends to opts whatever selects a read level.
func withLevel(opts []strandline.Option, level jsonapi.Level) []strandline.Option {
	switch level {
	case jsonapi.Stale:
		return append(opts, strandline.Stale())
	case jsonapi.WithQueued:
		return append(opts, strandline.WithQueued())
	case jsonapi.Remote:
		return append(opts, strandline.Remote())
	default:
		return opts
	}
}
