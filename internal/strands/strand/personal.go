package strand

import (
	"context"
	"strings"
)

// OfferKey is [contact.Contact.OfferKey].
func (s *Strand) OfferKey(ctx context.Context, again bool) error {
	return s.contact.OfferKey(ctx, again)
}

// keyWarning tells of a key for all strands that would not work in this one.
func (s *Strand) keyWarning() string {
	key, offered := s.contact.KeyOffer()
	switch r := s.local.KnownState().Roster; {
	case key == nil || r == nil || r.Devices.Get(s.local.Device.Self).Opens(s.ID(), key):
		return ""
	case !offered:
		return "this device's latest recovery key doesn't work in this strand yet, and any earlier one still does. That changes once the strand can commit, with upgraded storage"
	}
	return "this device's recovery key has ended in this strand. Make another with `strandline recovery-key --all`"
}

// keyTagLength is how much of each personal key's id a [Summary] keeps.
const keyTagLength = 6

func (s *Strand) keyTags() string {
	var tags strings.Builder
	if r, err := s.Roster(); err == nil {
		for d := range r.Devices.All() {
			for _, k := range d.PersonalKeys() {
				tags.WriteString(k.Id[:keyTagLength])
			}
		}
	}
	return strings.Clone(tags.String()) // with no room to spare
}

// MayHaveKey reports false if the strand is known never to have had the personal key with an id.
func (s *Strand) MayHaveKey(id string) bool {
	r, err := s.Roster()
	if err != nil {
		return true
	}
	key, _ := r.FindKey(id)
	return key != nil
}

// MayHaveKey implements [Facts].
func (s *Summary) MayHaveKey(id string) bool {
	return !s.hosted || strings.Contains(s.keyTags, id[:keyTagLength])
}
