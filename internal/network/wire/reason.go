package wire

import "github.com/strandline/strandline/internal/basics/failure"

// untypedReasons are the failures that levels below 4 stored and sent as words alone. The words can no longer change.
var untypedReasons = map[string]struct {
	code   failure.Code
	reason Reason
}{
	"cancelled":                          {failure.Rejected, Reason_REASON_CANCELLED},
	"later writes went ahead without it": {failure.Rejected, Reason_REASON_PASSED_OVER},
	"the transaction did not commit, and now never will": {failure.NoQuorum, Reason_REASON_CONFIRMED},
}

// Why returns the reason, also of a failure from an earlier level. A statement's own words never pass for one.
func (f *Failure) Why() Reason {
	if f.GetReason() != Reason_REASON_UNSTATED || f.GetStatement() != 0 || f.GetSqlite() != 0 {
		return f.GetReason()
	}
	if old := untypedReasons[f.GetMessage()]; f.Is(old.code) {
		return old.reason
	}
	return Reason_REASON_UNSTATED
}
