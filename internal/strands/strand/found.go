package strand

import (
	"cmp"
	"context"
	"errors"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/commit/sequencer"
	"github.com/strandline/strandline/internal/disk/pages"
	"github.com/strandline/strandline/internal/network/wire"
	"github.com/strandline/strandline/internal/replication/replica"
	"github.com/strandline/strandline/internal/sql/programs"
	"github.com/strandline/strandline/internal/trust/council"
	"github.com/strandline/strandline/internal/trust/roster"
)

// Found writes a new strand whose only voter is this device, starting from the given database, and returns its
// membership for the caller to save. It first gives the id to begin. If it fails after that, the caller deletes the pages.
func Found(ctx context.Context, d *Device, f roster.Founding, from pages.Source, begin func(ids.Strand) error) (*wire.Membership, error) {
	if from.Count() > sequencer.MaxStrandPages {
		return nil, failure.New(failure.TooLarge, "a strand holds at most %d GiB", sequencer.MaxStrandPages*pages.Size>>30)
	}
	var first *wire.Council
	f.Strand, first = council.FirstWith(d.Self, cmp.Or(f.Salt, ids.Nonce()))
	f.Level = d.Level
	f.Device, f.Seat, f.Consent, f.Now = d.Self, ids.Nonce(), roster.SignConsent(d.Key, f.Strand), d.Now()
	if err := begin(f.Strand); err != nil {
		return nil, err
	}
	p, err := d.Disk.Pages(f.Strand)
	if err == nil {
		err = replica.Beginning{
			From: from, Councils: []*wire.Council{first}, Seat: f.Seat,
			Change: func(s programs.System) error { return errors.Join(roster.Genesis(s, f), sequencer.CreateTables(s)) },
		}.Install(ctx, d.Pool, p)
	}
	if err != nil {
		return nil, err
	}
	d.Witness.AwaitAlert() // or the seat could go with an id that is about to end
	disk := d.Witness.Disk()
	return &wire.Membership{Name: f.Name, Relays: f.Relays, Council: first, Seat: f.Seat, SeatDisk: disk, SeatIncarnation: d.Witness.Incarnation(), VerifiedDisk: disk, JoinedAt: 1}, nil
}
