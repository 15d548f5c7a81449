package engine

import (
	"github.com/ncruces/go-sqlite3"

	"github.com/strandline/strandline/internal/sql/programs"
)

// maxSchemaMemory bounds a loaded schema, which every connection must hold beside its statement. One that just fitted
// would leave no room even for a DROP. This is a third of what a 32-bit device has.
const maxSchemaMemory = 32 << 20

// schemaLength is the size of the definitions, which unlike their memory is the same on every connection.
func (c *conn) schemaLength() (int64, error) {
	rows, err := c.query(`SELECT CAST(total(octet_length(sql)) AS INTEGER) FROM main.sqlite_schema`)
	if err != nil {
		return 0, err
	}
	return integer(rows[0][0]), nil
}

func checkSchemaMemory(db *sqlite3.Conn) error {
	used, _, err := db.Status(sqlite3.DBSTATUS_SCHEMA_USED, false)
	if used > maxSchemaMemory {
		return programs.ErrTooLarge("the schema's memory", maxSchemaMemory, "keep long lists in tables, and not in views, triggers or checks")
	}
	return err
}

// checkSchemaSize refuses a transaction that has grown the schema past the limit. An earlier release's may be past it already.
func (c *conn) checkSchemaSize() error {
	length, err := c.schemaLength() // first, since it loads a schema that a rollback has unloaded
	if err != nil {
		return err
	}
	refusal := checkSchemaMemory(c.db)
	if refusal == nil {
		return nil
	}
	before, err := openConn(c.file.base, c.file.spareDir)
	if err != nil {
		return err
	}
	defer before.close()
	return before.guard(c.watchdog, func() error {
		if was, err := before.schemaLength(); err != nil || length <= was {
			return err
		}
		return refusal
	})
}
