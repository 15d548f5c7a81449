package node_test

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/network/link"
	"github.com/strandline/strandline/internal/network/wire"
	"github.com/strandline/strandline/internal/sql/programs"
	"github.com/strandline/strandline/internal/strands/strand"
)

// capLinks gives what is large a link of so many bytes a second between each pair of devices.
func (c *cluster) capLinks(bytesPerS int) {
	free := map[[2]ids.Device]time.Time{}
	c.net.SetFate(func(from, to ids.Device, lane link.Lane, message []byte) (time.Duration, bool) {
		if lane < link.Steady {
			return oneWay, false
		}
		pair := [2]ids.Device{from, to}
		queued := max(time.Until(free[pair]), 0) + time.Duration(len(message))*time.Second/time.Duration(bytesPerS)
		free[pair] = time.Now().Add(queued)
		return oneWay + queued, false
	})
}

// payDuring has a device commit without pause while something else goes on, and returns its longest wait.
func (d *device) payDuring(work func()) (longest time.Duration) {
	d.mustExec(increment)
	ctx, stop := context.WithCancel(d.Context())
	var paying sync.WaitGroup
	paying.Go(func() {
		for ctx.Err() == nil {
			began := time.Now()
			if _, err := d.exec(increment + " WHERE rowid = 1"); err != nil {
				d.Error("a payment gave", err)
			}
			longest = max(longest, time.Since(began))
		}
	})
	func() {
		defer paying.Wait() // also if work ends the test
		defer stop()
		work()
	}()
	return longest
}

func (d *device) number(query string) int64 {
	d.Helper()
	n, _ := d.value(query).(int64)
	return n
}

// value reads fresh, and may read the private tables.
func (d *device) value(query string) (value any) {
	d.Helper()
	reading, err := d.strand().Read(d.Context(), strand.Fresh)
	d.must(err)
	defer reading.Release()
	d.must(d.node.Pool().System(reading.Base, func(s programs.System) error {
		rows, err := s.Query(query)
		if err == nil {
			value = rows[0][0]
		}
		return err
	}))
	return value
}

func noise(megabytes int) string {
	return fmt.Sprintf("INSERT INTO t SELECT 0, randomblob(1000000) FROM generate_series(1, %d)", megabytes)
}

const stagedChunks = "SELECT count(*) FROM strand_private_sessions WHERE id < 0"

func TestALargeWriteOnASlowLinkDoesNotHoldUpPayments(t *testing.T) {
	run(t, 3, 2, func(c *cluster) {
		payer, writer := c.devices[3], c.devices[4]
		c.capLinks(1 << 20)
		before := payer.number("PRAGMA page_count")
		if longest := payer.payDuring(func() { writer.mustExec(noise(5)) }); longest > 250*time.Millisecond {
			c.Error("a payment waited", longest)
		}
		if stored := payer.number("SELECT sum(length(pad)) FROM t"); stored != 5e6 || payer.number(stagedChunks) != 0 {
			c.Error(stored, "bytes were stored, beside", payer.number(stagedChunks), "chunks")
		}
		if grown := (payer.number("PRAGMA page_count") - before) * 4096; grown > 5.2e6 {
			c.Error("the strand grew by", grown)
		}
	})
}

func TestALargeWriteThatWillBeRefusedIsNeverProposed(t *testing.T) {
	run(t, 3, 2, func(c *cluster) {
		payer, writer := c.devices[3], c.devices[4]
		c.capLinks(1 << 20)
		for want, program := range map[failure.Code][]string{
			failure.TooLarge:  {noise(68)},
			failure.Rejected:  {noise(5), "UPDATE t SET n = -1"},
			failure.Forbidden: {noise(5), "DROP TABLE t"},
		} {
			longest := payer.payDuring(func() {
				if _, err := writer.exec(program...); !errors.Is(err, want) {
					c.Error("wanted", want, "and got", err)
				}
			})
			if size := payer.number("PRAGMA page_count"); longest > 150*time.Millisecond || size > 100 {
				c.Error(want, "made a payment wait", longest, "and left", size, "pages")
			}
		}
	})
}

func TestALargeWriteOutlivesItsLeaderAndLeavesNoChunks(t *testing.T) {
	run(t, 3, 2, func(c *cluster) {
		payer, writer, leader := c.devices[3], c.devices[4], c.leader()
		c.capLinks(1 << 20)
		payer.mustExec(increment)
		time.AfterFunc(2*time.Second, func() {
			if payer.number(stagedChunks) == 0 {
				c.Error("nothing had been staged when the leader died")
			}
			c.net.Unplug(leader.id)
		})
		writer.mustExec(noise(5))
		if stored := payer.number("SELECT sum(length(pad)) FROM t"); stored != 5e6 || payer.number(stagedChunks) != 0 {
			c.Error(stored, "bytes were stored, beside", payer.number(stagedChunks), "chunks")
		}
	})
}

