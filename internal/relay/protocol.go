package relay

import (
	"errors"
	"fmt"
	"time"

	circuitpb "github.com/libp2p/go-libp2p/p2p/protocol/circuitv2/pb"
	circuit "github.com/libp2p/go-libp2p/p2p/protocol/circuitv2/proto"

	"github.com/strandline/strandline/internal/ids"
	"github.com/strandline/strandline/internal/leg"
	"github.com/strandline/strandline/internal/relay/relaypb"
	"github.com/strandline/strandline/internal/rendezvous"
	"github.com/strandline/strandline/internal/shaper"
)

// A device opens the control stream and shows the pass. It needn't wait for the answer before it opens others, nor
// for the answer to a CONNECT before it writes to the circuit. docs/formats/relay.md has the whole conversation.
const (
	// ControlProtocol admits a connection, holds its reservation and carries pings.
	ControlProtocol = "/strandline/relay/1"
	boardProtocol   = "/strandline/board/1"
	hopProtocol     = circuit.ProtoIDv2Hop
	stopProtocol    = circuit.ProtoIDv2Stop
)

// hopProtocols are the hop protocol under a name for each class.
var hopProtocols = [shaper.Classes]string{
	shaper.Live: hopProtocol, shaper.Feed: "/strandline/feed-hop/1", shaper.Bulk: "/strandline/bulk-hop/1",
}

const (
	maxMessage      = 4 << 10
	maxBoardRequest = 2*rendezvous.BatchBytes + rendezvous.MaxSealed
	maxTagsAsked    = 3
	maxBoardReply   = maxTagsAsked * rendezvous.MaxPerTag * (rendezvous.MaxSealed + 64)
	// exchangeTimeout bounds each step of setting up a stream.
	exchangeTimeout = 10 * time.Second
)

// Why a relay closes a connection.
const (
	codeWrongPass leg.Code = 0x5301 + iota
	codeReplaced
	codeTooMany
	codeShutdown
)

// Why a device closes one, other than that it has no more use for it.
const (
	CodeSilent leg.Code = 0x5311 + iota
	CodeNotForwarding
)

// causeOf names what ended a connection, given the failure of one of its streams.
func causeOf(err error) string {
	code, closed := leg.CodeOf(err)
	switch {
	case !closed:
		return "lost"
	case code == CodeSilent:
		return "unanswered"
	case code == CodeNotForwarding:
		return "not_forwarding"
	case code >= codeWrongPass && code <= codeShutdown:
		return "evicted"
	}
	return "left"
}

var (
	// ErrWrongPass means that the relay didn't accept the pass in its address.
	ErrWrongPass = errors.New("the relay refused the pass; get its current address from its operator")
	// ErrReplaced means that another running copy of this device took its reservation.
	ErrReplaced = errors.New("another running copy of this device took its place at the relay; stop one of them")
	// ErrShutdown means that the relay stopped in good order.
	ErrShutdown = errors.New("the relay shut down")
	// ErrCrowded means that the relay works, and that a dial is worth repeating shortly.
	ErrCrowded = errors.New("the relay has a crowd of devices to let in")
	// ErrAbsent means that the device called has no reservation at this relay.
	ErrAbsent = errors.New("the device is not at this relay")
	// ErrTurnedAway is like ErrAbsent, from a relay that has been turning devices away.
	ErrTurnedAway = errors.New("the device is not at this relay, which is full or draining")
)

func explainClose(err error) error {
	closed, _ := errors.AsType[leg.ClosedError](err)
	switch closed.Code {
	case codeWrongPass:
		return ErrWrongPass
	case codeReplaced:
		return ErrReplaced
	case codeShutdown:
		return ErrShutdown
	}
	return fmt.Errorf("the connection to the relay ended: %w", err)
}

func explainStatus(status circuitpb.Status) error {
	switch status {
	case circuitpb.Status_OK:
		return nil
	case circuitpb.Status_NO_RESERVATION:
		return ErrAbsent
	case circuitpb.Status_RESERVATION_REFUSED:
		return ErrTurnedAway
	case circuitpb.Status_RESOURCE_LIMIT_EXCEEDED:
		return errors.New("the relay allows no more circuits")
	case circuitpb.Status_CONNECTION_FAILED:
		return errors.New("the device is at the relay but did not answer")
	default:
		return fmt.Errorf("the relay refused the circuit (%s)", status)
	}
}

func peerOf(d ids.Device) *circuitpb.Peer { return &circuitpb.Peer{Id: []byte(leg.PeerID(d))} }

func encodeFilings(filings []rendezvous.Filing) []*relaypb.Record {
	records := make([]*relaypb.Record, len(filings))
	for i, f := range filings {
		records[i] = &relaypb.Record{Tag: f.Tag[:], Sealed: f.Sealed}
	}
	return records
}

// decodeFilings leaves out records with malformed tags.
func decodeFilings(records []*relaypb.Record) (filings []rendezvous.Filing) {
	for _, r := range records {
		if len(r.GetTag()) == len(rendezvous.Tag{}) {
			filings = append(filings, rendezvous.Filing{Tag: rendezvous.Tag(r.GetTag()), Sealed: r.GetSealed()})
		}
	}
	return filings
}
