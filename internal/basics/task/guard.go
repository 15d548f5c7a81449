package task

import (
	"errors"
	"fmt"
	"runtime/debug"
	"sync"
)

// Guard turns a panic into a [PanicError], so that one strand's trouble need not stop the thousands of others on its node.
func Guard(fn func() error) (err error) {
	defer func() {
		switch p := recover().(type) {
		case nil:
		case carried:
			err = p.PanicError
		default:
			err = &PanicError{Value: p, Stack: debug.Stack()}
		}
	}()
	return fn()
}

// Catch is Guard for a function that can fail in no other way.
func Catch(fn func()) error { return Guard(func() error { fn(); return nil }) }

// Repanic goes on with a panic that was caught on another goroutine. It ignores any other error.
func Repanic(err error) {
	if p, ok := errors.AsType[*PanicError](err); ok {
		panic(carried{p})
	}
}

// carried shows where it began, if it ends the process.
type carried struct{ *PanicError }

func (c carried) Error() string { return fmt.Sprintf("%v\n\n%s", c.Value, c.Stack) }

// Locked runs fn under a lock. One that a panic left held would keep its strand from ever closing.
func Locked(l sync.Locker, fn func()) {
	l.Lock()
	defer l.Unlock()
	fn()
}

// Report runs fn, and passes a panic in it to panicked. If that is nil, the panic ends the process as usual.
func Report(panicked func(error), fn func()) {
	if panicked == nil {
		fn()
	} else if err := Catch(fn); err != nil {
		panicked(err)
	}
}

// PanicError is a panic that [Guard] has caught.
type PanicError struct {
	Value any
	Stack []byte
}

func (e *PanicError) Error() string { return fmt.Sprint("panic: ", e.Value) }
