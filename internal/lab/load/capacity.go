package load

import (
	"errors"
	"math"
)

// Sustains reports whether the payments of a window had their goodput without a growing queue,
// which a short trial would otherwise hide.
func Sustains(records []Record, w Window) bool {
	const keepsPace = 0.96
	s := Summarize(records, w)
	return s.GoodputShare >= Sustained && s.AnsweredPerS*w.Seconds() >= keepsPace*float64(s.Offered)
}

// FindCapacity returns the highest rate that a trial sustains, to within a tenth. The search begins at a guess.
// A rate gets two trials: a hiccup of the machine's would otherwise lower the capacity, and flatter every share of it.
func FindCapacity(guess float64, trial func(rate float64) (sustained bool, err error)) (float64, error) {
	const stride, precision, leastRate = 1.5, 1.11, 5
	held, failed := 0.0, math.Inf(1)
	for rate := max(guess, leastRate); failed > held*precision; {
		if rate < leastRate {
			return 0, errors.New("no rate was sustained")
		}
		sustained, err := trial(rate)
		if err == nil && !sustained {
			sustained, err = trial(rate)
		}
		if err != nil {
			return 0, err
		}
		if sustained {
			held = rate
		} else {
			failed = rate
		}
		switch {
		case held == 0:
			rate /= stride
		case math.IsInf(failed, 1):
			rate *= stride
		default:
			rate = math.Sqrt(held * failed)
		}
	}
	return math.Round(held), nil
}
