package clients_test

import "testing"

func TestASettingIsRefusedUnlessItEndsWithItsCallOrTransaction(t *testing.T) {
	phone, _ := devices(t)
	const off = "PRAGMA foreign_keys = OFF"
	_, err := phone.Exec(off)
	wantError(t, err, "silently lose")

	must(phone.Exec(`CREATE TABLE lids(jar REFERENCES jars ON DELETE CASCADE); INSERT INTO lids VALUES (1)`))
	defer func() { must(phone.Exec("DROP TABLE lids")) }()
	const replace = "DELETE FROM jars; INSERT INTO jars(id, coins) VALUES (1, 10)"
	_, err = phone.Exec(off + "; " + replace)
	wantError(t, err, "silently lose")
	must(phone.Exec(off + "; BEGIN; " + replace + "; COMMIT; PRAGMA foreign_keys = ON"))
	tx := must(phone.Begin())
	must(tx.Exec(off))
	must(tx.Exec(replace))
	must(0, tx.Commit())
	wantCoins(t, phone.QueryRow("SELECT coins FROM jars JOIN lids ON jar = id"), 10)
}
