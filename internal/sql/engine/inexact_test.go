package engine

import (
	"math"
	"testing"
)

// The answers are those of the C library, which SQLite uses.
func TestInexactFunctionsMissOnlyTheLastBits(t *testing.T) {
	s := newStrand(t, "")
	for call, want := range map[string]float64{
		"acos(0.9999999925681909)":    0.00012191643913969163,
		"acos(-0.9999999925681909)":   3.1414707371506534,
		"acos(0.5)":                   1.0471975511965979,
		"acos(-1.0)":                  3.141592653589793,
		"acos(1.0)":                   0.0,
		"asin(0.9999999925681909)":    1.5706744103557568,
		"asin(-1.0)":                  -1.5707963267948966,
		"asin(1e-09)":                 1e-09,
		"log2(1.0000000000031457)":    4.538294327947456e-12,
		"log2(0.9999999999968)":       -4.616618105980255e-12,
		"log2(8.0)":                   3.0,
		"log10(1.0000000000031457)":   1.366162721863893e-12,
		"ln(1.0000000000031457)":      3.145705917967971e-12,
		"pow(1.0000001, 123456789.5)": 229964.06577176778,
		"pow(-1.0001, -70001.0)":      -0.0009121099478245704,
		"pow(10.0, 308.0)":            1e+308,
		"pow(2.0, -1074.0)":           5e-324,
		"atanh(1e-09)":                1e-09,
		"acosh(1.0000000001)":         1.4142136208675862e-05,
		"sinh(1e-09)":                 1e-09,
		"tanh(1e-09)":                 1e-09,
	} {
		if got, ok := s.query("SELECT " + call)[0][0].(float64); !ok || math.Abs(got-want) > 1e-15*math.Abs(want) {
			t.Errorf("%s = %v, want %v", call, got, want)
		}
	}
	s.want(`SELECT acos(1.5), asin(-1.5), pow(-8, 3.5), pow(10, 3), pow(-2, 5), pow(0, 3)`, "<nil>|<nil>|<nil>|1000|-32|0")
}
