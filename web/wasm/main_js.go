// Command wasm runs light devices in a browser's worker. It translates between JavaScript and package light, and
// decides nothing about strands. ../src/worker.ts is its other half.
package main

import (
	"context"
	"sync"
	"syscall/js"

	"github.com/strandline/strandline/internal/basics/failure"
)

// call is one request from a tab.
type call struct {
	ctx context.Context
	// host is the Host of worker.ts, for the device that is called.
	host js.Value
	args js.Value
	// These are as in a Request of protocol.ts.
	id, automaticKey string
	again            bool
}

// tell sends the tab an event, and waits for its response.
func (c call) tell(event any) (js.Value, error) {
	return await(c.ctx, c.host.Call("tell", c.id, event))
}

func main() {
	js.Global().Set("strandlineStart", js.FuncOf(func(_ js.Value, args []js.Value) any {
		go serveDevice(args[0])
		return nil
	}))
	select {}
}

// serveDevice runs one device until the worker has stopped it, and then frees what it holds.
func serveDevice(host js.Value) {
	life, end := context.WithCancel(context.Background())
	s := newService(life, host)
	var cancels sync.Map
	// A function that JavaScript calls must not block.
	begin := js.FuncOf(func(_ js.Value, args []js.Value) any {
		request := args[0]
		ctx, cancel := context.WithCancel(life)
		c := call{ctx, host, request.Get("args"), request.Get("id").String(), request.Get("key").String(), request.Get("again").Truthy()}
		cancels.Store(c.id, cancel)
		go func() {
			defer cancel()
			value, err := guarded(func() (any, error) { return s.serve(request.Get("op").String(), c) })
			if cancels.Delete(c.id); err != nil {
				value = js.Undefined()
			}
			host.Call("finish", c.id, value, failureTo(err))
		}()
		return nil
	})
	cancel := js.FuncOf(func(_ js.Value, args []js.Value) any {
		if cancel, ok := cancels.Load(args[0].String()); ok {
			cancel.(context.CancelFunc)()
		}
		return nil
	})
	host.Call("started", begin, cancel)
	_, _ = await(life, host.Get("stopped")) // which is never broken
	end()
	begin.Release()
	cancel.Release()
	s.close()
}

// guarded turns the panic of a reader of arguments into an error.
func guarded(serve func() (any, error)) (_ any, err error) {
	defer func() {
		switch p := recover().(type) {
		case nil:
		case badArgument:
			err = failure.New(failure.Invalid, "%s", p)
		default:
			panic(p)
		}
	}()
	return serve()
}

// await returns what a promise gives, unless ctx ends first.
func await(ctx context.Context, promise js.Value) (js.Value, error) {
	type outcome struct {
		value js.Value
		err   error
	}
	settled := make(chan outcome, 1)
	var kept, broken js.Func
	settle := func(o outcome) any {
		kept.Release()
		broken.Release()
		settled <- o
		return nil
	}
	kept = js.FuncOf(func(_ js.Value, args []js.Value) any { return settle(outcome{value: args[0]}) })
	broken = js.FuncOf(func(_ js.Value, args []js.Value) any { return settle(outcome{err: js.Error{Value: args[0]}}) })
	promise.Call("then", kept, broken)
	select {
	case o := <-settled:
		return o.value, o.err
	case <-ctx.Done():
		return js.Undefined(), context.Cause(ctx)
	}
}
