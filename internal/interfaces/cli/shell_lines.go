package cli

import (
	"bufio"
	"io"
	"os"
	"reflect"

	"github.com/peterh/liner"
)

// joinLineEnds has the editor take a pasted CR LF for one line break. It ends a line at either without saying which,
// and keeps its reader to itself, so that is reached by reflection. On a Windows console it has none.
func joinLineEnds(editor *liner.State) {
	if keys := reflect.ValueOf(editor).Elem().FieldByName("r"); keys.IsValid() && keys.Type() == reflect.TypeFor[*bufio.Reader]() && !keys.IsNil() {
		(*bufio.Reader)(keys.UnsafePointer()).Reset(&lineEnds{from: os.Stdin})
	}
}

// lineEnds gives LF for each CR or CR LF. It never waits to see what follows a CR, which is also the Enter key.
type lineEnds struct {
	from    io.Reader
	afterCR bool
}

func (l *lineEnds) Read(p []byte) (int, error) {
	n, err := l.from.Read(p)
	kept := p[:0]
	for _, b := range p[:n] {
		if b == '\r' {
			kept = append(kept, '\n')
		} else if b != '\n' || !l.afterCR {
			kept = append(kept, b)
		}
		l.afterCR = b == '\r'
	}
	return len(kept), err
}
