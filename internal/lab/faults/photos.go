package faults

import (
	"context"
	"fmt"
	"hash/crc32"
	"math/rand/v2"
	"reflect"
	"time"

	"github.com/strandline/strandline/internal/interfaces/api/client"
	"github.com/strandline/strandline/internal/lab/check"
)

// createPhotos is the design in docs/privacy.md, less its quotas. A listing's title is its version.
var createPhotos = []string{
	`CREATE TABLE listings(id TEXT PRIMARY KEY, seller TEXT NOT NULL, title INT NOT NULL, photo BLOB) STRICT`,
	`CREATE TABLE files(hash BLOB NOT NULL, owner TEXT NOT NULL, bytes BLOB NOT NULL, UNIQUE (hash, owner)) STRICT`,
	`CREATE VIEW photo AS SELECT hash, bytes FROM files WHERE EXISTS (SELECT 1 FROM listings WHERE photo = hash AND seller = owner) GROUP BY hash`,
	`CREATE VIEW offer AS SELECT id, title, NULL AS bytes FROM listings WHERE seller = strand_member()`,
	`CREATE TRIGGER offer_add INSTEAD OF INSERT ON offer BEGIN
		INSERT INTO files VALUES (sha256(NEW.bytes), strand_member(), NEW.bytes);
		INSERT INTO listings VALUES (NEW.id, strand_member(), NEW.title, sha256(NEW.bytes));
	END`,
	`CREATE TRIGGER offer_withdraw INSTEAD OF DELETE ON offer BEGIN DELETE FROM listings WHERE id = OLD.id; END`,
	`CREATE TRIGGER unnamed AFTER DELETE ON listings BEGIN DELETE FROM files WHERE hash = OLD.photo AND owner = OLD.seller; END`,
}

const photoCapabilities = ",select:listings,select:photo/hash,select:offer,insert:offer,delete:offer"

// photoOf returns a version of a member's photo. Half are large enough to travel ahead of their place in the order.
func photoOf(name string, version int64) []byte {
	random := rand.New(rand.NewPCG(uint64(crc32.ChecksumIEEE([]byte(name))), uint64(version)))
	return noise(random, oneOf(random, 30_000, 1_500_000))
}

// swapPhotos has each member replace its photo and fetch the others', until stop.
func (f *fault) swapPhotos(wallets []*wallet) (stop func()) {
	var tasks []func(context.Context)
	for _, w := range wallets {
		posting, fetching := f.branch(), f.branch()
		tasks = append(tasks, func(ctx context.Context) {
			w.photos++
			statements := []client.Stmt{client.SQL(`DELETE FROM offer`), client.SQL(`INSERT INTO offer VALUES(?, ?, ?)`, w.name, w.photos, photoOf(w.name, w.photos))}
			f.step(w.node, w.name, w.photos, func(ctx context.Context) (uint64, error) {
				reply, err := w.client.DB(f.strand, client.Fresh).Batch(ctx, fmt.Sprint("photo ", w.photos), statements...)
				return reply.Position, err
			})
			sleep(ctx, between(posting, 0, 3*time.Second))
		}, func(ctx context.Context) {
			f.fetchPhoto(w.node, oneOf(fetching, wallets...).name)
			sleep(ctx, between(fetching, 0, time.Second))
		})
	}
	return f.repeatedly(tasks...)
}

// step repeats an attempt, which must be safe to repeat, until a subject has the version.
func (f *fault) step(n *node, subject string, version int64, attempt func(context.Context) (position uint64, _ error)) {
	f.insist(n, check.Op{Kind: check.Step, Subject: subject, Count: version}, func(ctx context.Context, op *check.Op) (err error) {
		op.Position, err = attempt(ctx)
		return err
	})
}

func (f *fault) fetchPhoto(n *node, owner string) {
	const fetch = `SELECT title, (SELECT bytes FROM photo WHERE hash = listings.photo) FROM listings WHERE id = ?`
	f.request(n, check.Op{Kind: check.Sight, Subject: owner, Level: check.Fresh}, func(ctx context.Context, op *check.Op) error {
		reply, err := n.client.DB(f.strand, client.Fresh).Exec(ctx, fetch, owner)
		if op.Position = reply.Position; err != nil || len(reply.Rows()) == 0 {
			return err
		}
		if op.Count, _ = reply.Rows()[0][0].(int64); !reflect.DeepEqual(reply.Rows(), [][]any{{op.Count, photoOf(owner, op.Count)}}) {
			op.Count = check.Torn
		}
		return nil
	})
}

func (f *fault) auditPhotos() {
	f.await(f.ctx, check.AllOrNothing, "each file to have gone with its listing", func(ctx context.Context) error {
		_, err := f.admin().client.DB(f.strand, client.Fresh).Exec(ctx,
			`SELECT require((SELECT count(*) FROM files) = (SELECT count(*) FROM listings), 'some have not')`)
		return err
	})
}
