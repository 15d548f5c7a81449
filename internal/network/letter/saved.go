package letter

import (
	"encoding/binary"
	"hash/crc32"
	"maps"
	"slices"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/network/session"
)

// MaxHosts bounds the grants that a device keeps.
const MaxHosts = 256

// Host is what a device knows of one that has given it a grant.
type Host struct {
	Grant Grant
	// Hub is as in [session.Hub].
	Hub bool
}

// Secrets is all that visits need from one start to the next. None of it counts anything, so an old copy is as safe
// as the latest. To lose it costs one handshake for each pair of devices.
type Secrets struct {
	// Owner is the device whose they are.
	Owner ids.Device
	Keys  DayKeys
	Hosts map[ids.Device]Host
}

const (
	savedVersion = 1
	savedHeader  = 2 + len(ids.Device{})
	savedKey     = 4 + 8 + len(secret{})
	savedHost    = len(ids.Device{}) + GrantSize + 1
)

// Note takes what a host has said of itself, and reports whether that is news. With no grant it forgets the host.
func (s *Secrets) Note(device ids.Device, grant Grant, flags session.Flags) bool {
	old, known := s.Hosts[device]
	if grant == (Grant{}) {
		delete(s.Hosts, device)
		return known
	}
	for other := range s.Hosts {
		if known || len(s.Hosts) < MaxHosts {
			break
		}
		delete(s.Hosts, other)
	}
	s.Hosts[device] = Host{grant, flags&session.Hub != 0}
	return s.Hosts[device] != old
}

// Marshal returns the form in which the secrets are saved.
func (s *Secrets) Marshal() []byte {
	b := append([]byte{savedVersion, byte(len(s.Keys))}, s.Owner[:]...)
	for _, k := range s.Keys {
		b = append(binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint32(b, k.number), uint64(k.made)), k.secret[:]...)
	}
	for _, device := range slices.SortedFunc(maps.Keys(s.Hosts), ids.Device.Compare) {
		if b = append(s.Hosts[device].Grant.Append(append(b, device[:]...)), 0); s.Hosts[device].Hub {
			b[len(b)-1] = 1
		}
	}
	return binary.BigEndian.AppendUint32(b, crc32.ChecksumIEEE(b))
}

// ParseSecrets reverses [Secrets.Marshal]. It returns no secrets for anything that is damaged, of another version, or
// another device's.
func ParseSecrets(owner ids.Device, b []byte) Secrets {
	s := Secrets{Owner: owner, Hosts: map[ids.Device]Host{}}
	end := len(b) - crc32.Size
	if end < savedHeader || b[0] != savedVersion || ids.Device(b[2:]) != owner || binary.BigEndian.Uint32(b[end:]) != crc32.ChecksumIEEE(b[:end]) {
		return s
	}
	hostsAt := savedHeader + int(b[1])*savedKey
	if hostsAt > end || (end-hostsAt)%savedHost != 0 {
		return s
	}
	for k := range slices.Chunk(b[savedHeader:hostsAt], savedKey) {
		s.Keys = append(s.Keys, dayKey{binary.BigEndian.Uint32(k), int64(binary.BigEndian.Uint64(k[4:])), secret(k[12:])})
	}
	for h := range slices.Chunk(b[hostsAt:end], savedHost) {
		s.Hosts[ids.Device(h)] = Host{ParseGrant(h[len(ids.Device{}):]), h[savedHost-1] == 1}
	}
	return s
}
