package strandline

import (
	"context"
	"crypto/ed25519"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/basics/lists"
	"github.com/strandline/strandline/internal/operations/handle"
	"github.com/strandline/strandline/internal/strands/arbiter"
	"github.com/strandline/strandline/internal/strands/strand"
	"github.com/strandline/strandline/internal/trust/invite"
)

// History is one of two that an admin must choose between.
type History struct {
	// Name is for [Strand.Choose].
	Name string `json:"name"`
	// RecoveredBy describes the device that started it, and is empty for the old one.
	RecoveredBy string `json:"recovered_by,omitempty"`
	// Current says that this device is on it.
	Current bool `json:"current"`
	// Problem says why it couldn't be fetched. Otherwise File is an export of it at Position, in the node's data folder.
	Problem  string   `json:"problem,omitempty"`
	File     string   `json:"file,omitempty"`
	Position Position `json:"position,omitempty"`
	// Report is a file that lists its Rows that the other lacks, or holds with other values. It is empty unless both were fetched.
	Report string `json:"report,omitempty"`
	Rows   int    `json:"rows"`
	// Removed describes the devices that it has removed, and that are members of the other. Choosing the other needs a word on them.
	Removed []string `json:"removed,omitempty"`
}

// Histories shows what an admin must choose between, when storage that a recovery took for lost has come back with more commits.
// It fetches the old history and the recovered one, saves both, and returns them in that order. The files are the caller's to delete.
// It returns none if no history within reach is frozen.
func (s *Strand) Histories(ctx context.Context) ([]History, error) {
	p := s.strand()
	defer p.Node.Disk().WatchFiles()()
	histories, err := handle.OnDisk(ctx, p.Node, true, func() ([]strand.History, error) { return p.Histories(ctx) })
	return lists.Map(histories, func(h strand.History) History { return History(h) }), err
}

// Choose is an admin's word on which of the [Strand.Histories] goes on. The other's commits are abandoned, and each device
// that holds them saves a copy. The first choice is final, and repeating it does no harm.
//
// If only the other has removed some devices, it fails with [ErrInvalid], and names them for [Strand.ChooseWith].
// It fails so too if it can't read whom the other has removed.
func (s *Strand) Choose(ctx context.Context, history string) error {
	return s.ChooseWith(ctx, history, ChooseOptions{})
}

// ChooseWithKey is [Strand.Choose] for any member's device, on the authority of an admin's recovery key, which stays unused.
func (s *Strand) ChooseWithKey(ctx context.Context, key, history string) error {
	if _, err := s.parseRecoveryKey(key); err != nil { // even an empty one
		return err
	}
	return s.ChooseWith(ctx, history, ChooseOptions{RecoveryKey: key})
}

// ChooseOptions are for [Strand.ChooseWith].
type ChooseOptions struct {
	// RecoveryKey is as in [Strand.ChooseWithKey], unless it is empty.
	RecoveryKey string `json:"recovery_key,omitempty"`
	// Remove names members or devices that the old history removes as it reopens. In the recovered one, use [Strand.Remove] first.
	Remove []string `json:"remove,omitempty"`
	// Readmit lets any others stay that only the other history has removed, even if its members can't be read.
	Readmit bool `json:"readmit,omitempty"`
}

// ChooseWith is [Strand.Choose] with all its options.
func (s *Strand) ChooseWith(ctx context.Context, history string, o ChooseOptions) (err error) {
	p, by := s.strand(), arbiter.Chooser{Remove: o.Remove, Readmit: o.Readmit}
	if o.RecoveryKey != "" {
		if by.RecoveryKey, err = s.parseRecoveryKey(o.RecoveryKey); err != nil {
			return err
		}
	}
	defer p.Node.Disk().WatchFiles()()
	_, err = handle.OnDisk(ctx, p.Node, false, func() (struct{}, error) { return struct{}{}, p.ChooseWith(ctx, by, history) })
	return err
}

func (s *Strand) parseRecoveryKey(key string) (ed25519.PrivateKey, error) {
	return recoveryKeyOf(s.strand().ID(), key)
}

func recoveryKeyOf(id ids.Strand, key string) (ed25519.PrivateKey, error) {
	k, err := invite.ParseRecoveryKey(key)
	if err != nil {
		return nil, err
	} else if k.ForAll() { // before anything is sent, since its public half must stay secret
		return nil, failure.New(ErrForbidden, "a key for all strands can't recover one: that takes an admin's key from `strandline recovery-key NAME`")
	}
	return k.Private(id)
}
