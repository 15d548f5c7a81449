package api

import (
	"slices"
	"strconv"
	"strings"

	"github.com/strandline/strandline"
	"github.com/strandline/strandline/internal/basics/failure"
)

// A transaction is not told a hidden row id, since it would then conflict with every other insert into that table. Given null,
// the libsql package shows the id of an earlier insert, and the Go driver 0. They get one that no statement of theirs may use.

// unknownRowID is exact as a JavaScript number too.
const unknownRowID int64 = -9_007_199_254_740_881

var unknownRowIDText = strconv.FormatInt(unknownRowID, 10)

var errUnknownRowID = failure.New(failure.SQL, "%d is no row id: inside a transaction, an INSERT gives one only if its table has an INTEGER PRIMARY KEY. "+
	"Use RETURNING rowid, or last_insert_rowid() in SQL", unknownRowID)

func usesUnknownRowID(s strandline.Statement) bool {
	isUnknown := func(arg any) bool {
		return arg == unknownRowID || arg == float64(unknownRowID) || arg == unknownRowIDText
	}
	for _, arg := range s.Named {
		if isUnknown(arg) {
			return true
		}
	}
	return slices.ContainsFunc(s.Args, isUnknown) || strings.Contains(s.SQL, unknownRowIDText)
}
