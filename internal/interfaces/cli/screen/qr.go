package screen

import (
	"fmt"
	"io"
	"strings"
	"unicode/utf8"

	"github.com/skip2/go-qrcode"
)

// QR draws text as a QR code. It fails, and draws nothing, if the code would not fit and so could not be scanned.
func QR(w io.Writer, text string) error {
	code, err := qrcode.New(text, qrcode.Low)
	if err != nil {
		return err
	}
	lines := strings.Split(strings.TrimSuffix(code.ToSmallString(false), "\n"), "\n")
	if need, have := utf8.RuneCountInString(lines[0]), Width(w); have > 0 && need > have {
		return fmt.Errorf("it needs a window %d columns wide, and this one has %d", need, have)
	}
	// The blocks are the code's light parts, so they must be light whatever the terminal's theme.
	before, after := "", ""
	if IsTerminal(w) {
		before, after = "\x1b[97;40m", "\x1b[0m"
	}
	_, err = fmt.Fprintln(w, before+strings.Join(lines, after+"\n"+before)+after)
	return err
}
