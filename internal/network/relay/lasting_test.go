package relay

import (
	"encoding/binary"
	"os"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/strandline/strandline/internal/network/hop"
	"github.com/strandline/strandline/internal/network/rendezvous"
)

// fileMark sends a guarded put, which is the same each time.
func (v *visitor) fileMark() {
	put := binary.BigEndian.AppendUint16(slices.Concat([]byte{0, 0, 0, 1, 0}, fixtureMark.Tag[:]), uint16(len(fixtureMark.Sealed)))
	v.send(hop.Frame{Type: hop.TypeRequest, Body: slices.Concat(put, fixtureMark.Sealed, make([]byte, len(rendezvous.Version{})))})
}

// answers counts the replies to fileMark since it was last called.
func (v *visitor) answers() (receipts, refusals int) {
	frames, _ := v.take()
	for _, f := range frames {
		if f.Type == hop.TypeReply && f.Body[len(f.Body)-1] == 0 {
			receipts++
		} else if f.Type == hop.TypeReply {
			refusals++
		}
	}
	return receipts, refusals
}

// onSync replaces the sync of each append to the marks' file.
func (r *rig) onSync(sync func() error) {
	r.visitor("first").connect(true).fileMark() // which makes the file
	r.lasting.mu.Lock()
	defer r.lasting.mu.Unlock()
	r.lasting.syncFile = func(*os.File) error { return sync() }
}

func TestMarksAreSyncedTogetherBeforeTheyAreAnswered(t *testing.T) {
	withRelay(t, Config{}, func(t *testing.T, r *rig) {
		var servers []*visitor
		for i := range 20 {
			servers = append(servers, r.visitor(i).connect(true))
		}
		var syncs atomic.Int32
		r.onSync(func() error { time.Sleep(time.Second); syncs.Add(1); return nil })
		for _, v := range servers {
			v.fileMark()
			if receipts, refusals := v.answers(); receipts+refusals != 0 {
				t.Fatal("a mark was answered before its sync")
			}
		}
		time.Sleep(time.Second)
		if receipts, _ := servers[1].answers(); receipts != 0 {
			t.Fatal("a mark was answered after a sync that had begun before it came")
		}
		time.Sleep(time.Second)
		for i, v := range servers {
			if receipts, refusals := v.answers(); receipts != 1 || refusals != 0 {
				t.Errorf("server %d got %d receipts and %d refusals", i, receipts, refusals)
			}
		}
		if syncs.Load() != 2 {
			t.Errorf("they took %d syncs", syncs.Load())
		}
	})
}

func TestARelayWhoseDiskHangsForwardsAndGivesNoReceipt(t *testing.T) {
	withRelay(t, Config{}, func(t *testing.T, r *rig) {
		mended := make(chan struct{})
		r.onSync(func() error { <-mended; return nil })
		server, phone := r.visitor("server").connect(true), r.visitor("phone").connect(false)
		for range 10 * maxOwed {
			server.fileMark()
		}
		time.Sleep(hungAfter)
		server.fileMark()
		if receipts, refusals := server.answers(); receipts != 0 || refusals != 1 {
			t.Errorf("it gave %d receipts and %d refusals", receipts, refusals)
		}
		if !phone.reaches(server) {
			t.Error("it forwards nothing")
		}
		close(mended)
		settle()
		if receipts, _ := server.answers(); receipts == 0 || receipts > 1+maxOwed {
			t.Errorf("once the disk worked it gave %d receipts", receipts)
		}
	})
}

func TestAMarkWhoseSyncFailsIsRefused(t *testing.T) {
	withRelay(t, Config{}, func(t *testing.T, r *rig) {
		r.onSync(func() error { return syscall.EIO })
		server := r.visitor("server").connect(true)
		server.fileMark()
		if receipts, refusals := server.answers(); receipts != 0 || refusals != 1 {
			t.Errorf("it gave %d receipts and %d refusals", receipts, refusals)
		}
		time.Sleep(saveLastingEvery)
		server.fileMark() // the file is written afresh
		if receipts, _ := server.answers(); receipts != 1 {
			t.Errorf("the next try got %d receipts", receipts)
		}
	})
}
