package node

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/basics/task"
	"github.com/strandline/strandline/internal/basics/timing"
	"github.com/strandline/strandline/internal/network/wire"
)

// A host's refusals are its address and its bars. No fellow knows them, and a folder that was emptied or restored
// would let in whoever they shut out. So they are filed with the node's tickets.

// refusals returns the records to file.
func (h *Host) refusals() ([]*wire.OwnTickets, error) {
	bars, err := h.barsToFile()
	if address := h.addressToFile(); address != nil {
		return append([]*wire.OwnTickets{address}, bars...), err
	}
	return bars, err
}

// Over half of the host's relays must have a new address, and it reads at least half of them in each run. So the two meet.

// recallWait outlasts the first reading of a dead relay, which holds up the others'.
const recallWait = timing.Answer + time.Second

// recallRefusals fails until this run has read half of the node's relays. A disk that was rolled back keeps its id.
func (h *Host) recallRefusals(ctx context.Context) error {
	var read, unread []string
	enough := func() bool {
		read, unread = h.relaysToFileAt()
		return len(read) >= len(unread)
	}
	if enough() {
		return nil
	}
	h.fileTicketsNow()
	ctx, cancel := context.WithTimeout(ctx, recallWait)
	defer cancel()
	if h.relayRead.Until(ctx, enough) != nil {
		return failure.New(failure.NoQuorum, "the host has reached %d of its %d relays since it started, and needs half of them to know that its address is current: "+
			"try again, or have its operator drop the dead ones from --relay", len(read), len(read)+len(unread))
	}
	return nil
}

// filingWait allows for a reading that is under way, the next one, and the filing.
const filingWait = 4 * timing.Answer

// AwaitAddressFiled returns once over half of the node's relays show its present address.
func (h *Host) AwaitAddressFiled() error {
	relays, salt := slices.Concat(h.ownRelays()), h.salts.Load().present
	ctx, cancel := context.WithTimeout(h.ctx, filingWait)
	defer cancel()
	var shown atomic.Int32
	var asking sync.WaitGroup
	for _, relay := range relays {
		asking.Go(func() {
			for tries := 1; saltSerial(h.filedSalt(ctx, relay)) < saltSerial(salt); tries++ {
				if !task.Retry(ctx, tries, timing.FirstResend, time.Second) {
					return
				}
			}
			if int(shown.Add(1)) > len(relays)/2 {
				cancel()
			}
		})
	}
	if asking.Wait(); len(relays) == 0 || int(shown.Load()) > len(relays)/2 {
		return nil
	}
	return failure.New(failure.UnknownOutcome, "the host has a new address, which `strandline status` shows, but only %d of its %d relays have taken that. "+
		"It goes on trying. Until over half have, a restored folder could bring the old address back", shown.Load(), len(relays))
}

// filedSalt returns nil if the relay shows none.
func (h *Host) filedSalt(ctx context.Context, relay string) []byte {
	record, _ := h.lookUpTicket(ctx, 0, []string{relay}) // it is asked again
	filed, _ := unpackTickets(record)
	return filed.GetAddressSalt()
}
