package density

import (
	"math/rand/v2"

	"github.com/strandline/strandline/internal/lab/load"
)

// drawEconomies gives each strand 3 to 60 members.
func drawEconomies(random *rand.Rand, strands int) []load.Economy {
	economies := make([]load.Economy, strands)
	for i := range economies {
		members := 3 + random.IntN(58)
		economies[i] = load.Economy{Accounts: members, Members: members}
	}
	return economies
}
