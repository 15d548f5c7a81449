package keytable

import (
	"github.com/strandline/strandline/internal/disk/pages"
	"github.com/strandline/strandline/internal/sql/programs"
)

// Bytes returns about how much of a database its keys take.
func Bytes(s programs.System) (int64, error) {
	if exists, err := Exists(s); !exists {
		return 0, err
	}
	// The pages are counted in the index, so that none of them is read.
	sums, err := s.Query(`SELECT (SELECT count(*) * ? FROM strand_private_key_pages WHERE first < x'ff') +
		(SELECT coalesce(sum(length(data)), 0) FROM strand_private_key_pages WHERE id < 0)`, int64(pages.Size))
	if err != nil {
		return 0, err
	}
	total, _ := sums[0][0].(int64)
	return total, nil
}
