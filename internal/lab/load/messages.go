package load

import (
	"bytes"
	"context"
	"crypto/sha256"
	"fmt"
	"math/rand/v2"

	"github.com/strandline/strandline/internal/lab/rig"
)

const (
	// MessageBytes is the size of each message.
	MessageBytes = 16_000
	// MessagesPerBatch makes a batch about a megabyte.
	MessagesPerBatch = 64
	// MessageTable makes the table that holds them.
	MessageTable = "CREATE TABLE IF NOT EXISTS message(id INTEGER PRIMARY KEY, body BLOB NOT NULL)"
)

// Messages are the incompressible rows that make one strand large. Their ids count from 1.
type Messages struct {
	Seed   uint64
	Strand int
}

// Batch returns the statements that insert the messages after an id. They can be repeated.
func (m Messages) Batch(after int64) []Statement {
	batch := make([]Statement, MessagesPerBatch)
	for i, body := range m.bodies(after) {
		batch[i] = Statement{SQL: "INSERT OR IGNORE INTO message VALUES (?, ?)", Args: []any{after + 1 + int64(i), body}}
	}
	return batch
}

func (m Messages) bodies(after int64) [][]byte {
	noise := rand.NewChaCha8(sha256.Sum256(fmt.Appendln(nil, m.Seed, m.Strand, after)))
	bodies := make([][]byte, MessagesPerBatch)
	for i := range bodies {
		bodies[i] = make([]byte, MessageBytes)
		_, _ = noise.Read(bodies[i])
	}
	return bodies
}

// Audit checks every byte of a replica's first batches.
func (m Messages) Audit(ctx context.Context, db DB, batches int) (v rig.Verdict, _ error) {
	for batch := range int64(batches) {
		after := batch * MessagesPerBatch
		rows, err := db.Query(ctx, Statement{SQL: "SELECT body FROM message WHERE id > ? AND id <= ? ORDER BY id", Args: []any{after, after + MessagesPerBatch}})
		if err != nil {
			return v, fmt.Errorf("read the messages: %w", err)
		}
		if len(rows) != MessagesPerBatch {
			v.Violate("only %d of the %d messages after %d are there", len(rows), MessagesPerBatch, after)
			continue
		}
		for i, want := range m.bodies(after) {
			if got, _ := rows[i][0].([]byte); !bytes.Equal(got, want) {
				v.Violate("message %d is altered", after+1+int64(i))
			}
		}
	}
	return v, nil
}
