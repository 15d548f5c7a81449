package api_test

import (
	"slices"
	"strings"
	"testing"

	"github.com/strandline/strandline/internal/interfaces/api/client"
)

func TestARemoteTransactionsReplyIsBounded(t *testing.T) {
	t.Parallel()
	steps := chain(append([]string{"BEGIN"}, slices.Repeat([]string{"SELECT zeroblob(15e6)"}, 11)...)...)
	got, _ := runBatch(t, startBank(t).DB("bank", client.Remote), "", steps)
	equal(t, got, strings.Repeat("ok ", 10)+"too_large skipped")
}
