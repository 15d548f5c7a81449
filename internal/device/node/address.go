package node

import (
	"bytes"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"errors"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/network/wire"
	"github.com/strandline/strandline/internal/trust/witness"
)

// salts make the secret part of a host's address. An address that followed from the key alone would come back whenever
// the folder was emptied, though it had been ended. So each new folder makes its own, and only a relay's record adds an earlier one.
type salts struct {
	// present is that of the address which is shown. It is empty in a folder of an earlier release that has never renewed it.
	present []byte
	// own is the one that the folder began with. It may have been printed, so it works until the address is renewed.
	own []byte
}

var ownSaltKey = []byte{addressKey, 1}

func hadSaltKey(salt []byte) []byte { return append([]byte{addressKey, 2}, salt...) }

func (h *Host) hasHad(salt []byte) bool {
	noted, _ := h.device.Disk.Get(hadSaltKey(salt)) // without the note, the serials decide
	return noted != nil
}

// unsalted stands on the disk for an empty salt that a relay has given back.
var unsalted = []byte{0}

func newSalt(serial int64) []byte {
	secret := ids.NewStrand()
	return binary.BigEndian.AppendUint64(secret[:], uint64(serial))
}

// unordered is the serial of every salt that an earlier release made.
const unordered = 1

// saltSerial orders a host's salts, and is 0 until the first renewal. It goes by the clock, in case a later salt has been lost.
func saltSerial(salt []byte) int64 {
	if random := len(ids.Strand{}); len(salt) == random+8 {
		return int64(binary.BigEndian.Uint64(salt[random:]))
	}
	return int64(min(len(salt), unordered))
}

// loadSalts runs before the witness is opened, after which no folder is new.
func (h *Host) loadSalts() error {
	present, err1 := h.device.Disk.Get([]byte{addressKey})
	own, err2 := h.device.Disk.Get(ownSaltKey)
	used, err3 := witness.HasRun(h.device.Disk)
	if err := errors.Join(err1, err2, err3); err != nil {
		return err
	}
	if present == nil && own == nil && !used {
		own = newSalt(0)
		if h.record(ownSaltKey, own) != nil { // a node must start on a full disk
			h.keepTrying(func() error { return h.record(ownSaltKey, own) })
		} else {
			_ = h.record([]byte{addressKey}, own) // only an earlier release needs it, to show the same address
		}
	}
	if saltSerial(present) > 0 && !bytes.Equal(present, unsalted) && !h.hasHad(present) {
		_ = h.record(hadSaltKey(present), []byte{1}) // the next start tries again
	}
	if present == nil {
		present = own
	} else if bytes.Equal(present, unsalted) {
		present = nil
	}
	h.salts.Store(&salts{present, own})
	return nil
}

func (h *Host) tokenWith(salt []byte) []byte {
	mac := hmac.New(sha256.New, h.device.Key.Seed())
	mac.Write([]byte("strandline host token 1"))
	mac.Write(salt)
	return mac.Sum(nil)[:16]
}

// hostToken is the secret part of the host address.
func (h *Host) hostToken() []byte { return h.tokenWith(h.salts.Load().present) }

func (h *Host) isHostToken(token []byte) bool {
	s := h.salts.Load()
	return hmac.Equal(token, h.tokenWith(s.present)) || s.own != nil && saltSerial(s.present) == 0 && hmac.Equal(token, h.tokenWith(s.own))
}

// RenewHostAddress makes the present host address useless for bringing more strands.
func (h *Host) RenewHostAddress() error {
	defer h.fileTicketsNow()
	h.refusing.Lock()
	defer h.refusing.Unlock()
	return h.setSalt(newSalt(max(saltSerial(h.salts.Load().present)+1, h.device.Now().UnixMilli())))
}

// setSalt changes the host address. The caller holds n.refusing.
func (h *Host) setSalt(salt []byte) error {
	stored := salt
	if len(salt) == 0 {
		stored = unsalted
	}
	batch := h.device.Disk.NewBatch()
	batch.Set([]byte{addressKey}, stored)
	batch.Set(hadSaltKey(salt), []byte{1})
	if err := batch.Commit(true); err != nil {
		return err
	}
	h.salts.Store(&salts{salt, h.salts.Load().own})
	return nil
}

// addressToFile returns nil on a node that has no address to lose.
func (h *Host) addressToFile() *wire.OwnTickets {
	salt := h.salts.Load().present
	if h.config.Host == nil && saltSerial(salt) == 0 {
		return nil
	}
	return &wire.OwnTickets{AddressSalt: salt, Unsalted: len(salt) == 0}
}

// takeBackAddress adopts a filed address that is later than the disk's, or that an earlier folder has handed out.
func (h *Host) takeBackAddress(filed *wire.OwnTickets) error {
	h.refusing.Lock()
	defer h.refusing.Unlock()
	salt, s := filed.GetAddressSalt(), h.salts.Load()
	isOwn := s.own != nil && bytes.Equal(s.present, s.own)
	if len(salt) == 0 && !filed.GetUnsalted() || bytes.Equal(salt, s.present) {
		return nil
	}
	if saltSerial(s.present) == unordered && h.hasHad(salt) { // the folder has since run an earlier release, which ended that address
		return nil
	}
	// Of two that have no order the filed one is the later, since the release that made them filed none.
	if theirs, ours := saltSerial(salt), saltSerial(s.present); !isOwn && (theirs < ours || theirs == ours && theirs != unordered) {
		return nil
	}
	h.device.Logger.Warn("this host's folder had lost its latest address, and is getting it back from a relay: `strandline status` shows it")
	return h.setSalt(salt)
}
