package roster

import (
	"cmp"
	"encoding/base64"
	"strings"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/trust/roster/rosterpb"
)

// Only a leader needs devices' push addresses, and only a few at a time, so no Roster holds them.
const createPushAddresses = `CREATE TABLE IF NOT EXISTS strand_private_push(member TEXT, device TEXT, url TEXT NOT NULL, key BLOB NOT NULL,
  PRIMARY KEY (member, device)) STRICT, WITHOUT ROWID`

const maxPushURL, pushKeySize = 2048, 32

var errPushKey = failure.New(failure.Invalid, "a push address's key is a P-256 secret in base64url, like the d of a JSON Web Key")

// SetPushAddress says where the acting device can be woken, or nowhere if url is empty. key may be empty.
func SetPushAddress(url, key string) ([]byte, error) {
	secret, err := base64.RawURLEncoding.DecodeString(strings.TrimRight(strings.TrimSpace(key), "="))
	if err != nil {
		return nil, errPushKey
	}
	return encode(&rosterpb.Op{Change: &rosterpb.Op_PushAddress{PushAddress: &rosterpb.PushAddress{Url: text(strings.TrimSpace(url)), Key: secret}}}), nil
}

func (c *change) setPushAddress(m *rosterpb.PushAddress) error {
	switch url := m.GetUrl(); {
	case url == "":
		return c.dropPushAddress(c.Devices.Get(c.Actor))
	case len(url) > maxPushURL || !strings.HasPrefix(url, "https://") && !strings.HasPrefix(url, "http://"):
		return failure.New(failure.Invalid, "a push address is an https or http URL of at most %d bytes", maxPushURL)
	case len(m.GetKey()) != 0 && len(m.GetKey()) != pushKeySize:
		return errPushKey
	case !c.listsPush:
		c.listsPush = true
		if err := cmp.Or(c.db.Exec(createPushAddresses), c.saveSettings(c.db)); err != nil {
			return err
		}
	}
	return c.write(`REPLACE INTO strand_private_push VALUES (?2, ?1, ?3, ?4)`, c.Actor.String(), c.member, m.GetUrl(), append([]byte{}, m.GetKey()...))
}

func (c *change) dropPushAddress(d Device) error {
	if !c.listsPush {
		return nil
	}
	return c.write(`DELETE FROM strand_private_push WHERE device = ? AND member = ?`, d.ID.String(), d.Member)
}

// PushAddress is where a device can be woken.
type PushAddress = struct{ URL, Key string }

// PushAddresses reads those of a member's devices, but for one.
func (r *Roster) PushAddresses(query func(string, ...any) ([][]any, error), member string, except ids.Device) (addresses []PushAddress, _ error) {
	if !r.listsPush {
		return nil, nil
	}
	rows, err := query(`SELECT url, key FROM strand_private_push WHERE member = ? AND device != ?`, member, except.String())
	for _, values := range rows {
		w := &row{values: values}
		addresses = append(addresses, PushAddress{next[string](w), string(next[[]byte](w))})
	}
	return addresses, err
}
