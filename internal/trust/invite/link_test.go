package invite

import (
	"bytes"
	"crypto/ed25519"
	"errors"
	"fmt"
	"net/url"
	"strings"
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/network/relayaddr"
)

func sample() Link {
	l := Link{
		Strand: ids.Strand{1, 2, 3}, Name: "market", Key: ed25519.NewKeyFromSeed(bytes.Repeat([]byte{7}, 32)),
		Caps: "read,insert:pay", Expires: time.Unix(1_800_000_000, 0).UTC(), View: bytes.Repeat([]byte{9}, 130),
	}
	for i := range byte(3) {
		a := relayaddr.Address{HostPort: fmt.Sprintf("relay%d.example.org:4001", i), Key: ids.Device{i}, Pass: relayaddr.Pass{i}, Weight: int(i) + 1}
		l.Relays = append(l.Relays, a.String())
	}
	return l
}

func wrap(text, between string) string {
	var lines []string
	for ; len(text) > 72; text = text[72:] {
		lines = append(lines, text[:72])
	}
	return strings.Join(append(lines, text), between)
}

func TestLinksSurvivePasting(t *testing.T) {
	page, _ := ParsePage("https://wallet.example/join/?lang=de")
	text, onPage := sample().String(), sample().On(page)
	for name, pasted := range map[string]string{
		"as is":                   text,
		"BOM and CRLF":            "\uFEFF" + text + "\r\n",
		"spaces":                  "  \t" + wrap(text, "\u00a0 ") + " ",
		"wrapped":                 wrap(text, "\r\n"),
		"quoted mail":             "> " + wrap(text, "\n> "),
		"soft hyphens":            wrap(text, "\u00ad\u200b"),
		"upper case":              strings.ToUpper(text),
		"in punctuation":          `"<` + text + `>".`,
		"exclaimed":               text + "!?",
		"in a sentence":           "Hi Ben, join us at " + text + " and bring 2 jars.\n\nAda",
		"wrapped in a message":    "On Monday Ada wrote:\n> > Here: " + wrap(text, "\n> > ") + "\n> > See you there",
		"Markdown":                "[" + text + "](" + text + ")",
		"chat bold":               "*" + text + "*",
		"other quotes":            "«" + text + "»。",
		"soft line breaks":        wrap(text, "=\r\n"),
		"shell continuation":      wrap(text, "\\\n"),
		"hyphenated":              wrap(text, "-\n"),
		"on a page":               onPage,
		"on a page, in a message": "Tap " + wrap(strings.ToUpper(onPage), "\n> ") + ", Ben",
		"behind a mail filter":    "https://filter.example/?url=" + url.QueryEscape(onPage) + "&data=abc",
		"trailing slash":          text + "/",
		"UTF-16":                  "\xff\xfe" + strings.Join(strings.Split(text, ""), "\x00") + "\x00",
	} {
		got, err := Parse(pasted)
		if diff := cmp.Diff(sample(), got); err != nil || diff != "" {
			t.Errorf("%s: %v\n%s", name, err, diff)
		}
	}
}

func TestLinksFitAQRCode(t *testing.T) {
	const version20 = 858 // bytes in a code of 97 modules a side
	if n := len(sample().String()); n > version20 {
		t.Errorf("a link with three relays and three voters has %d characters", n)
	}
}

func TestDamageIsNoticed(t *testing.T) {
	text := sample().String()
	for i := range len(text) {
		typo := "a"
		if text[i] == 'a' {
			typo = "q"
		}
		for _, damaged := range []string{text[:i], text[:i] + typo + text[i+1:], text[:i] + text[i+1:]} {
			if _, err := Parse(damaged); !errors.Is(err, failure.InviteInvalid) {
				t.Fatalf("damage at character %d: got %v", i, err)
			}
		}
	}
}

func TestErrorsNameTheCause(t *testing.T) {
	other := sample()
	other.Name = "other"
	for text, want := range map[string]string{
		sample().String() + " or " + other.String(): "more than one",
		sample().String()[:60] + "…":                "by the app that showed it",
		sample().Address():                          "a strand's address",
		NewRecoveryKey(ids.Strand{}).String():       "a recovery key",
		"":                                          "not an invitation link",
		"https://example.org":                       "not an invitation link",
		sample().String()[:100]:                     "cut short",
		armor(linkPrefix, []byte{2, 1, 2, 3}):       "upgrade",
		armor(linkPrefix, []byte{version}):          "malformed",
		strings.Repeat("a", 70_000):                 "too long",
	} {
		if _, err := Parse(text); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("Parse(%.30q) = %v, want %q", text, err, want)
		}
	}
}

func FuzzParse(f *testing.F) {
	body, _ := unarmor(linkPrefix, sample().String())
	f.Add(body)
	f.Add([]byte(sample().String()))
	f.Fuzz(func(t *testing.T, b []byte) {
		for _, text := range []string{string(b), armor(linkPrefix, b)} { // armoring lets the fuzzer past the checksum
			l, err := Parse(text)
			if err != nil {
				if !errors.Is(err, failure.InviteInvalid) {
					t.Fatal(err)
				}
				continue
			}
			if again, err := Parse(l.String()); err != nil || again.String() != l.String() {
				t.Fatalf("a parsed link doesn't round-trip: %v", err)
			}
		}
	})
}
