package node

import (
	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/network/wire"
)

// A host's refusals are its address and its bars. No fellow knows them, and a folder that was emptied or restored
// would let in whoever they shut out. So they are filed with the node's tickets.

// refusals returns the records to file.
func (n *Node) refusals() ([]*wire.OwnTickets, error) {
	bars, err := n.barsToFile()
	if address := n.addressToFile(); address != nil {
		return append([]*wire.OwnTickets{address}, bars...), err
	}
	return bars, err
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
