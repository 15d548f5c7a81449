package cli

import (
	"strings"
	"testing"
)

func TestALinkIsReadFromAMailInAnyEncoding(t *testing.T) {
	const mail = "Gr\xfc\xdfe! strandline://link"
	a, link := &app{stdin: strings.NewReader(mail)}, "-"
	if err := a.fromInput(t.Context(), &link); err != nil || link != mail {
		t.Errorf("got %q, %v", link, err)
	}
}
