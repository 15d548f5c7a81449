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

func (n *Node) hasHad(salt []byte) bool {
	noted, _ := n.device.Disk.Get(hadSaltKey(salt)) // without the note, the serials decide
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
func (n *Node) loadSalts() error {
	present, err1 := n.device.Disk.Get([]byte{addressKey})
	own, err2 := n.device.Disk.Get(ownSaltKey)
	used, err3 := witness.HasRun(n.device.Disk)
	if err := errors.Join(err1, err2, err3); err != nil {
		return err
	}
	if present == nil && own == nil && !used {
		own = newSalt(0)
		if n.record(ownSaltKey, own) != nil { // a node must start on a full disk
			n.keepTrying(func() error { return n.record(ownSaltKey, own) })
		} else {
			_ = n.record([]byte{addressKey}, own) // only an earlier release needs it, to show the same address
		}
	}
	if saltSerial(present) > 0 && !bytes.Equal(present, unsalted) && !n.hasHad(present) {
		_ = n.record(hadSaltKey(present), []byte{1}) // the next start tries again
	}
	if present == nil {
		present = own
	} else if bytes.Equal(present, unsalted) {
		present = nil
	}
	n.salts.Store(&salts{present, own})
	return nil
}

func (n *Node) tokenWith(salt []byte) []byte {
	mac := hmac.New(sha256.New, n.device.Key.Seed())
	mac.Write([]byte("strandline host token 1"))
	mac.Write(salt)
	return mac.Sum(nil)[:16]
}

// hostToken is the secret part of the host address.
func (n *Node) hostToken() []byte { return n.tokenWith(n.salts.Load().present) }

func (n *Node) isHostToken(token []byte) bool {
	s := n.salts.Load()
	return hmac.Equal(token, n.tokenWith(s.present)) || s.own != nil && saltSerial(s.present) == 0 && hmac.Equal(token, n.tokenWith(s.own))
}

// RenewHostAddress makes the present host address useless for bringing more strands.
func (n *Node) RenewHostAddress() error {
	defer n.fileTicketsNow()
	n.refusing.Lock()
	defer n.refusing.Unlock()
	return n.setSalt(newSalt(max(saltSerial(n.salts.Load().present)+1, n.device.Now().UnixMilli())))
}

// setSalt changes the host address. The caller holds n.refusing.
func (n *Node) setSalt(salt []byte) error {
	stored := salt
	if len(salt) == 0 {
		stored = unsalted
	}
	batch := n.device.Disk.NewBatch()
	batch.Set([]byte{addressKey}, stored)
	batch.Set(hadSaltKey(salt), []byte{1})
	if err := batch.Commit(true); err != nil {
		return err
	}
	n.salts.Store(&salts{salt, n.salts.Load().own})
	return nil
}

// addressToFile returns nil on a node that has no address to lose.
func (n *Node) addressToFile() *wire.OwnTickets {
	salt := n.salts.Load().present
	if n.config.Host == nil && saltSerial(salt) == 0 {
		return nil
	}
	return &wire.OwnTickets{AddressSalt: salt, Unsalted: len(salt) == 0}
}

// takeBackAddress adopts a filed address that is later than the disk's, or that an earlier folder has handed out.
func (n *Node) takeBackAddress(filed *wire.OwnTickets) error {
	n.refusing.Lock()
	defer n.refusing.Unlock()
	salt, s := filed.GetAddressSalt(), n.salts.Load()
	isOwn := s.own != nil && bytes.Equal(s.present, s.own)
	if len(salt) == 0 && !filed.GetUnsalted() || bytes.Equal(salt, s.present) {
		return nil
	}
	if saltSerial(s.present) == unordered && n.hasHad(salt) { // the folder has since run an earlier release, which ended that address
		return nil
	}
	// Of two that have no order the filed one is the later, since the release that made them filed none.
	if theirs, ours := saltSerial(salt), saltSerial(s.present); !isOwn && (theirs < ours || theirs == ours && theirs != unordered) {
		return nil
	}
	n.device.Logger.Warn("this host's folder had lost its latest address, and is getting it back from a relay: `strandline status` shows it")
	return n.setSalt(salt)
}
