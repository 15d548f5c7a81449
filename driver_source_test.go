package strandline_test

import (
	"database/sql"
	"errors"
	"testing"

	"github.com/strandline/strandline"
)

func TestADataSourceWithAParameterThatWouldBeIgnoredIsRefused(t *testing.T) {
	for query, want := range map[string]error{
		"strand=club&mode=ro":               strandline.ErrInvalid,
		"strand=club&raed=stale":            strandline.ErrInvalid,
		"strand=club&strand=other":          strandline.ErrInvalid,
		"strand=club&read=stale&read=fresh": strandline.ErrInvalid,
		"strand=club&read=stale":            strandline.ErrNotFound, // it gets as far as the missing folder
	} {
		if _, err := sql.Open("strandline", t.TempDir()+"/missing?"+query); !errors.Is(err, want) {
			t.Errorf("%s gave %v", query, err)
		}
	}
}
