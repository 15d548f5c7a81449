package check

import (
	"slices"
	"strings"
	"sync"
)

// Unrecorded holds the tickets of writes in doubt that their device's disk could not take. An outbox needn't list those,
// so a client does as their error says, and awaits each. They must get a true verdict like any other. The zero value is ready.
type Unrecorded struct {
	mu      sync.Mutex
	tickets map[string][]string // by device
}

// Note keeps a request's ticket if it is such a one.
func (u *Unrecorded) Note(op Op) {
	if !strings.HasSuffix(op.Ticket, "-unrecorded") || op.Kind == Settle {
		return
	}
	u.mu.Lock()
	defer u.mu.Unlock()
	if u.tickets == nil {
		u.tickets = map[string][]string{}
	}
	u.tickets[op.Device] = append(u.tickets[op.Device], op.Ticket)
}

// Settle gives a device's tickets to await in order, and forgets each for which that succeeds. It stops at an error.
func (u *Unrecorded) Settle(device string, await func(ticket string) error) error {
	u.mu.Lock()
	tickets := slices.Clone(u.tickets[device])
	u.mu.Unlock()
	for _, ticket := range tickets {
		if err := await(ticket); err != nil {
			return err
		}
		u.mu.Lock()
		u.tickets[device] = slices.DeleteFunc(u.tickets[device], func(t string) bool { return t == ticket })
		u.mu.Unlock()
	}
	return nil
}
