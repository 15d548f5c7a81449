package node_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"testing"
	"time"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/network/link"
	"github.com/strandline/strandline/internal/strands/strand"
)

var availabilityDays = flag.Int("days", 2, "how long TestAvailabilityOfThreeVotersThatComeAndGo simulates")

// With -v and -days 365 this gives the figures of journal/restarts.md.
func TestAvailabilityOfThreeVotersThatComeAndGo(t *testing.T) {
	const day, settling = 24 * time.Hour, 30 * time.Second
	type spells struct{ up, down time.Duration } // their means
	server, home, laptop := spells{30 * day, 10 * time.Minute}, spells{7 * day, 8 * time.Hour}, spells{8 * time.Hour, 16 * time.Hour}
	for name, voters := range map[string][3]spells{
		"servers": {server, server, server}, "home machines": {home, home, home},
		"two servers and a laptop": {server, server, laptop}, "a server and two laptops": {server, laptop, laptop}, "laptops": {laptop, laptop, laptop},
	} {
		for _, trusted := range []bool{false, true} {
			t.Run(fmt.Sprintf("%s, trusted: %v", name, trusted), func(t *testing.T) {
				run(t, 3, 1, func(c *cluster) {
					random, began := rand.New(rand.NewPCG(1, 1)), time.Now()
					after := func(mean time.Duration) time.Duration { return time.Duration(random.ExpFloat64() * float64(mean)) }
					var changes [3]time.Duration
					for i, v := range voters {
						changes[i] = after(v.up)
					}
					var now, served, majority time.Duration
					for end, up := time.Duration(*availabilityDays)*day, 3; now < end; {
						next := min(changes[0], changes[1], changes[2], end)
						time.Sleep(settling)
						_, err := c.devices[3].count(strand.Fresh)
						if err == nil {
							served += next - now
						} else if up == 3 || (up == 2 && trusted) {
							c.Fatalf("with %d voters up after %v: %v", up, time.Since(began), err)
						}
						if up >= 2 {
							majority += next - now
						}
						now = next // nothing changes by itself meanwhile, so that time is skipped
						for i, d := range c.devices[:3] {
							switch {
							case changes[i] != now:
							case d.node != nil:
								d.crash()
								changes[i], up = now+after(voters[i].down), up-1
							default:
								if trusted {
									d.trustDisk()
								}
								d.start()
								changes[i], up = now+after(voters[i].up), up+1
							}
						}
					}
					t.Logf("a majority ran for %.3f%% of the time, and the strand worked for %.3f%%", 100*majority.Seconds()/now.Seconds(), 100*served.Seconds()/now.Seconds())
				})
			})
		}
	}
}

func TestClaimsAddLittleToACommit(t *testing.T) {
	run(t, 3, 1, func(c *cluster) {
		var bytes, messages atomic.Int64
		c.net.SetFate(func(_, _ ids.Device, _ link.Lane, message []byte) (time.Duration, bool) {
			if envelopeOf(message).GetPeer() != nil {
				bytes.Add(int64(len(message)))
				messages.Add(1)
			}
			return oneWay, false
		})
		cost := func() int64 {
			const commits = 100
			c.devices[3].commitsWithin(time.Minute)
			bytes.Store(0)
			messages.Store(0)
			for range commits {
				c.devices[3].mustExec(increment)
			}
			t.Logf("a commit takes %d bytes between voters, in %.1f messages", bytes.Load()/commits, float64(messages.Load())/commits)
			return bytes.Load() / commits
		}
		before := cost()
		for _, d := range c.devices[:3] {
			d.crash()
			d.start()
			c.awaitVoters(3, d)
		}
		if after := cost(); after > before*5/4 {
			c.Errorf("once every seat has a claim, a commit takes %d bytes in place of %d", after, before)
		}
	})
}
