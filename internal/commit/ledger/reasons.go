package ledger

import (
	"fmt"
	"time"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/network/wire"
	"github.com/strandline/strandline/internal/trust/roster"
)

// These words are for people. Programs go by a failure's code and [wire.Reason].
const (
	textExpired   = "expired before it could be sent"
	textOutOfTurn = "it came back from a backup or copy that lacks other queued writes of this device, " +
		"which have committed and may have been queued later; if it is still wanted, make it again"
	textBeforeLeap = "this device runs an earlier release, and can't show that it queued the write after the strand's upgrade. " +
		"The write was not run, since a repeat behind it could then pay twice. Upgrade the device, or read from the strand, and make it again"
	textOfAnotherMember = "it was queued by a member whose admission the strand has lost, and this device is now another member's"
)

func failed(code failure.Code, reason wire.Reason, text string) *wire.Verdict {
	return &wire.Verdict{Failure: &wire.Failure{Code: string(code), Reason: reason, Message: text}}
}

func rejected(text string) *wire.Verdict {
	return failed(failure.Rejected, wire.Reason_REASON_UNSTATED, text)
}

// Devices below level 4 know the next three by their words, which therefore can't change.

func cancelled() *wire.Verdict {
	return failed(failure.Rejected, wire.Reason_REASON_CANCELLED, "cancelled")
}

// PassedOver is the verdict of a queued write that the strand never saw.
func PassedOver() *wire.Verdict {
	return failed(failure.Rejected, wire.Reason_REASON_PASSED_OVER, "later writes went ahead without it")
}

// Confirmed stands for a rejection that is no longer kept, since its device has confirmed hearing it.
func Confirmed() *wire.Verdict {
	return failed(failure.NoQuorum, wire.Reason_REASON_CONFIRMED, "the transaction did not commit, and now never will")
}

// unrun answers an inquiry that has found nothing.
func unrun(cause wire.Cause) *wire.Verdict {
	switch cause {
	case wire.Cause_CAUSE_DAMAGE:
		return rejected("damage to this device's disk, or its return to a backup, took the write before it had committed; make it again")
	case wire.Cause_CAUSE_REMOVAL:
		return rejected("this device had been told of its removal, so it did not send the write")
	default:
		return failed(failure.NoQuorum, wire.Reason_REASON_UNSTATED, "the transaction never reached a quorum, and now never will")
	}
}

func withdrawn(latest roster.Forgetting) *wire.Verdict {
	text := "no transaction had committed under this key when it was withdrawn, and now none will"
	if latest.Position != 0 {
		text += ". The strand has forgotten any key that was spent by " + time.Unix(latest.SpentBy, 0).UTC().Format(time.RFC3339)
	}
	return rejected(text)
}

func spent(r Row) *wire.Verdict {
	const start = "this write was not run, since its idempotency key is spent: "
	v := failed(failure.Spent, r.Fate.spentReason(), start+"an earlier use of it committed nothing. Use a new key")
	switch r.Fate {
	case Committed:
		v.Failure.CommittedAt = r.Position
		v.Failure.Message = fmt.Sprintf(start+"a transaction committed under it at position %d. If that was not this write, use a new key", r.Position)
	case Doubtful:
		v.Failure.Message = start + "a restore may have brought back a commit under it. Look for its rows before you use a new key"
	default:
	}
	return v
}

func forgotten() *wire.Verdict {
	return failed(failure.Spent, wire.Reason_REASON_KEY_FORGOTTEN, "this write was not run, since the strand has forgotten keys, and may have done so "+
		"after it was queued. An earlier attempt under its key may have committed: look for its rows before you make it again. "+
		"If this device runs an earlier release, upgrade it, or read from the strand before you queue more")
}

// doubt is the answer while a commit of the first releases may have been missed, or nil.
func (e Entry) doubt() *wire.Verdict {
	if e.UnprovedUntil.IsZero() {
		return nil
	}
	return failed(failure.UnknownOutcome, wire.Reason_REASON_UNSTATED, "no commit was found under this key, but until "+e.UnprovedUntil.UTC().Format(time.DateOnly)+
		" one that the first or second release made far into an HTTP request could be missed. Repeat that request to find out. After a withdrawal, a repeat runs nothing")
}

var errTooLongToSearch = failure.New(failure.TooLarge, "until the keys of an earlier release have been forgotten, a request with an idempotency key "+
	"may have at most %d statements. This attempt was not run, but one under that release may have committed", maxSearchedSteps)
