//go:build !linux

package faults

import "errors"

type volume struct{}

func newVolume(string) (*volume, error) { return nil, errors.ErrUnsupported }

func mountCopy(_, _ string) (*volume, error) { return nil, errors.ErrUnsupported }

func (*volume) copyBlocks(string) error { return errors.ErrUnsupported }
func (*volume) close() error            { return errors.ErrUnsupported }
func (*volume) losePower() error        { return errors.ErrUnsupported }
func (*volume) saveBlocks() error       { return errors.ErrUnsupported }
func (*volume) restoreBlocks() error    { return errors.ErrUnsupported }
func (*volume) freeze() error           { return errors.ErrUnsupported }
func (*volume) thaw() error             { return errors.ErrUnsupported }
func (*volume) fill(int64) error        { return errors.ErrUnsupported }
func (*volume) unfill() error           { return errors.ErrUnsupported }
