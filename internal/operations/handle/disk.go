package handle

import (
	"context"
	"errors"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/device/node"
	"github.com/strandline/strandline/internal/strands/strand"
)

// OnDisk runs a call that writes to the device's own disk, and ends by its deadline even if that is full or hung.
// The work may then go on. Unless needsRoom is false, it doesn't start on a full disk.
func OnDisk[T any](ctx context.Context, n *node.Node, needsRoom bool, work func() (T, error)) (value T, _ error) {
	done := make(chan T, 1)
	err := n.Disk().Attend(ctx, func(begin func() error) error {
		if err := begin(); err != nil && (needsRoom || !errors.Is(err, failure.DiskFull)) {
			return err
		}
		value, err := work()
		done <- value
		if errors.Is(err, strand.ErrClosed) && !errors.Is(err, failure.UnknownOutcome) {
			return failure.Unfinished(err, "the call was cut short, and may have taken effect: %v", err)
		}
		return err
	})
	select {
	case value = <-done:
	default:
	}
	return value, err
}

// ChangeOnDisk is OnDisk for work that gives only an error.
func ChangeOnDisk(ctx context.Context, n *node.Node, needsRoom bool, work func() error) error {
	_, err := OnDisk(ctx, n, needsRoom, func() (struct{}, error) { return struct{}{}, work() })
	return err
}
