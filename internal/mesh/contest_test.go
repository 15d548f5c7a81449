//go:build contest

// These compare the two candidates for the Bulk lane: go test -tags contest -run Contest -v ./internal/mesh

package mesh

import (
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/strandline/strandline/internal/lab/bubble"
	"github.com/strandline/strandline/internal/lab/packetnet"
	"github.com/strandline/strandline/internal/link"
	"github.com/strandline/strandline/internal/relay"
)

const (
	piece = 32 << 10
	ms    = time.Millisecond
	mbit  = 125_000
)

func cpuTime() time.Duration {
	var u syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &u)
	return time.Duration(u.Utime.Nano() + u.Stime.Nano())
}

// pay asks for an echo every 50 ms, whether or not the last has come, and returns the median and 99th percentile.
func pay(phone, storage *device, length time.Duration) (median, p99 time.Duration) {
	var waits []time.Duration
	tick, end := time.NewTicker(50*ms), time.After(length)
	defer tick.Stop()
	for {
		select {
		case <-tick.C:
			phone.Send(storage.id, link.Message{Lane: link.Urgent, Data: fmt.Appendf(nil, "?%200d", time.Now().UnixNano())})
		case echo := <-phone.echoes:
			var sent int64
			_, _ = fmt.Sscan(string(echo.message[1:]), &sent)
			waits = append(waits, time.Since(time.Unix(0, sent)))
		case <-end:
			slices.Sort(waits)
			return waits[len(waits)/2].Round(ms / 10), waits[len(waits)*99/100].Round(ms / 10)
		}
	}
}

// contest has storage send to a phone as fast as it can, while the phone pays.
func contest(t *testing.T, candidate string, relayCap int64, length time.Duration, setLinks func()) string {
	addresses := []string{startRelay(t, relay.Config{Bandwidth: relayCap}).Address()}
	storage := startDevice(t, "storage", onOwnHost).join(addresses, true, "phone").awaitHomes(t, 1)
	phone := startDevice(t, "phone", Options{Listen: "127.0.0.3:0", RelayedOnly: true}).join(addresses, false, "storage")
	setLinks()
	phone.reach(t, storage.id, 5*time.Second)
	time.Sleep(time.Second)
	for len(phone.echoes) > 0 {
		<-phone.echoes
	}
	var running sync.WaitGroup
	var got atomic.Int64
	from, to, data := storage.openTunnel(phone.id), phone.openTunnel(storage.id), make([]byte, piece)
	running.Go(func() {
		for {
			select {
			case m := <-phone.inbox:
				got.Add(int64(len(m.message)))
			case <-to.ctx.Done():
				return
			}
		}
	})
	cpu := cpuTime()
	switch candidate {
	case "own":
		running.Go(func() {
			for ; from.ctx.Err() == nil; time.Sleep(2 * ms) {
				for storage.Unsent(phone.id, link.Bulk) < 4<<20 {
					storage.Send(phone.id, link.Message{Lane: link.Bulk, Data: data})
				}
			}
		})
	case "quic":
		running.Go(func() { _ = to.receiveBulk() })
		running.Go(func() {
			for send, err := from.dialBulk(); err == nil; {
				err = send(data)
			}
		})
	}
	median, p99 := pay(phone, storage, length)
	megabytes, cpu := float64(got.Load())/1e6, cpuTime()-cpu
	_, _ = from.Close(), to.Close()
	running.Wait()
	return fmt.Sprintf("%.2f MB/s, payments %v and %v, %.1f ms of processor a MB", megabytes/length.Seconds(), median, p99, cpu.Seconds()*1000/megabytes)
}

func TestContestOnSimulatedLinks(t *testing.T) {
	type L = packetnet.Link
	for _, c := range []struct {
		name           string
		phone, storage L
		relayCap       int64
	}{
		{"mobile", L{Delay: 40 * ms, Loss: 0.01, Down: 100 * mbit}, L{Delay: 15 * ms}, 0},
		{"mobile-jitter", L{Delay: 35 * ms, Jitter: 10 * ms, Loss: 0.01, Down: 100 * mbit}, L{Delay: 15 * ms}, 0},
		{"10Mbit", L{Delay: 20 * ms, Down: 10 * mbit}, L{Delay: 10 * ms}, 0},
		{"100Mbit", L{Delay: 20 * ms, Down: 100 * mbit}, L{Delay: 10 * ms}, 0},
		{"relay-20Mbit", L{Delay: 20 * ms}, L{Delay: 10 * ms}, 20 * mbit},
	} {
		for _, candidate := range []string{"none", "own", "quic"} {
			for seed := range uint64(3) {
				t.Run(c.name+"/"+candidate, func(t *testing.T) {
					bubble.Test(t, func(t *testing.T) {
						t.Cleanup(func() { time.Sleep(time.Minute) })
						world := packetnet.New(seed)
						worlds.Store(t, world)
						fmt.Println(c.name, candidate, contest(t, candidate, c.relayCap, 20*time.Second, func() {
							world.SetLink(ownHost, c.storage)
							world.SetLink("127.0.0.3", c.phone)
						}))
					})
				})
			}
		}
	}
}

func TestContestOnLoopback(t *testing.T) {
	for _, candidate := range []string{"own", "quic"} {
		t.Run(candidate, func(t *testing.T) {
			fmt.Println("loopback", candidate, contest(t, candidate, 0, 5*time.Second, func() {}))
		})
	}
}
