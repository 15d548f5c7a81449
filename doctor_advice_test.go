package strandline_test

import (
	"crypto/ed25519"
	"errors"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/strandline/strandline"
	"github.com/strandline/strandline/internal/ids"
	"github.com/strandline/strandline/internal/link"
	"github.com/strandline/strandline/internal/node"
)

// withRelayClocks is a network that has a relay for each clock, which is so far ahead.
type withRelayClocks struct {
	link.Network
	ahead *atomic.Pointer[[]time.Duration]
}

func (n withRelayClocks) Relays(ids.Strand) (relays []link.RelayState) {
	for _, ahead := range *n.ahead.Load() {
		relays = append(relays, link.RelayState{Reserved: true, Time: time.Now().Add(ahead)})
	}
	return relays
}

func TestTheDoctorComparesAVotersClockWithItsRelays(t *testing.T) {
	uninterrupted(t, func(e *errands) {
		var ahead atomic.Pointer[[]time.Duration]
		ahead.Store(new([]time.Duration))
		voter := strandline.Wrap(must(node.Open(node.Config{Dir: "/data", FS: vfs.NewMem(), Connect: func(key ed25519.PrivateKey, h link.Handler) (link.Network, error) {
			network, err := e.net.Connect(key, h)
			return withRelayClocks{network, &ahead}, err
		}})))
		defer voter.Close()
		must(voter.Create(e.Context(), "own", strandline.CreateOptions{}))
		for _, clocks := range [][]time.Duration{{2 * time.Hour, 3 * time.Hour}, {2 * time.Hour, 0}} {
			ahead.Store(&clocks)
			time.Sleep(time.Hour) // until the strand is idle
			if findings := fmt.Sprint(voter.Doctor(e.Context())); strings.Contains(findings, "2h0m0s behind its relays'") != (clocks[1] != 0) {
				e.Errorf("with relays that are %v ahead, the doctor finds %s", clocks, findings)
			}
		}
	})
}

// shortDisk says that it has no space once full is set, but refuses no write.
type shortDisk struct {
	vfs.FS
	full *atomic.Bool
}

func (d shortDisk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	if d.full.Load() {
		return vfs.DiskUsage{TotalBytes: 64 << 20}, nil
	}
	return vfs.DiskUsage{TotalBytes: 64 << 20, AvailBytes: 60 << 20}, nil
}

func TestTheDoctorPromisesNoQueuedWritesOnAFullDisk(t *testing.T) {
	uninterrupted(t, func(e *errands) {
		var full atomic.Bool
		voter, phone := e.open(nil), e.openOn(shortDisk{vfs.NewMem(), &full}, nil)
		own := must(voter.Create(e.Context(), "own", strandline.CreateOptions{}))
		s := must(phone.Join(e.Context(), must(own.Invite(e.Context(), strandline.InviteOptions{})).Link, strandline.JoinOptions{}))
		voter.Close()
		full.Store(true)
		time.Sleep(time.Minute)
		_, err := s.Queue(e.Context(), statements("CREATE TABLE t(v)"))
		if findings := fmt.Sprint(s.Doctor(e.Context())); !errors.Is(err, strandline.ErrDiskFull) || !strings.Contains(findings, "only stale reads work") {
			e.Errorf("queueing gives %v, and the doctor finds %s", err, findings)
		}
	})
}
