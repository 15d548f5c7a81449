package rig

import "fmt"

// maxDetails bounds how many violations are described. All are counted.
const maxDetails = 200

// Verdict is the part of a scenario's result that says whether every answer was right.
type Verdict struct {
	Violations int      `json:"violations"`
	Details    []string `json:"violation_details,omitempty"`
}

// Violate records a wrong answer.
func (v *Verdict) Violate(format string, args ...any) {
	v.Add(Verdict{1, []string{fmt.Sprintf(format, args...)}})
}

// Add takes in another verdict's violations.
func (v *Verdict) Add(other Verdict) {
	v.Violations += other.Violations
	v.Details = append(v.Details, other.Details[:min(len(other.Details), maxDetails-len(v.Details))]...)
}

// Breaches describes the first violations.
func (v Verdict) Breaches() []string { return v.Details }

// Of returns the verdict with each description saying which part of a run it is about.
func (v Verdict) Of(part string) Verdict {
	named := Verdict{Violations: v.Violations}
	for _, detail := range v.Details {
		named.Details = append(named.Details, part+": "+detail)
	}
	return named
}
