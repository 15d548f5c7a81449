package node_test

import (
	"bytes"
	"errors"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/strandline/strandline/internal/catchup/catchuppb"
	"github.com/strandline/strandline/internal/pages"
	"github.com/strandline/strandline/internal/strand"
	"github.com/strandline/strandline/internal/wire"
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
			if slices.ContainsFunc(e.GetFeed().GetEntries(), func(e *wire.Entry) bool { return e.GetIndex() == secret }) {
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
		reading, err := c.join("read").strand().Read(c.Context(), strand.Fresh)
		c.must(err)
		defer reading.Release()
		var page pages.Page
		for n := range reading.Snapshot.Count() {
			if c.must(reading.Snapshot.Read(n, &page)); bytes.Contains(page[:], []byte(secret)) {
				c.Fatalf("page %d holds it", n)
			}
		}
	})
}
