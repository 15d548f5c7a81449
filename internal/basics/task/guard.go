package task

import (
	"fmt"
	"runtime/debug"
)

// Guard turns a panic into a [PanicError], so that one strand's trouble need not stop the thousands of others on its node.
func Guard(fn func() error) (err error) {
	defer func() {
		if p := recover(); p != nil {
			err = &PanicError{Value: p, Stack: debug.Stack()}
		}
	}()
	return fn()
}

// Report runs fn, and passes a panic in it to panicked. If that is nil, the panic ends the process as usual.
func Report(panicked func(error), fn func()) {
	if panicked == nil {
		fn()
	} else if err := Guard(func() error { fn(); return nil }); err != nil {
		panicked(err)
	}
}

// PanicError is a panic that [Guard] has caught.
type PanicError struct {
	Value any
	Stack []byte
}

func (e *PanicError) Error() string { return fmt.Sprint("panic: ", e.Value) }
