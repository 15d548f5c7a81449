package privacy_test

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

func errOf[T any](_ T, err error) error { return err }

func TestMain(m *testing.M) { testkit.Main(m) }
