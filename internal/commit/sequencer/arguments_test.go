package sequencer

import (
	"bytes"
	"encoding/binary"
	"testing"
	"time"

	"github.com/klauspost/compress/flate"
)

// BenchmarkArguments gives the best case of a feed of arguments: the SQL is known to the receiver, the key is the
// payment's id, which travels as 16 bytes, and a run has one checksum. The time is that of a replay on a warm connection.
func BenchmarkArguments(b *testing.B) {
	const run = 20
	l := newTill(b)
	l.run(5000, 50)
	var packed bytes.Buffer
	var replaying time.Duration
	w, _ := flate.NewWriter(nil, 5)
	for b.Loop() {
		arguments := binary.BigEndian.AppendUint64(nil, uint64(l.sum))
		for range run {
			began, before := time.Now(), l.clock
			l.pay()
			replaying += time.Since(began)
			row, err := l.row(`SELECT unhex(id), payer, payee, amount FROM ledger ORDER BY rowid DESC LIMIT 1`)
			l.must(err)
			payer, payee, amount := column[int64](row, 1), column[int64](row, 2), column[int64](row, 3)
			arguments = append(arguments, column[[]byte](row, 0)...)
			// The device, its sequence number and the leader's time come first.
			for _, n := range []int64{payer, int64(l.position / 40), l.clock.Sub(before).Milliseconds(), payer, payee, amount, l.clock.UnixMicro(), -amount, payer, amount, payee} {
				arguments = binary.AppendVarint(arguments, n)
			}
		}
		l.cut()
		w.Reset(&packed)
		_, _ = w.Write(arguments)
		l.must(w.Close())
	}
	b.ReportMetric(float64(packed.Len())/float64(b.N*run), "bytes/payment")
	b.ReportMetric(float64(replaying)/float64(b.N*run), "replay-ns/payment")
}
