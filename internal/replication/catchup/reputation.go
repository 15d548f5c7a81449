package catchup

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/basics/timing"
	"github.com/strandline/strandline/internal/network/link"
	"github.com/strandline/strandline/internal/replication/catchup/catchuppb"
)

// record is how a donor has behaved.
type record struct {
	notBefore time.Time
	queueing  bool // it is only a seat that must be waited for
	pause     time.Duration
	// credit, if set, is what to start with, since the last transfer from it fell silent.
	credit int
	// opening is as in [credit].
	opening time.Duration
}

// donorError is a failure that is a donor's rather than this device's.
type donorError struct {
	donor   ids.Device
	refusal *catchuppb.Refusal // or else err
	err     error
}

var refusals = map[catchuppb.Refusal_Reason]string{
	catchuppb.Refusal_BUSY:          "is busy with other devices; waiting for a turn",
	catchuppb.Refusal_BEHIND:        "is not up to date itself",
	catchuppb.Refusal_GONE:          "has moved on to a newer state",
	catchuppb.Refusal_DAMAGED:       "has a damaged copy",
	catchuppb.Refusal_OTHER_VERSION: "runs another version of Strandline",
}

func (e *donorError) Error() string {
	if why, ok := refusals[e.refusal.GetReason()]; ok {
		return fmt.Sprintf("device %s %s", e.donor.Short(), why)
	}
	if e.timedOut() {
		return fmt.Sprintf("device %s didn't answer", e.donor.Short())
	}
	return fmt.Sprintf("device %s: %v", e.donor.Short(), e.err)
}

func (e *donorError) busy() bool { return e.refusal.GetReason() == catchuppb.Refusal_BUSY }

func (e *donorError) timedOut() bool { return errors.Is(e.err, context.DeadlineExceeded) }

// call makes one request, and turns a refusal into an error. It may be used from any goroutine.
func (f *fetch) call(ctx context.Context, donor ids.Device, request *catchuppb.Request, patience time.Duration) (*catchuppb.Reply, *donorError) {
	ctx, cancel := f.whileFlowing(ctx, donor, patience)
	defer cancel()
	encoded, err := proto.Marshal(request)
	if err == nil {
		encoded, err = f.Call(ctx, donor, laneOf(request), encoded)
	}
	if err != nil {
		if errors.Is(context.Cause(ctx), context.DeadlineExceeded) {
			err = context.DeadlineExceeded
		} else if ctx.Err() != nil {
			err = ctx.Err()
		}
		return nil, &donorError{donor: donor, err: err}
	}
	f.scout.count(donor, len(encoded))
	reply := new(catchuppb.Reply)
	if proto.Unmarshal(encoded, reply) != nil {
		return nil, &donorError{donor: donor, err: errBadReply}
	}
	if request.GetOpen() != nil && len(reply.GetPeers()) > 0 {
		f.Referred(devicesOf(reply.GetPeers()))
	}
	if reply.Way != nil && f.Spread != nil {
		f.Spread(donor, int(reply.GetWay()%allSeats))
	}
	if refusal := reply.GetRefusal(); refusal != nil {
		return nil, &donorError{donor, refusal, errors.New("refused")}
	}
	return reply, nil
}

// laneOf asks for a seat on the urgent lane, so that the answer doesn't wait behind pages.
func laneOf(request *catchuppb.Request) link.Lane {
	if open := request.GetOpen(); open != nil && !open.GetEmpty() {
		return link.Urgent
	}
	return link.Bulk
}

func devicesOf(encoded [][]byte) (devices []ids.Device) {
	for _, b := range encoded {
		if len(b) == len(ids.Device{}) {
			devices = append(devices, ids.Device(b))
		}
	}
	return devices
}

func (f *fetch) recordOf(donor ids.Device) *record {
	if f.records[donor] == nil {
		f.records[donor] = new(record)
	}
	return f.records[donor]
}

// proved notes that a storage member is sending.
func (f *fetch) proved(anchor ids.Device) {
	f.incumbent, f.fruitful, f.patience, f.recordOf(anchor).pause = anchor, true, firstPatience, 0
}

// blame decides how long to leave a donor alone.
func (f *fetch) blame(e *donorError, peer bool) {
	r := f.recordOf(e.donor)
	var wait time.Duration
	switch {
	case e.timedOut() && e.donor == f.incumbent:
	case peer && errors.Is(e.err, errBadReply):
		wait = forever
	case peer:
		wait = timing.OutageRetry // there are other peers
	case e.busy():
		wait = min(max(time.Duration(e.refusal.GetRetryAfterMs())*time.Millisecond, timing.FirstRetry), maxReturnIn)
	default:
		r.pause = min(max(2*r.pause, timing.FirstRetry), timing.BackgroundRetry)
		wait = r.pause
	}
	if until := time.Now().Add(wait); until.After(r.notBefore) {
		r.notBefore = until
	}
	if r.queueing = e.busy(); !peer && !e.busy() {
		f.Failed()
	}
}

// available returns the donors that may be asked now.
func (f *fetch) available(donors []ids.Device) []ids.Device {
	now := time.Now()
	return slices.DeleteFunc(slices.Clone(donors), func(d ids.Device) bool { return f.recordOf(d).notBefore.After(now) })
}
