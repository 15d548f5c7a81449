package cli

import (
	"context"
	"reflect"
	"strings"
	"time"

	"github.com/peterh/liner"

	"github.com/strandline/strandline/internal/sql/sqltext"
)

// tab answers the Tab key as a word completer does. A tab that is pasted, or is in a quote or a comment, stands for itself.
func (s *shell) tab(ctx context.Context, line string, at int, pasted func() bool) (head string, choices []string, tail string) {
	before, after := string([]rune(line)[:at]), string([]rune(line)[at:])
	if strings.TrimSpace(before) == "" || sqltext.EndsInside(strings.Join(s.lines, "\n")+"\n"+before) || pasted() {
		return before, []string{"\t"}, after
	}
	return s.complete(ctx, line, at)
}

// moreFollows reports whether another key comes sooner than a person could press it.
// The editor has no bracketed paste and keeps its queue of keys to itself, so that is reached by reflection. On Windows it has none.
func moreFollows(editor *liner.State) bool {
	const polls, pause = 20, time.Millisecond
	keys := reflect.ValueOf(editor).Elem().FieldByName("next")
	if keys.Kind() != reflect.Chan {
		return false
	}
	for i := 0; i < polls && keys.Len() == 0; i++ {
		time.Sleep(pause)
	}
	return keys.Len() > 0
}
