package catchup

import (
	"errors"
	"flag"
	"runtime/debug"
	"runtime/metrics"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/protobuf/proto"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/disk/pages"
)

var strandMB = flag.Int("strand-mb", 200, "the size of BenchmarkJoin's strand")

// BenchmarkJoin copies a strand between real disks over an unlimited link. Its memory is that of both ends together.
func BenchmarkJoin(b *testing.B) {
	w := newWorld(b)
	donor, count := w.addOn(vfs.Default, b.TempDir()), *strandMB*1e6/pages.Size
	for n := 0; n < count; n += 2048 {
		donor.commit(min(n+2048, count), 0)
	}
	for _, w.roundTrip = range []time.Duration{0, 60 * time.Millisecond} {
		b.Run(w.roundTrip.String(), func(b *testing.B) {
			b.SetBytes(int64(count) * pages.Size)
			debug.FreeOSMemory()
			var peak uint64
			memory := []metrics.Sample{{Name: "/memory/classes/total:bytes"}, {Name: "/memory/classes/heap/released:bytes"}}
			stop := every(20*time.Millisecond, func() {
				metrics.Read(memory)
				peak = max(peak, memory[0].Value.Uint64()-memory[1].Value.Uint64())
			})
			for b.Loop() {
				phone := w.addOn(vfs.Default, b.TempDir())
				_, err := Fetch(b.Context(), phone.pages, Options{Call: phone.call, Trusted: list(donor)})
				ok(b, errors.Join(err, phone.store.DropPages(strand)))
			}
			stop()
			b.ReportMetric(float64(peak)/1e6, "peak-MB")
		})
	}
}

// BenchmarkServePages shows the garbage that a donor makes for each reply.
func BenchmarkServePages(b *testing.B) {
	donor := newWorld(b).add().commit(maxGet, 0)
	request := getRequest(donor.ask(0, openRequest(1)).GetOffer().GetState(), maxGet)
	request.Version = version
	for n := range request.GetGet().GetPages() {
		request.GetGet().Pages[n] = uint32(n)
	}
	encoded, _ := proto.Marshal(request)
	b.ReportAllocs()
	for b.Loop() {
		donor.ask(0, openRequest(1))
		reply, err := donor.donor.Serve(b.Context(), ids.Device{0xff}, strand, donor.holdings(), encoded)
		ok(b, err)
		b.ReportMetric(float64(len(reply)), "sent-B/op")
	}
}
