package market

import (
	"bytes"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/strandline/strandline/internal/lab/load"
	"github.com/strandline/strandline/internal/sql/programs"
)

const (
	canWithPhotos = ",select:photo/hash,insert:offer"
	photos        = `;
ALTER TABLE listings ADD photo BLOB;
CREATE INDEX listings_photo ON listings(photo);
CREATE TABLE files(hash BLOB PRIMARY KEY, owner TEXT NOT NULL, size INT NOT NULL, bytes BLOB NOT NULL) STRICT;
CREATE INDEX files_owner ON files(owner, size);
CREATE VIEW photo AS SELECT hash, bytes FROM files WHERE EXISTS (SELECT 1 FROM listings WHERE photo = hash);
CREATE VIEW offer(title, bytes) AS SELECT NULL, NULL WHERE 0;
CREATE TRIGGER offer INSTEAD OF INSERT ON offer BEGIN
  SELECT require(total(size) + length(NEW.bytes) <= 8e6, 'your_photos_full') FROM files WHERE owner = strand_member();
  INSERT INTO files VALUES (sha256(NEW.bytes), strand_member(), length(NEW.bytes), NEW.bytes);
  INSERT INTO listings VALUES (uuid7(), NEW.title, 90, sha256(NEW.bytes));
END`
)

// PhotoResult is the part of a [Result] that needs a photo.
type PhotoResult struct {
	PostedMs float64 `json:"photo_posted_ms"`
	// These run from a payment's intended start to its payee's live query: for the first after the photo's
	// acknowledgement, for the slowest of all after that, and for the slowest that began while it was being posted.
	NextShowsMs   float64 `json:"next_shows_ms"`
	LaterShowMs   float64 `json:"later_show_max_ms"`
	DuringShowsMs float64 `json:"during_show_max_ms"`
	// ViewedMs is how long the last viewer waited for it.
	ViewedMs float64 `json:"photo_viewed_ms"`
}

// photo is what became of the one that was posted.
type photo struct {
	began, posted, viewed time.Time
	err                   error
}

func (m *market) postPhoto(ctx context.Context, at time.Time) {
	content, p := make([]byte, m.Photo), &m.photo
	rand.Read(content)
	load.SleepUntil(ctx, at)
	p.began = time.Now()
	_, p.err = m.wallets[0].Commit(ctx, "", programs.Statement{SQL: `INSERT INTO offer VALUES ('bike', ?)`, Args: []any{content}})
	if p.posted = time.Now(); p.err != nil {
		return
	}
	hash, errs := sha256.Sum256(content), make([]error, m.Viewers)
	var viewing sync.WaitGroup
	for i, w := range m.wallets[len(m.wallets)-m.Viewers:] {
		viewing.Go(func() {
			reply, err := w.Read(ctx, programs.Statement{SQL: `SELECT bytes FROM photo WHERE hash = ?`, Args: []any{hash[:]}})
			if errs[i] = err; err == nil && (len(reply.Results[0].Rows) != 1 || !bytes.Equal(reply.Results[0].Rows[0][0].([]byte), content)) {
				errs[i] = fmt.Errorf("%s was not given its bytes", w.Member())
			}
		})
	}
	viewing.Wait()
	p.viewed, p.err = time.Now(), errors.Join(errs...)
}

// report takes the payments in the order of their starts.
func (p *photo) report(r *Result, payments []*payment) {
	if p.err != nil {
		r.Violate("the photo has failed: %v", p.err)
	}
	var during, later load.Durations
	for _, paid := range payments {
		switch seenAt, seen := paid.payee.sawAt(paid.id); {
		case !seen: // which the audit reports
		case paid.start.After(p.posted):
			later = append(later, seenAt.Sub(paid.start))
		case paid.start.After(p.began):
			during = append(during, seenAt.Sub(paid.start))
		}
	}
	ms := func(d time.Duration) float64 { return load.Durations{d}.Ms(1) }
	r.PhotoResult = &PhotoResult{
		PostedMs: ms(p.posted.Sub(p.began)), NextShowsMs: slices.Clone(later[:min(len(later), 1)]).Ms(1), LaterShowMs: later.Ms(1),
		DuringShowsMs: during.Ms(1), ViewedMs: ms(p.viewed.Sub(p.posted)),
	}
}
