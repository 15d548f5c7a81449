package density

import (
	"fmt"
	"math/rand/v2"
	"strings"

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

// ownTables draws a few indexed tables that no other strand has.
func ownTables(random *rand.Rand) (schema []load.Statement) {
	types := []string{"INTEGER", "TEXT", "REAL", "BLOB", "INTEGER NOT NULL DEFAULT 0"}
	for range 1 + random.IntN(5) {
		table, columns := fmt.Sprintf("own_%x", random.Uint64()), make([]string, 2+random.IntN(8))
		for i := range columns {
			columns[i] = fmt.Sprintf("c%d %s", i, types[random.IntN(len(types))])
		}
		schema = append(schema,
			load.Statement{SQL: fmt.Sprintf("CREATE TABLE %s(id INTEGER PRIMARY KEY, %s)", table, strings.Join(columns, ", "))},
			load.Statement{SQL: fmt.Sprintf("CREATE INDEX %s_index ON %[1]s(c%d)", table, random.IntN(len(columns)))})
	}
	return schema
}
