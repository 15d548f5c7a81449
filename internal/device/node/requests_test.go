package node_test

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/network/link"
	"github.com/strandline/strandline/internal/network/wire"
	"github.com/strandline/strandline/internal/sql/programs"
	"github.com/strandline/strandline/internal/strands/strand"
)

func (c *cluster) requestOf(texts ...string) []byte {
	var actions []programs.Action
	for _, sql := range texts {
		actions = append(actions, programs.Action{Statement: programs.Statement{SQL: sql}})
	}
	program, err := programs.Request(actions)
	c.must(err)
	return program
}

func TestAKeyHasOneRowWhoseOutcomesTheNextLeaderGives(t *testing.T) {
	const refused = "SELECT require(0, 'no')"
	run(t, 3, 1, func(c *cluster) {
		phone := c.devices[3]
		requests := []strand.Request{
			{Key: "kept", Program: c.requestOf(increment, refused, increment)},
			{Key: "declined", Program: c.requestOf("BEGIN", increment, refused, "ROLLBACK")},
		}
		outcomes := func() (all string) {
			for _, r := range requests {
				receipt, err := phone.strand().Submit(c.Context(), r)
				if errors.Is(err, failure.Rejected) != (r.Key == "declined") || len(receipt.Results) == 0 {
					c.Fatalf("%s gave %+v, %v", r.Key, receipt, err)
				}
				_, _ = phone.strand().Submit(c.Context(), strand.Request{Key: r.Key, Harmless: true})
				all += string(receipt.Results)
			}
			return all
		}
		first := outcomes()
		c.leader().crash()
		phone.wantCount(strand.Fresh, 2)
		if again := outcomes(); again != first {
			c.Errorf("the outcomes were %q, and are now %q", first, again)
		}
		phone.wantCount(strand.Fresh, 2)
		if rows := phone.number("SELECT count(*) FROM strand_private_key_pages"); rows != 1 {
			c.Errorf("two keys have %d rows, where they should share a page", rows)
		}
		if records := phone.keysInFirstPage(); records != 2 {
			c.Errorf("two keys have %d records", records)
		}
	})
}

// keysInFirstPage adds up the counts of docs/formats/keys.md.
func (d *device) keysInFirstPage() (records int) {
	d.Helper()
	page := programs.Decoder{Rest: d.value("SELECT data FROM strand_private_key_pages WHERE id = 1").([]byte)}
	for range 3 {
		_, _, _ = page.Varint(), page.Byte(), page.Byte()
	}
	for range page.Bytes() { // a form for each tag
		page.Bytes()
	}
	for count := range slices.Chunk(page.Bytes(), 2) {
		records += int(binary.BigEndian.Uint16(count))
	}
	return records
}

// A rejection names the position of another's commit, whose results a resend must not be given.
func TestRequestsKeepTheirOwnOutcomesThroughLostVerdictsAndAFailover(t *testing.T) {
	run(t, 3, 1, func(c *cluster) {
		const writers, each = 8, 20
		var verdicts atomic.Int64
		c.net.SetFate(func(_, _ ids.Device, _ link.Lane, message []byte) (time.Duration, bool) {
			e := new(wire.Envelope)
			return oneWay, wire.Unmarshal(message, e) == nil && e.GetVerdicts().GetIndex() != 0 && verdicts.Add(1)%3 == 0
		})
		var wg sync.WaitGroup
		for w := range writers {
			wg.Go(func() {
				for i := range each {
					c.devices[3].sendMarkedRequest(int64(w*each+i), i%2 == 0, w%2 == 0)
				}
			})
		}
		leader := c.leader()
		time.Sleep(550 * time.Millisecond)
		leader.crash()
		wg.Wait()
		leader.start()
		c.converge(writers*each/2, c.devices...)
	})
}

func (d *device) sendMarkedRequest(mark int64, commits, keyed bool) {
	end, attempts := "ROLLBACK", 1
	if commits {
		end = "COMMIT"
	}
	r := strand.Request{Program: d.requestOf("BEGIN", fmt.Sprint(increment, " RETURNING ", mark), end)}
	if keyed {
		r.Key, attempts = fmt.Sprint(mark), 2
	}
	for range attempts {
		receipt, err := d.strand().Submit(d.Context(), r)
		if (err == nil) != commits || (err != nil && !errors.Is(err, failure.Rejected)) {
			d.Errorf("request %d, which ends in %s, gave %v", mark, end, err)
		}
		if len(receipt.Results) == 0 && !commits && !keyed { // nothing keeps those
			continue
		}
		if outcomes, err := programs.DecodeOutcomes(receipt.Results, 3); err != nil || outcomes[1].Result.Rows[0][0] != mark {
			d.Errorf("request %d has the outcomes %+v, %v", mark, outcomes, err)
		}
	}
}
