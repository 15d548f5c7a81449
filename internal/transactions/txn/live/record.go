package live

import (
	"context"
	"encoding/binary"
	"slices"

	"github.com/strandline/strandline/internal/sql/programs"
	"github.com/strandline/strandline/internal/transactions/txn"
)

// recordShelf is the [Shelf] of a device that has only its records. They hold the position and then the results, and no index.
type recordShelf struct{ *txn.RemoteClient }

func (s recordShelf) key() []byte { return append([]byte{'q'}, s.ID[:]...) }

func (s recordShelf) Read() (Stored, error) {
	record, err := s.Device.Records.Get(s.key())
	if record == nil {
		return Stored{}, err
	}
	d := programs.Decoder{Rest: record}
	position := uint64(d.Varint())
	return Stored{Position: position, Results: d.Rest}, nil
}

func (s recordShelf) Write(ctx context.Context, next Stored) error {
	var record []byte
	if next.Results != nil {
		record = append(binary.AppendVarint(nil, int64(next.Position)), next.Results...)
	}
	records := s.Device.Records
	// It never says that it has begun, since a record that lands late leaves no caller's write in doubt.
	return records.Attend(ctx, func(func() error) error {
		if old, err := records.Get(s.key()); err == nil && slices.Equal(old, record) {
			return nil
		}
		batch := records.NewBatch()
		if batch.Delete(s.key()); record != nil {
			batch.Set(s.key(), record)
		}
		return batch.Commit(true)
	})
}
