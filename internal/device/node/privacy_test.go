package node_test

import (
	"bytes"
	"errors"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/disk/pages"
	"github.com/strandline/strandline/internal/network/wire"
	"github.com/strandline/strandline/internal/replication/catchup/catchuppb"
	"github.com/strandline/strandline/internal/strands/strand"
)

func TestANewMemberIsGivenNoLogFromBeforeItJoined(t *testing.T) {
	run(t, 1, 0, func(c *cluster) {
		voter := c.devices[0]
		secret := voter.mustExec("UPDATE t SET pad = 'a secret'").Index
		voter.mustExec("UPDATE t SET pad = NULL")
		newcomer := c.join("read")
		newcomer.wantCount(strand.Fresh, 0)
		sent := c.overhear(nil, func() {
			voter.strand().Router().Receive(newcomer.id, &wire.Envelope{Body: &wire.Envelope_Follow{Follow: &wire.Follow{Restart: true, Applied: secret - 1}}})
			time.Sleep(time.Second)
		})
		for _, e := range sent {
			if slices.ContainsFunc(e.GetFeed().GetEntries(), func(e *wire.Entry) bool { return e.GetIndex()-e.GetSkipped() <= secret }) {
				c.Fatal("the feed gave the entry")
			}
		}

		fetch := func(after uint64) *catchuppb.Reply {
			request := &catchuppb.Request{Version: 1, Kind: &catchuppb.Request_Tail{Tail: &catchuppb.Tail{After: after, Length: 4096}}}
			encoded, err := proto.Marshal(request)
			c.must(err)
			answer, err := voter.strand().Router().Serve(c.Context(), newcomer.id, &wire.Call{Request: &wire.Call_Pages{Pages: encoded}}, nil)
			reply := new(catchuppb.Reply)
			c.must(errors.Join(err, proto.Unmarshal(answer.GetBody(), reply)))
			return reply
		}
		if reply := fetch(secret - 1); reply.GetRefusal().GetReason() != catchuppb.Refusal_GONE {
			c.Fatal("catch-up gave", reply)
		}
		if reply := fetch(voter.mustExec(increment).Index - 1); len(reply.GetPiece().GetData()) == 0 {
			c.Fatal("for a later entry, catch-up gave", reply)
		}
	})
}

func TestANewMemberFindsNoDeletedRowAmongStoredResults(t *testing.T) {
	run(t, 1, 0, func(c *cluster) {
		const secret = "a secret that was deleted"
		voter := c.devices[0]
		voter.mustExec("INSERT INTO t VALUES(1, 'a secret' || ' that was deleted' || hex(zeroblob(200000)))")
		voter.mustExec("DELETE FROM t WHERE n = 1 RETURNING pad")
		time.Sleep(2 * time.Hour)
		if c.join("read").holds(secret) {
			c.Fatal("its pages hold it")
		}
	})
}

func TestTheBytesOfALargeWriteThatIsRejectedReachNoMember(t *testing.T) {
	run(t, 3, 2, func(c *cluster) {
		const secret = "a secret that never commits"
		reader, writer := c.devices[3], c.devices[4]
		reader.mustExec(increment)
		c.capLinks(1 << 20)
		found := make(chan bool)
		time.AfterFunc(2*time.Second, func() {
			if reader.number(stagedChunks) == 0 {
				c.Error("nothing had been staged")
			}
			holds := reader.holds(secret)
			reader.mustExec("UPDATE t SET n = 0")
			found <- holds
		})
		_, err := writer.exec("INSERT INTO t SELECT 0, 'a secret' || ' that never commits' || randomblob(1000) FROM generate_series(1, 5000)",
			"UPDATE t SET n = n - 1 WHERE rowid = 1")
		if <-found || !errors.Is(err, failure.Rejected) {
			c.Error("a member's pages held it, or the write gave", err)
		}
	})
}

// holds reports whether any page of a device's replica has a text in it.
func (d *device) holds(text string) bool {
	reading, err := d.strand().Read(d.Context(), strand.Fresh)
	d.must(err)
	defer reading.Release()
	var page pages.Page
	for n := range reading.Snapshot.Count() {
		if d.must(reading.Snapshot.Read(n, &page)); bytes.Contains(page[:], []byte(text)) {
			return true
		}
	}
	return false
}
