package node

import (
	"bytes"
	"context"
	"encoding/binary"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/basics/task"
	"github.com/strandline/strandline/internal/basics/timing"
	"github.com/strandline/strandline/internal/network/link"
	"github.com/strandline/strandline/internal/network/wire"
)

// A fellow that is running may still give no vote in some strand, which it has outgrown, lost or evicted. To find those
// without asking in each, a node sends digests of the strands that it believes they share, sorted into buckets by id.
// For each bucket that differs, the fellow lists the strands in which it can vote beside the asker.

const buckets, digestSize = 64, 8

func bucketOf(id ids.Strand) int { return int(id[0]) % buckets }

func digestsOf(strands []ids.Strand) []byte {
	digests := make([]byte, buckets*digestSize)
	for _, id := range strands {
		digest := digests[bucketOf(id)*digestSize:]
		binary.BigEndian.PutUint64(digest, binary.BigEndian.Uint64(digest)+xxh3.Hash(id[:]))
	}
	return digests
}

// lastVotes lists, for each fellow, the strands in which this node was last seen to be able to vote beside it.
type lastVotes struct {
	lock   task.LongLock
	beside map[ids.Device][]ids.Strand
	until  time.Time
}

// votesBeside answers all the fellows that ask at about one time from one walk of the strands. That stands for
// a millisecond for each strand, so it takes about 1% of a host's time however many ask.
func (n *Node) votesBeside(fellow ids.Device) ([]ids.Strand, error) {
	last := &n.health.votes
	if err := last.lock.LockUnless(n.ctx); err != nil {
		return nil, err
	}
	defer last.lock.Unlock()
	if now := time.Now(); !now.Before(last.until) {
		stored := n.storedStrands()
		last.beside, last.until = map[ids.Device][]ids.Strand{}, now.Add(min(time.Duration(len(stored))*time.Millisecond, healthLife))
		inSpareTime(n, stored, func(s storedStrand) {
			if turnout := n.turnoutOf(s.heldStrand, nil); turnout.Present == turnout.Voters {
				for _, d := range s.voters {
					last.beside[d] = append(last.beside[d], s.id)
				}
			}
		})
	}
	return last.beside[fellow], nil
}

// answerSharedStrands gives a byte for each bucket, which is 1 if it differs, and then the ids in those.
func (n *Node) answerSharedStrands(asker ids.Device, theirs []byte) (*wire.Reply, error) {
	if len(theirs) != buckets*digestSize {
		return nil, failure.New(failure.Invalid, "the digests are malformed")
	}
	voting, err := n.votesBeside(asker)
	if err != nil {
		return nil, err
	}
	ours, differs := digestsOf(voting), make([]byte, buckets)
	for i := range buckets {
		if !bytes.Equal(ours[i*digestSize:][:digestSize], theirs[i*digestSize:][:digestSize]) {
			differs[i] = 1
		}
	}
	body := slices.Clone(differs)
	for _, id := range voting {
		if differs[bucketOf(id)] == 1 {
			body = append(body, id[:]...)
		}
	}
	return &wire.Reply{Body: body}, nil
}

// disowned asks a fellow, by way of one strand, in which of those that they share it doesn't claim to vote.
func (n *Node) disowned(ctx context.Context, fellow ids.Device, via ids.Strand, shared []heldStrand) ([]heldStrand, error) {
	ctx, cancel := context.WithTimeout(ctx, timing.Answer)
	defer cancel()
	believed := make([]ids.Strand, len(shared))
	for i, s := range shared {
		believed[i] = s.id
	}
	reply, err := n.device.Call(ctx, fellow, link.Urgent, via, &wire.Call{Request: &wire.Call_SharedStrands{SharedStrands: digestsOf(believed)}}, nil)
	if err != nil {
		return nil, err
	} else if len(reply.GetBody()) < buckets {
		return nil, failure.New(failure.Invalid, "the list of strands is malformed")
	}
	differs, listed := reply.GetBody()[:buckets], map[ids.Strand]bool{}
	for raw := range slices.Chunk(reply.GetBody()[buckets:], len(via)) {
		id, _ := ids.StrandFrom(raw) // the zero id names no strand
		listed[id] = true
	}
	return slices.DeleteFunc(slices.Clone(shared), func(s heldStrand) bool { return differs[bucketOf(s.id)] == 0 || listed[s.id] }), nil
}
