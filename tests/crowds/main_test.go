//go:build !race

// These tests keep every thread of their process busy, so tests on the real clock must not share it.
package crowds_test

import (
	"testing"

	"github.com/strandline/strandline/tests/internal/testkit"
)

// must panics, which fails the test and shows the line.
func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func TestMain(m *testing.M) { testkit.Main(m) }