func TestTheChunksOfARemovedMembersWriteAreFreed(t *testing.T) {
	run(t, 3, 1, func(c *cluster) {
		admin, writer := c.devices[0], c.devices[3]
		c.capLinks(1 << 20)
		time.AfterFunc(2*time.Second, func() { admin.remove(writer) })
		if _, err := writer.exec(noise(8)); !errors.Is(err, failure.Removed) {
			c.Fatal("the write gave", err)
		}
		admin.mustExec(increment)
		if rows, chunks := admin.number("SELECT count(*) FROM t"), admin.number(stagedChunks); rows != 1 || chunks != 0 {
			c.Error(rows, "rows and", chunks, "chunks are left")
		}
	})
}

func TestJitterDoesNotHoldALargeWriteToItsSmallestChunks(t *testing.T) {
	run(t, 3, 1, func(c *cluster) {
		random := rand.New(rand.NewPCG(1, 0))
		c.net.SetFate(func(_, _ ids.Device, _ link.Lane, _ []byte) (time.Duration, bool) {
			return oneWay + time.Duration(random.Int64N(int64(100*time.Millisecond))), false
		})
		began := time.Now()
		if c.devices[3].mustExec(noise(6)); time.Since(began) > 15*time.Second {
			c.Error("the write took", time.Since(began))
		}
	})
}

// withBlob is a program that carries so many bytes, and stores only their number.
func (d *device) withBlob(bytes int) []byte {
	program, err := programs.OneShot([]programs.Statement{{SQL: "INSERT INTO t VALUES(length(?), NULL)", Args: []any{make([]byte, bytes)}}}, programs.OneShotOptions{})
	d.must(err)
	return program
}

func TestADevicesLargeWritesTakeTurnsAndAllCommit(t *testing.T) {
	run(t, 3, 1, func(c *cluster) {
		const writes = 12
		writer := c.devices[3]
		program := writer.withBlob(15e6)
		var all sync.WaitGroup
		for range writes {
			all.Go(func() {
				if _, err := writer.strand().Submit(c.Context(), strand.Request{Program: program}); err != nil {
					c.Error(err)
				}
			})
		}
		if all.Wait(); writer.number("SELECT count(*) FROM t") != 1+writes {
			c.Error("some rows are missing")
		}
	})
}

func TestLargeResultsOutliveTheirLeader(t *testing.T) {
	for name, sql := range map[string]string{
		"staged":                "UPDATE t SET n = n + 1 WHERE rowid = 1 RETURNING n, randomblob(3000000)",
		"different in each run": "UPDATE t SET n = n + 1 WHERE rowid = 1 RETURNING n, CAST(replace(hex(zeroblob(1500000)), '0', n % 10) AS BLOB)",
		"just over what fits":   "UPDATE t SET n = n + 1 WHERE rowid = 1 RETURNING n, randomblob(270000)",
	} {
		t.Run(name, func(t *testing.T) {
			run(t, 3, 2, func(c *cluster) {
				payer, writer, leader := c.devices[3], c.devices[4], c.leader()
				c.net.SetFate(func(from, to ids.Device, _ link.Lane, message []byte) (time.Duration, bool) {
					if e := new(wire.Envelope); from == leader.id && to == writer.id && len(message) > 200_000 && wire.Unmarshal(message, e) == nil && e.GetVerdicts() != nil {
						go c.net.Unplug(leader.id)
						return 0, true
					}
					return oneWay, false
				})
				var receipt strand.Receipt
				payer.payDuring(func() { receipt = writer.mustExec(sql) })
				results, err := programs.DecodeResults(receipt.Results)
				c.must(err)
				if blob, _ := results[0].Rows[0][1].([]byte); len(blob) < 270_000 || writer.strand().Status().Leader == leader.id {
					c.Fatal("the result has", len(blob), "bytes, or the leader lives")
				}
				time.Sleep(2 * time.Hour)
				for range 4 {
					payer.mustExec(increment)
				}
				if left := payer.number(stagedChunks); left != 0 {
					c.Error(left, "rows of results are left")
				}
			})
		})
	}
}

func TestLargeResultsOnASlowLinkDoNotHoldUpPayments(t *testing.T) {
	run(t, 3, 2, func(c *cluster) {
		payer, writer := c.devices[3], c.devices[4]
		c.capLinks(1 << 20)
		if longest := payer.payDuring(func() { writer.mustExec(increment + " RETURNING randomblob(4000000)") }); longest > 250*time.Millisecond {
			c.Error("a payment waited", longest)
		}
	})
}
