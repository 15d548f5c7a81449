package load

import (
	"fmt"
	"math/rand/v2"
	"strings"
)

// OwnTables draws a few indexed tables that no other strand has.
func OwnTables(random *rand.Rand) (schema []Statement) {
	types := []string{"INTEGER", "TEXT", "REAL", "BLOB", "INTEGER NOT NULL DEFAULT 0"}
	for range 1 + random.IntN(5) {
		table, columns := fmt.Sprintf("own_%x", random.Uint64()), make([]string, 2+random.IntN(8))
		for i := range columns {
			columns[i] = fmt.Sprintf("c%d %s", i, types[random.IntN(len(types))])
		}
		schema = append(schema,
			Statement{SQL: fmt.Sprintf("CREATE TABLE %s(id INTEGER PRIMARY KEY, %s)", table, strings.Join(columns, ", "))},
			Statement{SQL: fmt.Sprintf("CREATE INDEX %s_index ON %[1]s(c%d)", table, random.IntN(len(columns)))})
	}
	return schema
}
