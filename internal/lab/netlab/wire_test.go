//go:build namespaces

package netlab

import (
	"encoding/binary"
	"fmt"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"
)

// BenchmarkWire reports how late packets are, and what the wires cost, at steady rates between eight pairs of hosts.
// Lateness includes the time that the receiver takes to wake. Run it with -benchtime 1x.
func BenchmarkWire(b *testing.B) {
	const pairs, length, delay = 8, 3 * time.Second, 20 * time.Millisecond
	for _, rate := range []int{1000, 100_000, 300_000} {
		b.Run(fmt.Sprint(rate, "pps"), func(b *testing.B) {
			lab := newLab(b)
			count := rate / pairs * int(length.Seconds())
			late := make([][]time.Duration, pairs)
			var flows sync.WaitGroup
			for i := range pairs {
				from, to := must(lab.AddHost("a", Cone, Link{Delay: delay})), must(lab.AddHost("b", None, Link{}))
				x, y := listenUDP(b, from), listenUDP(b, to)
				flows.Go(func() {
					packet, address, start := make([]byte, 300), addressOf(to, y), time.Now()
					for n := range count {
						time.Sleep(time.Until(start.Add(length * time.Duration(n) / time.Duration(count))))
						binary.BigEndian.PutUint64(packet, uint64(time.Since(epoch)))
						_, _ = x.WriteToUDPAddrPort(packet, address)
					}
				})
				flows.Go(func() {
					_ = y.SetReadDeadline(time.Now().Add(length + time.Second))
					for packet := make([]byte, 300); len(late[i]) < count; {
						if _, err := y.Read(packet); err != nil {
							return
						}
						late[i] = append(late[i], time.Since(epoch)-time.Duration(binary.BigEndian.Uint64(packet))-delay)
					}
				})
			}
			before := urgentThreadsCPU()
			flows.Wait()
			all := slices.Sorted(slices.Values(slices.Concat(late...)))
			b.ReportMetric(float64(all[len(all)/2].Microseconds()), "µs-late-p50")
			b.ReportMetric(float64(all[len(all)*99/100].Microseconds()), "µs-late-p99")
			b.ReportMetric(100-100*float64(len(all))/float64(count*pairs), "%lost")
			b.ReportMetric((urgentThreadsCPU()-before).Seconds()/length.Seconds(), "cores")
		})
	}
}

func urgentThreadsCPU() (total time.Duration) {
	for _, thread := range must(os.ReadDir("/proc/self/task")) {
		stat, _ := os.ReadFile("/proc/self/task/" + thread.Name() + "/stat")
		schedule, _ := os.ReadFile("/proc/self/task/" + thread.Name() + "/schedstat")
		var ran time.Duration
		if _, err := fmt.Sscan(string(schedule), &ran); err == nil && strings.Contains(string(stat), " -15 ") {
			total += ran
		}
	}
	return total
}
