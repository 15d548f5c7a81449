package node

import (
	"fmt"
	"regexp"
	"unicode/utf8"

	"google.golang.org/protobuf/proto"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/network/wire"
	"github.com/strandline/strandline/internal/trust/invite"
)

const maxName = 64

var nameCharacters = regexp.MustCompile(`^[\pL\pN][\pL\pM\pN_.-]*$`)

// validName keeps a strand's name fit for a URL, a file name and a command line.
// A count in the pattern would add milliseconds to the start of every command.
func validName(name string) bool {
	return nameCharacters.MatchString(name) && utf8.RuneCountInString(name) <= maxName
}

// suffixed returns a valid name that is as close as it can be to one that came from another device.
func suffixed(wanted, suffix string) string {
	if !validName(wanted) {
		wanted = "strand"
	}
	letters := []rune(wanted)
	return string(letters[:min(len(letters), maxName-len(suffix))]) + suffix
}

func (n *Node) isTaken(name string) bool {
	n.mu.RLock()
	defer n.mu.RUnlock()
	return n.names[name] != nil
}

// freeName names a strand that is new to this device.
func (n *Node) freeName(wanted string) string {
	name := suffixed(wanted, "")
	for i := 2; n.isTaken(name); i++ {
		name = suffixed(wanted, fmt.Sprint("-", i))
	}
	return name
}

// returningName names a strand that this device has had before. If its name is gone, it takes none that freeName
// could have given to another, which programs may still be using.
func (n *Node) returningName(former string, id ids.Strand) string {
	if validName(former) && !n.isTaken(former) {
		return former
	}
	return n.freeName(suffixed(former, "-"+id.String()[:8]))
}

// rename is for a strand that a link has named, and that turns out to be one that the device had before.
func (n *Node) rename(id ids.Strand, former string, save func(name string) error) error {
	n.naming.Lock()
	defer n.naming.Unlock()
	n.mu.RLock()
	holder := n.names[former]
	n.mu.RUnlock()
	if holder != nil && holder.id == id { // it has been moved there meanwhile
		return nil
	}
	if err := n.vacate(holder); err != nil {
		return err
	}
	return n.setName(id, n.returningName(former, id), save)
}

// vacate renames a strand that has its name only while its link is being redeemed. The caller holds n.naming.
func (n *Node) vacate(holder *slot) error {
	if holder == nil || !holder.provisional {
		return nil
	}
	s := holder.live()
	if s == nil || s.Admission().Joined() {
		return nil
	}
	l, _ := invite.Parse(s.Membership().GetLink()) // without one, any name will do
	return n.setName(holder.id, n.freeName(l.Name), func(name string) error {
		return s.Admission().Remember(func(m *wire.Membership) { m.Name = name })
	})
}

// settleName says that a strand's name may be in use from now on.
func (n *Node) settleName(id ids.Strand) {
	n.naming.Lock()
	defer n.naming.Unlock()
	if s := n.slotOf(id); s != nil {
		s.provisional = false
	}
}

func (n *Node) setName(id ids.Strand, name string, save func(name string) error) error {
	if err := save(name); err != nil {
		return err
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	s := n.slots[id]
	if s == nil { // its join has been given up meanwhile
		return nil
	}
	delete(n.names, s.membership.GetName())
	s.membership = proto.CloneOf(s.membership)
	s.membership.Name, n.names[name] = name, s
	return nil
}
