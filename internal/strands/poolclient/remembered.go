package poolclient

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"github.com/strandline/strandline/internal/network/wire"
)

// A device keeps the councils that it has seen follow an address's. It then never again takes that address's former
// voters for the pool, whatever the relays have lost.

// descentPrefix starts the keys of those councils, each of which ends with its place in the descent.
func (s *search) descentPrefix() []byte {
	sum := sha256.Sum256(slices.Concat(s.address.Strand[:], s.address.View))
	return slices.Clip(append([]byte{'p'}, sum[:16]...))
}

// recall follows the councils that earlier searches have proved, and returns the length of the descent.
func (s *search) recall() (known int, err error) {
	var chain []*wire.Council
	err = s.device.Records.Scan(s.descentPrefix(), append(s.descentPrefix(), 0xff), func(_, value []byte) bool {
		c := new(wire.Council)
		chain = append(chain, c)
		return wire.Unmarshal(value, c) == nil
	})
	s.follow(chain)
	return len(s.descent), err
}

// remember saves the descent beyond what was known. The search's calls must have ended.
func (s *search) remember(ctx context.Context, known int) {
	if len(s.descent) == known {
		return
	}
	records := s.device.Records
	err := records.Attend(ctx, func(begin func() error) error {
		if err := cmp.Or(records.Writable(), begin()); err != nil {
			return err
		}
		batch := records.NewBatch()
		for i, c := range s.descent[known:] {
			batch.Set(binary.BigEndian.AppendUint64(s.descentPrefix(), uint64(known+i)), wire.Marshal(c))
		}
		return batch.Commit(true)
	})
	if err != nil {
		s.device.Logger.Warn("a pool's present hosts were not saved", "pool", s.address.Name, "error", err)
	}
}
