package roster

import (
	"strings"
	"unicode"

	"go.mau.fi/util/confusable"
	"golang.org/x/text/unicode/norm"
)

// sameName reports whether two names differ only in case and in how their accents are encoded.
func sameName(a, b string) bool { return strings.EqualFold(norm.NFC.String(a), norm.NFC.String(b)) }

// looksLike returns a test of whether a reader could take another name for this one.
func looksLike(name string) func(other string) bool {
	asWritten, inLowerCase := skeleton(name), skeleton(strings.ToLower(name))
	return func(other string) bool {
		// Folding the case of a skeleton instead would make Ian and Lan one name.
		return sameName(name, other) || skeleton(other) == asWritten || skeleton(strings.ToLower(other)) == inLowerCase
	}
}

// skeleton is that of Unicode's TR39, for what can be seen of a name.
func skeleton(name string) string {
	const brailleBlank, nullNotehead = '\u2800', '\U0001D159'
	visible := strings.Map(func(r rune) rune {
		switch {
		case r == brailleBlank || r == nullNotehead:
			return ' '
		case r > unicode.MaxASCII && unicode.In(r, unicode.Cf, unicode.Variation_Selector, unicode.Other_Default_Ignorable_Code_Point):
			if unicode.IsLetter(r) { // Hangul's fillers are as wide as a space
				return ' '
			}
			return -1
		}
		return r
	}, norm.NFKC.String(confusable.Skeleton(name))) // NFKC alone would make a sigma of the lunate one, which looks like C
	return ownDots.Replace(confusable.Skeleton(strings.Join(strings.Fields(visible), " ")))
}

// A dot above these letters takes the place of their own.
var ownDots = strings.NewReplacer("i\u0307", "i", "j\u0307", "j")
