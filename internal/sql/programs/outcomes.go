package programs

import (
	"errors"

	"github.com/strandline/strandline/internal/basics/failure"
)

// OutcomesFormat starts the results of a request, so that they can't be taken for another program's.
const OutcomesFormat = 2

// Fate is what became of an [Action].
type Fate byte

// The fates.
const (
	Skipped Fate = iota
	Succeeded
	Failed
)

// Outcome is what an [Action] produced.
type Outcome struct {
	Fate Fate
	// InTransaction says that a transaction was open after it.
	InTransaction bool
	// Result is set if it succeeded, and Err if it failed.
	Result Result
	Err    *failure.Error
}

// AppendFate starts an outcome. A result follows [Succeeded], and [AppendError] follows [Failed].
func AppendFate(b []byte, fate Fate) []byte { return append(b, byte(fate)) }

// AppendError encodes why an action failed.
func AppendError(b []byte, f *failure.Error) []byte {
	return AppendBytes(AppendBytes(b, string(f.Code)), f.Message)
}

// DecodeOutcomes reads the results of a request of so many actions.
func DecodeOutcomes(b []byte, actions int) ([]Outcome, error) {
	d := Decoder{Rest: b}
	if d.Byte() != OutcomesFormat {
		d.Fail()
	}
	outcomes := make([]Outcome, actions)
	for i := range outcomes {
		outcomes[i] = d.outcome(i + 1)
	}
	if d.Bad || len(d.Rest) > 0 {
		return nil, errors.New("decode a request's outcomes: malformed")
	}
	return outcomes, nil
}

func (d *Decoder) outcome(number int) (o Outcome) {
	switch o.Fate = Fate(d.Byte()); o.Fate {
	case Skipped:
	case Succeeded:
		o.Result = d.result(number)
	case Failed:
		o.Err = &failure.Error{Code: failure.Code(d.Bytes()), Message: string(d.Bytes())}
	default:
		d.Fail()
	}
	o.InTransaction = d.Byte() != 0
	return o
}

// FirstFailure returns the error of the first action to fail, if results are a request's and one did.
func FirstFailure(results []byte) error {
	d := Decoder{Rest: results}
	if d.Byte() != OutcomesFormat {
		return nil
	}
	for number := 1; len(d.Rest) > 0 && !d.Bad; number++ {
		if o := d.outcome(number); o.Fate == Failed {
			return o.Err
		}
	}
	return nil
}
