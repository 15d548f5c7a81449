package discovery

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/network/rendezvous"
	"github.com/strandline/strandline/internal/network/wire"
	"github.com/strandline/strandline/internal/trust/council"
)

// A pool's address trusts the voters of one day, who can sign a second line of councils after they have left. So each
// voter of a pool files its whole line, a council to a record, and that shows the rival up though no true host answers.

// maxParts is how many records the largest council takes.
const maxParts = 1 + council.MaxVoters*160/rendezvous.MaxRecord

// TipOf names a council by no more than its place and its voters, on which alone the next one depends.
func TipOf(c *wire.Council) *wire.Tip {
	voters := sha256.New()
	for _, d := range council.Devices(c) {
		voters.Write(d[:])
	}
	return &wire.Tip{History: council.History(c), Number: c.GetNumber(), Voters: voters.Sum(nil)}
}

// Line names the councils of one history, as one device has filed them.
type Line struct {
	Strand    ids.Strand
	Publisher ids.Device
	History   uint64
	// Kept chooses the records that outlast a relay's restart and the device's silence. The fifth release knows only the others.
	Kept bool
}

// Tips is the secret of the records that name the ends of the lines, kept or not.
func Tips(strand ids.Strand, kept bool) [32]byte { return keptIf(kept, LastResort(strand)) }

func keptIf(kept bool, secret [32]byte) [32]byte {
	if kept {
		return rendezvous.Kept(secret)
	}
	return secret
}

func (l Line) secret(number uint64, part int) [32]byte {
	b := slices.Concat([]byte("strandline line\x00"), l.Strand[:], l.Publisher[:])
	return keptIf(l.Kept, sha256.Sum256(append(binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(b, l.History), number), byte(part))))
}

// Read returns a council as it is filed at a relay, unchecked. It is nil if the relay lacks it.
func (l Line) Read(ctx context.Context, n Network, relay string, number uint64) (*wire.Council, error) {
	var whole []byte
	for part := 0; part < maxParts && len(whole) == part*rendezvous.MaxRecord; part++ {
		var latest []byte
		err := n.Lookup(ctx, l.secret(number, part), []string{relay}, func(publisher ids.Device, record []byte) {
			if publisher == l.Publisher {
				latest = record
			}
		})
		if err != nil {
			return nil, err
		}
		whole = append(whole, latest...)
	}
	if c := new(wire.Council); len(whole) > 0 && wire.Unmarshal(whole, c) == nil {
		return c, nil
	}
	return nil, nil
}

// lineRecords returns the record of last resort, and the records for every relay: that one, and a pool's councils.
func (p *Presence) lineRecords(secrets map[[32]byte]bool) (tips []byte, records map[[32]byte][]byte) {
	if _, stores := secrets[LastResort(p.Strand)]; !stores {
		return nil, nil
	}
	where, records := new(wire.Whereabouts), map[[32]byte][]byte{}
	chain := p.view.Councils
	if p.view.Roster.Pool == nil {
		chain = nil
	}
	for i, c := range slices.Backward(chain) {
		if i == len(chain)-1 || council.IsRecovery(chain[i+1]) {
			if where.Tips = append(where.Tips, TipOf(c)); proto.Size(where) > rendezvous.MaxRecord {
				where.Tips = where.Tips[:len(where.Tips)-1]
				break
			}
		}
		for part, content := range slices.Collect(slices.Chunk(wire.Marshal(c), rendezvous.MaxRecord)) {
			for _, kept := range []bool{false, true} {
				records[Line{p.Strand, p.Self, council.History(c), kept}.secret(c.GetNumber(), part)] = content
			}
		}
	}
	tips = wire.Marshal(where)
	if records[LastResort(p.Strand)] = tips; chain != nil {
		records[Tips(p.Strand, true)] = tips
	}
	return tips, records
}
