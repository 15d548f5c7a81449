package engine

import (
	"crypto/ed25519"
	"crypto/sha256"
	"errors"
	"slices"

	"github.com/ncruces/go-sqlite3"
)

// defineHashes lets a schema check a secret or a signature, so that it can take the word of another strand's member.
func defineHashes(db *sqlite3.Conn) error {
	define := func(name string, count int, fn func(sqlite3.Context, [][]byte)) error {
		return db.CreateFunction(name, count, sqlite3.INNOCUOUS|sqlite3.DETERMINISTIC, func(ctx sqlite3.Context, args ...sqlite3.Value) {
			values := make([][]byte, len(args))
			for i, arg := range args {
				switch arg.Type() { //nolint:exhaustive // a number counts as its text
				case sqlite3.NULL:
					fn(ctx, nil)
					return
				case sqlite3.BLOB:
					values[i] = slices.Clone(arg.RawBlob())
				default: // in UTF-8, whatever the database's encoding
					values[i] = slices.Clone(arg.RawText())
				}
			}
			fn(ctx, values)
		})
	}
	return errors.Join(
		define("sha256", 1, func(ctx sqlite3.Context, args [][]byte) {
			if args != nil {
				sum := sha256.Sum256(args[0])
				ctx.ResultBlob(sum[:])
			}
		}),
		// NULL gives 0, since a CHECK would let NULL pass.
		define("ed25519_verify", 3, func(ctx sqlite3.Context, args [][]byte) {
			ctx.ResultBool(args != nil && len(args[0]) == ed25519.PublicKeySize && ed25519.Verify(args[0], args[1], args[2]))
		}))
}
