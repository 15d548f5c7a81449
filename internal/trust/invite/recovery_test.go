package invite

import (
	"encoding/hex"
	"errors"
	"slices"
	"strings"
	"testing"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/basics/ids"
)

// written is a key to sample's strand. Keys stay on paper for years, so what it stands for must never change.
const written, writtenPublic = "OIBQ-7XK2-MWRT-4HZL-C5ND-GV3Y-PEAQ-FMON", "9de163deadb3ada6432150b31ab986c6edf0c1349b2de3f10972de68886528be"

func TestARecoveryKeyIsReadAsPeopleTypeIt(t *testing.T) {
	for _, typed := range []string{
		written, strings.ToLower(written) + ".\r\n", strings.ReplaceAll(written, "-", " "), strings.ReplaceAll(written, "-", "\u2013"),
		strings.NewReplacer("O", "0", "I", "1", "B", "8").Replace(written),
	} {
		for _, address := range []string{sample().Address(), sample().String()} {
			l, err := Recover(typed, address)
			if err != nil {
				t.Fatalf("%q: %v", typed, err)
			}
			if got := hex.EncodeToString(l.PublicKey()); got != writtenPublic || !slices.Equal(l.Relays, sample().Relays) {
				t.Fatalf("%q gives the key %s and the relays %v", typed, got, l.Relays)
			}
		}
	}
}

func TestEveryTypoInARecoveryKeyIsNoticed(t *testing.T) {
	for i, right := range written {
		for _, wrong := range "ABCDEFGHIJKLMNOPQRSTUVWXYZ234567-" {
			if _, err := ParseRecoveryKey(written[:i] + string(wrong) + written[i+1:]); wrong != right && !errors.Is(err, failure.InviteInvalid) {
				t.Fatalf("%c for %c at character %d: got %v", wrong, right, i, err)
			}
		}
	}
}

func TestARecoveryKeyNeedsItsOwnStrandsAddress(t *testing.T) {
	for want, given := range map[string][2]string{
		"another strand":       {NewRecoveryKey(ids.Strand{9}).String(), sample().Address()},
		"any member can print": {written, "market"},
		"cut short":            {written, sample().Address()[:80]},
	} {
		if _, err := Recover(given[0], given[1]); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
}
