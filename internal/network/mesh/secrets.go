package mesh

import (
	"time"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/basics/level"
	"github.com/strandline/strandline/internal/network/letter"
	"github.com/strandline/strandline/internal/network/link"
	"github.com/strandline/strandline/internal/network/session"
)

// secrets are the day keys of a host, and the grants of a device that writes letters.
type secrets struct {
	letter.Secrets
	// keeper is nil if the device takes no part in visits.
	keeper          link.Keeper
	changed, saving bool
}

func loadSecrets(h link.Handler, self ids.Device, own level.Level) (s secrets) {
	if keeper, ok := h.(link.Keeper); ok && own >= level.Ledger {
		s.keeper, s.Secrets = keeper, letter.ParseSecrets(self, keeper.Secrets())
	}
	return s
}

// saveSecrets does so in the background. Nothing waits for that, since a secret that a crash loses only costs a handshake.
func (m *Mesh) saveSecrets() {
	s := &m.secrets
	if s.changed = true; s.saving || m.awake == nil {
		return
	}
	s.saving = true
	m.awake.running.Go(func() {
		m.mu.Lock()
		defer m.mu.Unlock()
		for s.changed {
			saved := s.Marshal()
			s.changed = false
			m.mu.Unlock()
			if err := s.keeper.KeepSecrets(saved); err != nil {
				m.log.Debug("the secrets for visits could not be saved", "error", err)
			}
			m.mu.Lock()
		}
		s.saving = false
	})
}

// takesLetters reports whether the device is a host for visits, and makes sure that it then has today's key.
func (m *Mesh) takesLetters(now time.Time) bool {
	if m.secrets.keeper == nil || m.directory.storing == 0 {
		return false
	}
	if m.secrets.Keys.Renew(now) {
		m.saveSecrets()
	}
	return true
}

// grantFor returns what an answer to a call may give the caller.
func (m *Mesh) grantFor(now time.Time, caller ids.Device) []byte {
	if m.directory.stores[caller] > 0 || !m.takesLetters(now) {
		return nil
	}
	return m.secrets.Keys.Grant(caller).Append(nil)
}

// noteHost takes a peer's word of its grant and its flags.
func (m *Mesh) noteHost(host ids.Device, grant letter.Grant, flags session.Flags) {
	if m.secrets.keeper != nil && m.secrets.Note(host, grant, flags) {
		m.saveSecrets()
	}
}
