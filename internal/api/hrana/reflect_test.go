package hrana

import (
	"encoding/json"
	"testing"
)

// BenchmarkParsePaymentByReflection is the alternative: tagged structs, before any checking or conversion.
func BenchmarkParsePaymentByReflection(b *testing.B) {
	type stmt struct {
		SQL  *string `json:"sql"`
		Args []struct {
			Type  string `json:"type"`
			Value any    `json:"value"`
		} `json:"args"`
	}
	type pipeline struct {
		Baton    *string `json:"baton"`
		Requests []struct {
			Type  string `json:"type"`
			Batch *struct {
				Steps []struct {
					Condition *struct {
						Type string `json:"type"`
						Step int    `json:"step"`
					} `json:"condition"`
					Stmt stmt `json:"stmt"`
				} `json:"steps"`
			} `json:"batch"`
		} `json:"requests"`
	}
	text := []byte(payment)
	b.ReportAllocs()
	for b.Loop() {
		var p pipeline
		if err := json.Unmarshal(text, &p); err != nil {
			b.Fatal(err)
		}
	}
}
