package engine

import (
	"github.com/ncruces/go-sqlite3"

	"github.com/strandline/strandline/internal/sql/programs"
)

// maxSchemaMemory bounds a loaded schema, which every connection must hold beside its statement. One that just fitted
// would leave no room even for a DROP. This is a third of what a 32-bit device has.
const maxSchemaMemory = 32 << 20

// schemaParts returns a digest of each definition and sample. Unlike their memory, those are the same on every connection.
func (c *conn) schemaParts() (map[string]bool, error) {
	sql := `SELECT hex(sha256(sql)) FROM main.sqlite_schema`
	if c.hasTable(samplesTable) {
		sql += ` UNION ALL SELECT rowid || hex(sha256(idx)) || hex(sha256(sample)) FROM main.` + samplesTable
	}
	rows, err := c.query(sql)
	parts := map[string]bool{}
	for _, row := range rows {
		parts[text(row[0])] = true
	}
	return parts, err
}

// samplesTable holds rows that SQLite loads with the schema, and not when they are written.
const samplesTable = "sqlite_stat4"

// loadWholeSchema has the connection hold what the next one will.
func (c *conn) loadWholeSchema() error {
	if c.hasTable(samplesTable) {
		samples, err := c.query(`SELECT 1 FROM main.` + samplesTable + ` LIMIT 1`)
		if len(samples) > 0 {
			err = c.reloadSchema()
		}
		if err != nil {
			return err
		}
	}
	_, err := c.query(`SELECT 1 FROM main.sqlite_schema LIMIT 1`) // a rollback unloads it too
	return err
}

func checkSchemaMemory(db *sqlite3.Conn) error {
	used, _, err := db.Status(sqlite3.DBSTATUS_SCHEMA_USED, false)
	if used > maxSchemaMemory {
		return programs.ErrTooLarge("the schema's memory", maxSchemaMemory, "keep long lists in tables, and not in views, triggers or checks")
	}
	return err
}

// checkSchemaSize refuses a transaction that adds to the schema and leaves it past the limit. An earlier release's may be past it already.
func (c *conn) checkSchemaSize() error {
	if err := c.loadWholeSchema(); err != nil {
		return err
	}
	refusal := checkSchemaMemory(c.db)
	if refusal == nil {
		return nil
	}
	parts, err := c.schemaParts()
	if err != nil {
		return err
	}
	before, err := openConn(c.file.base, c.file.spareDir)
	if err != nil {
		return err
	}
	defer before.close()
	return before.guard(c.watchdog, func() error {
		had, err := before.schemaParts()
		for part := range parts {
			if err == nil && !had[part] {
				return refusal
			}
		}
		return err
	})
}
