package api_test

import (
	"testing"

	"github.com/strandline/strandline/internal/trust/witness"
)

func TestMain(m *testing.M) {
	defer witness.SweepSlates()
	m.Run()
}
