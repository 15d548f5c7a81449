//go:build namespaces

package faults

import (
	"testing"
	"time"

	"github.com/strandline/strandline/internal/interfaces/api/client"
	"github.com/strandline/strandline/internal/lab/netlab"
)

// One entry takes far longer to arrive than a device waits for any message.
func TestALargeEntryCrossesASlowLinkOnce(t *testing.T) {
	const size = 3 << 20
	s := newStage(t, false)
	phone := s.devices[1]
	host := s.bed.Host(phone.process)
	s.must(host.SetLink(netlab.Link{Delay: 40 * time.Millisecond, Down: 2 * netlab.Mbit}))
	before := host.Traffic().ReceivedBytes
	_, err := s.devices[0].client.DB(s.strand, client.Fresh).Batch(s.ctx, "",
		client.SQL(`CREATE TABLE photos(bytes BLOB)`),
		client.SQL(`WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n LIMIT 12) INSERT INTO photos SELECT randomblob(?1) FROM n`, size/12))
	s.must(err)
	s.awaitWhole(s.ctx, phone)
	if received := host.Traffic().ReceivedBytes - before; received < size || received > 2*size {
		t.Errorf("an entry of %d bytes took %d to deliver", size, received)
	}
	s.must(host.SetLink(netlab.Link{}))
}
