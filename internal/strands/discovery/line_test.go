package discovery_test

import (
	"context"
	"crypto/ed25519"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/network/link"
	"github.com/strandline/strandline/internal/network/rendezvous"
	"github.com/strandline/strandline/internal/strands/discovery"
	"github.com/strandline/strandline/internal/trust/council"
	"github.com/strandline/strandline/internal/trust/pool"
	"github.com/strandline/strandline/internal/trust/roster"
)

// board keeps what fits in a record.
type board struct {
	*network
	filed map[[32]byte][]byte
}

func (b board) Publish(secret [32]byte, _ []string, record []byte) {
	if b.filed[secret] = record; record == nil || len(record) > rendezvous.MaxRecord {
		delete(b.filed, secret)
	}
}

func (b board) Lookup(_ context.Context, secret [32]byte, _ []string, found func(ids.Device, []byte)) error {
	if record := b.filed[secret]; record != nil {
		found(self, record)
		found(other, []byte("anyone can file one"))
	}
	return nil
}

func TestAPoolsVoterFilesCouncilsOfEverySize(t *testing.T) {
	_, n := start()
	b := board{n, map[[32]byte][]byte{}}
	p := discovery.New(discovery.Options{Strand: strand, Self: self, Network: b, Now: time.Now, Changed: func(link.Circle) {}})
	v := view(roster.Device{Storage: true}, address("listed:1", 1))
	v.Roster.Pool = new(pool.Table)
	_, signer, _ := ed25519.GenerateKey(nil)
	for size := range uint64(council.MaxVoters + 1) {
		c := council.New(0, size, make([]ids.Device, size)...)
		for range size {
			c.Signatures = append(c.Signatures, council.Sign(signer, strand, c))
		}
		v.Councils = append(v.Councils, c)
		p.Update(v)
	}
	for _, c := range v.Councils {
		for _, kept := range []bool{false, true} {
			if read, err := (discovery.Line{Strand: strand, Publisher: self, Kept: kept}).Read(t.Context(), b, "", c.GetNumber()); !proto.Equal(read, c) {
				t.Errorf("council %d came back as %v, %v", c.GetNumber(), read, err)
			}
		}
	}
	if p.Withdraw(); len(b.filed) > 0 {
		t.Error(len(b.filed), "records are left")
	}
}
