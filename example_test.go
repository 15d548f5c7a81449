package strandline_test

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/strandline/strandline"
)

// The examples use must(value, err), which returns the value or panics.

// Two devices share a table through a relay.
func Example() {
	ctx, dir := context.Background(), must(os.MkdirTemp("", "strandline"))
	defer os.RemoveAll(dir)
	relay := must(strandline.StartRelay(strandline.RelayConfig{Dir: filepath.Join(dir, "relay"), Listen: "127.0.0.1:0"}))
	defer relay.Close()

	laptop := must(strandline.Open(strandline.Config{Dir: filepath.Join(dir, "laptop"), Listen: "127.0.0.1:0", Relays: []string{relay.Address()}}))
	defer laptop.Close()
	club := must(laptop.Create(ctx, "club", strandline.CreateOptions{As: "ada"}))
	must(club.Exec(ctx, "CREATE TABLE messages(author TEXT DEFAULT (strand_member()), body TEXT)"))
	invitation := must(club.Invite(ctx, strandline.InviteOptions{Can: "insert:messages"}))

	phone := must(strandline.Open(strandline.Config{Dir: filepath.Join(dir, "phone"), Listen: "127.0.0.1:0"}))
	defer phone.Close()
	joined := must(phone.Join(ctx, invitation.Link, strandline.JoinOptions{As: "bob"}))
	must(joined.Exec(ctx, "INSERT INTO messages(body) VALUES (?)", "hello"))

	result := must(club.Query(ctx, strandline.SQL("SELECT name, body FROM messages JOIN strand_members ON id = author")))
	fmt.Println(result.Rows)
	// Output: [[bob hello]]
}

// openMarket returns a strand on one device, with three accounts of 100.
func openMarket(ctx context.Context) (market *strandline.Strand, closeIt func()) {
	dir := must(os.MkdirTemp("", "strandline"))
	node := must(strandline.Open(strandline.Config{Dir: dir, Listen: "127.0.0.1:0"}))
	market = must(node.Create(ctx, "market", strandline.CreateOptions{}))
	must(market.Batch(ctx, must(strandline.Script(ledger))))
	return market, func() { node.Close(); os.RemoveAll(dir) }
}

func ExampleStrand_Batch() {
	ctx := context.Background()
	market, closeIt := openMarket(ctx)
	defer closeIt()

	for range 2 {
		_, err := market.Batch(ctx, []strandline.Statement{
			strandline.SQL("SELECT require(EXISTS(SELECT 1 FROM accounts WHERE id = ? AND balance >= ?), 'over_limit')", 1, 60),
			strandline.SQL("UPDATE accounts SET balance = balance - ? WHERE id = ?", 60, 1),
			strandline.SQL("UPDATE accounts SET balance = balance + ? WHERE id = ?", 60, 2),
		})
		fmt.Println(errors.Is(err, strandline.ErrRejected), err)
	}
	// Output:
	// false <nil>
	// true over_limit
}

func ExampleStrand_Update() {
	ctx := context.Background()
	market, closeIt := openMarket(ctx)
	defer closeIt()

	errPoor := errors.New("insufficient funds")
	for range 2 {
		_, err := market.Update(ctx, func(tx *strandline.Tx) error {
			var enough bool
			if err := tx.QueryRow("SELECT balance >= ? FROM accounts WHERE id = ?", 60, 1).Scan(&enough); err != nil {
				return err
			}
			if !enough {
				return errPoor
			}
			_, err := tx.Exec("UPDATE accounts SET balance = balance - ? WHERE id = ?", 60, 1)
			return err
		})
		fmt.Println(err)
	}
	// Output:
	// <nil>
	// insufficient funds
}

func ExampleStrand_Queue() {
	ctx := context.Background()
	market, closeIt := openMarket(ctx)
	defer closeIt()

	note := strandline.SQL("INSERT INTO notes(body) VALUES (?)", "written on the train")
	id := must(market.Queue(ctx, []strandline.Statement{note}, strandline.Key("note-1")))
	write := must(market.Await(ctx, id))
	fmt.Println(write.State, market.Dismiss(id))
	// Output: committed <nil>
}

func ExampleStrand_Watch() {
	ctx := context.Background()
	market, closeIt := openMarket(ctx)
	defer closeIt()

	for result, err := range market.Watch(ctx, strandline.SQL("SELECT balance FROM accounts WHERE id = 1")) {
		var balance int
		if err != nil || result.Scan(&balance) != nil || balance > 120 {
			break
		}
		fmt.Println(balance)
		must(market.Exec(ctx, "UPDATE accounts SET balance = balance + 10 WHERE id = 1"))
	}
	// Output:
	// 100
	// 110
	// 120
}

func ExampleStrand_DB() {
	ctx := context.Background()
	market, closeIt := openMarket(ctx)
	defer closeIt()

	db := market.DB()
	defer db.Close()
	var total int
	err := db.QueryRowContext(ctx, "SELECT sum(balance) FROM accounts").Scan(&total)
	fmt.Println(total, err)
	// Output: 300 <nil>
}

const ledger = `
CREATE TABLE accounts(id INTEGER PRIMARY KEY, balance INT NOT NULL CHECK (balance >= 0)) STRICT;
CREATE TABLE notes(id INTEGER PRIMARY KEY, body TEXT, at DATETIME);
INSERT INTO accounts VALUES (1, 100), (2, 100), (3, 100);`

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}
