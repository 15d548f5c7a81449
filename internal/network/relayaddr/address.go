// Package relayaddr names relays, and says in which order a device tries them.
package relayaddr

import (
	"errors"
	"fmt"
	"net"
	"strconv"
	"strings"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/network/hop"
)

// MaxWeight is the largest weight that an address may carry.
const MaxWeight = 1000

// maxAddress bounds an address's text: two full DNS names and the fixed parts.
const maxAddress = 620

// Pass is the secret that admits a device to a relay.
type Pass = hop.Pass

// Address is all that a device needs to use a relay. Its text is HOST:PORT/KEY/PASS, with /WEIGHT added unless that is 1,
// and then /WEB if the relay takes browsers.
type Address struct {
	// HostPort is where the relay listens, on both UDP and TCP.
	HostPort string
	// Key identifies the relay, wherever it listens.
	Key  ids.Device
	Pass Pass
	// Weight is the relay's share of devices, relative to the other relays of a strand.
	Weight int
	// Web is where the relay takes WebSockets, as wss:PORT or wss:HOST:PORT, or is empty. With ws in place of wss there is no TLS.
	Web string
}

// ParseAddress reverses [Address.String]. Its errors never repeat the pass.
func ParseAddress(text string) (Address, error) {
	a, err := parseAddress(strings.TrimSpace(text))
	if err != nil {
		return Address{}, fmt.Errorf("not a relay address: %w; use the whole line that `strandline relay` prints", err)
	}
	return a, nil
}

func parseAddress(text string) (a Address, err error) {
	parts := strings.Split(text, "/")
	var web string
	if last := len(parts) - 1; last >= 3 && strings.HasPrefix(parts[last], "ws") {
		parts, web = parts[:last], parts[last]
	}
	if len(text) > maxAddress || len(parts) < 3 || len(parts) > 4 {
		return a, errors.New("it should look like HOST:PORT/KEY/PASS")
	}
	a = Address{HostPort: parts[0], Weight: 1, Web: web}
	if err := CheckHostPort(a.HostPort); err != nil {
		return a, err
	}
	if a.Key, err = ids.ParseDevice(parts[1]); err != nil {
		return a, errors.New("its key is damaged")
	}
	pass, err := ids.Encoding.DecodeString(parts[2])
	if err != nil || len(parts[2]) != ids.Encoding.EncodedLen(len(a.Pass)) || len(pass) != len(a.Pass) {
		return a, errors.New("its pass is damaged")
	}
	a.Pass = Pass(pass)
	if len(parts) == 4 {
		if a.Weight, err = strconv.Atoi(parts[3]); err != nil || a.Weight < 1 || a.Weight > MaxWeight {
			return a, fmt.Errorf("its weight must be from 1 to %d", MaxWeight)
		}
	}
	return a, a.CheckWeb()
}

// CheckHostPort refuses what could not start an address.
func CheckHostPort(hostPort string) error {
	host, port, err := net.SplitHostPort(hostPort)
	if err != nil || host == "" || strings.ContainsFunc(host, func(r rune) bool { return r <= ' ' || r > '~' || r == '/' }) {
		return errors.New("it should start with HOST:PORT")
	}
	if n, err := strconv.ParseUint(port, 10, 16); err != nil || n == 0 {
		return errors.New("its port must be from 1 to 65535")
	}
	return nil
}

// String is the address with its pass. Logs and reports use [Address.Public].
func (a Address) String() string {
	text := a.Public() + "/" + ids.Encoding.EncodeToString(a.Pass[:])
	if a.Weight > 1 {
		text += "/" + strconv.Itoa(a.Weight)
	}
	if a.Web != "" {
		text += "/" + a.Web
	}
	return text
}

// Public is the address up to its key.
func (a Address) Public() string { return a.HostPort + "/" + a.Key.String() }
