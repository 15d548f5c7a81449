// Package clients_test runs libSQL's Go driver against the network that ../run.sh started.
// It is a module of its own, so that Strandline doesn't depend on the driver.
package clients_test

import (
	"bytes"
	"database/sql"
	"encoding/json"
	"os"
	"strings"
	"testing"

	"github.com/tursodatabase/libsql-client-go/libsql"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// devices connects to the network's ordinary devices, and gives them a new table.
func devices(t *testing.T) (phone, laptop *sql.DB) {
	var network struct {
		Nodes []struct{ Role, URL, Token string }
	}
	if err := json.Unmarshal(must(os.ReadFile(os.Getenv("STRANDLINE_NETWORK"))), &network); err != nil {
		t.Fatal(err)
	}
	var dbs []*sql.DB
	for _, n := range network.Nodes {
		if n.Role == "device" {
			db := sql.OpenDB(must(libsql.NewConnector(n.URL, libsql.WithAuthToken(n.Token))))
			t.Cleanup(func() { _ = db.Close() })
			dbs = append(dbs, db)
		}
	}
	must(dbs[0].Exec(`DROP TABLE IF EXISTS jars;
		CREATE TABLE jars(id INTEGER PRIMARY KEY, coins INT CHECK (coins >= 0), label BLOB);
		INSERT INTO jars(coins) VALUES (10)`))
	return dbs[0], dbs[1]
}

func wantCoins(t *testing.T, row *sql.Row, want int) {
	t.Helper()
	var coins int
	if err := row.Scan(&coins); err != nil || coins != want {
		t.Fatalf("got %d coins, %v; want %d", coins, err, want)
	}
}

func wantError(t *testing.T, err error, part string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), part) {
		t.Fatalf("got %v, want %s", err, part)
	}
}

const (
	count = "SELECT coins FROM jars WHERE id = 1"
	take  = "UPDATE jars SET coins = coins - ? WHERE id = 1"
)

func TestValues(t *testing.T) {
	phone, laptop := devices(t)
	result := must(phone.Exec("INSERT INTO jars VALUES (NULL, :coins, :label)", sql.Named("coins", 0), sql.Named("label", []byte{7})))
	var label []byte
	err := laptop.QueryRow("SELECT label FROM jars WHERE id = ?", must(result.LastInsertId())).Scan(&label)
	if err != nil || !bytes.Equal(label, []byte{7}) || must(result.RowsAffected()) != 1 {
		t.Fatalf("got %v, %v", label, err)
	}
}

func TestTransactions(t *testing.T) {
	phone, laptop := devices(t)
	phone.SetMaxOpenConns(1) // so the connection of the conflict is used again

	tx := must(phone.Begin())
	wantCoins(t, tx.QueryRow(count), 10)
	must(tx.Exec(take, 5))
	must(laptop.Exec(take, 1))
	wantError(t, tx.Commit(), "SQLITE_BUSY_SNAPSHOT")

	tx = must(phone.Begin())
	wantCoins(t, tx.QueryRow(count), 9)
	must(must(tx.Prepare(take)).Exec(5))
	if err := tx.Commit(); err != nil {
		t.Fatal(err)
	}
	wantCoins(t, laptop.QueryRow(count), 4)
}

func TestAScriptIsAllOrNothing(t *testing.T) {
	phone, _ := devices(t)
	_, err := phone.Exec("BEGIN; UPDATE jars SET coins = 5; UPDATE jars SET coins = -1; COMMIT")
	wantError(t, err, "SQLITE_CONSTRAINT")
	wantCoins(t, phone.QueryRow(count), 10)
}
