package node

import (
	"bytes"
	"errors"
	"slices"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/network/rendezvous"
	"github.com/strandline/strandline/internal/network/wire"
)

// A host's refusals are its renewed address and its bars. No fellow knows them, and a folder that was emptied or restored
// would let in whoever they shut out. So they are filed with the node's tickets.

const (
	// barsPerRecord leaves room for the framing.
	barsPerRecord = (rendezvous.MaxRecord - 64) / (len(ids.Device{}) + 2)
	maxFiledBars  = barsPerRecord * ticketRecords / 2
)

// refusals returns the records to file. If not all bars fit, those of creators come first.
func (n *Node) refusals() (records []*wire.OwnTickets, err error) {
	var barred [][]byte
	err = n.device.Disk.Scan([]byte{barPrefix}, []byte{barPrefix + 1}, func(key, _ []byte) bool {
		barred = append(barred, bytes.Clone(key[1:]))
		return true
	})
	slices.SortStableFunc(barred, func(a, b []byte) int { return len(b) - len(a) })
	if salt := *n.addressSalt.Load(); len(salt) > 0 {
		records = append(records, &wire.OwnTickets{AddressSalt: salt})
	}
	for some := range slices.Chunk(barred[:min(len(barred), maxFiledBars)], barsPerRecord) {
		records = append(records, &wire.OwnTickets{Barred: some})
	}
	return records, err
}

// takeBackSalt adopts an address that is later than the disk's.
func (n *Node) takeBackSalt(salt []byte) error {
	n.salting.Lock()
	defer n.salting.Unlock()
	if saltSerial(salt) <= saltSerial(*n.addressSalt.Load()) {
		return nil
	}
	n.device.Logger.Warn("this host's folder had lost its latest address, and is getting it back from a relay: `strandline status` shows it")
	return n.setSalt(salt)
}

func (n *Node) takeBackBars(barred [][]byte) (err error) {
	for _, id := range barred {
		err = errors.Join(err, n.record(hostKey(barPrefix, id), []byte{1})) // Bar would have a failure retried with no pause
	}
	return err
}

var errUnrecalled = failure.New(failure.NoQuorum, "the host has yet to reach one of its relays; try again")

// recallRefusals fails until this disk has read some relay, if the node has any.
func (n *Node) recallRefusals() error {
	n.recallOnce()
	if read, unread := n.ownRelays(); len(read) == 0 && len(unread) > 0 {
		n.fileTicketsNow()
		return errUnrecalled
	}
	return nil
}
