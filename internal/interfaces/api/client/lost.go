package client

import (
	"errors"
	"io"

	"github.com/strandline/strandline/internal/basics/failure"
)

// LostError says that a request of the JSON API may have reached the node, and that its answer did not come whole.
type LostError struct {
	Cause error
	// MayHaveChanged is false for a request that only reads.
	MayHaveChanged bool
}

func (e *LostError) Error() string { return e.Cause.Error() }

func (e *LostError) Unwrap() error { return e.Cause }

// lost marks the error of a connection, unless that says that nothing was sent.
func lost(err error, mayChange bool) error {
	if _, hasCode := errors.AsType[*failure.Error](err); hasCode || errors.Is(err, ErrNoNode) {
		return err
	}
	return &LostError{err, mayChange}
}

// answerBody marks the error that cuts an answer short.
type answerBody struct {
	io.ReadCloser
	mayChange bool
}

func (b answerBody) Read(p []byte) (int, error) {
	n, err := b.ReadCloser.Read(p)
	if err != nil && !errors.Is(err, io.EOF) {
		err = lost(err, b.mayChange)
	}
	return n, err
}
