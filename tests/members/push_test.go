package members_test

import (
	"crypto/ecdsa"
	"crypto/ed25519"
	"crypto/elliptic"
	"encoding/base64"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/golang-jwt/jwt/v5"

	"github.com/strandline/strandline"
	"github.com/strandline/strandline/tests/internal/testkit"
)

func TestOnlyACommitWakesAndOnlyItsPayee(t *testing.T) {
	posts, ended := make(chan *http.Request, 10), make(chan struct{})
	service := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		posts <- r
		<-ended // which must hold up no payment
	}))
	defer service.Close()
	defer close(ended)
	n := testkit.NewNetwork(t)
	n.Root.Config.PushOrigins = []string{service.URL}
	n.Root.Restart()
	must(n.Root.Batch(n.Ctx, must(strandline.Script(`CREATE TABLE pay(payee, amount);
		CREATE TRIGGER tell AFTER INSERT ON pay BEGIN SELECT strand_notify(NEW.payee), require(NEW.amount > 0, 'bad_amount'); END`))))
	key := must(ecdsa.GenerateKey(elliptic.P256(), nil))
	peers := map[string]*testkit.Peer{}
	for _, name := range []string{"payer", "payee", "unpaid", "removed", "unsubscribed"} {
		peers[name] = n.Join(name, "write")
		must(peers[name].SetPushAddress(n.Ctx, service.URL+"/"+name, base64.RawURLEncoding.EncodeToString(must(key.Bytes()))))
	}
	must(n.Root.Remove(n.Ctx, "removed"))
	must(peers["unsubscribed"].SetPushAddress(n.Ctx, "", ""))
	n.Is(errOf(peers["payer"].SetPushAddress(n.Ctx, "file:///etc", "")), strandline.ErrInvalid)

	n.Is(errOf(peers["payer"].Exec(n.Ctx, "INSERT INTO pay VALUES (?, 0)", peers["unpaid"].Member())), strandline.ErrRejected)
	for _, name := range []string{"payer", "removed", "unsubscribed", "payee", "payee"} {
		must(peers["payer"].Exec(n.Ctx, "INSERT INTO pay VALUES (?, 5)", peers[name].Member()))
	}
	n.Eventually("a post arrives", func() bool { return len(posts) > 0 })
	post := <-posts
	token, public, _ := strings.Cut(strings.TrimPrefix(post.Header.Get("Authorization"), "vapid t="), ", k=")
	must(jwt.Parse(token, func(*jwt.Token) (any, error) { return &key.PublicKey, nil }, jwt.WithAudience(service.URL), jwt.WithExpirationRequired()))
	if post.URL.Path != "/payee" || post.ContentLength != 0 || post.Header.Get("Ttl") == "" || len(posts) > 0 ||
		public != base64.RawURLEncoding.EncodeToString(must(key.PublicKey.Bytes())) {
		t.Errorf("the service got %+v, and %d more", post, len(posts))
	}
}

func TestASchemaCanCheckASecretAndASignature(t *testing.T) {
	n := testkit.NewNetwork(t)
	n.Shows(n.Root, "SELECT substr(hex(sha256('abc')), 1, 8), sha256(x'616263') = sha256('abc'), substr(hex(sha256(x'')), 1, 8), sha256(NULL)", "[[BA7816BF 1 E3B0C442 <nil>]]")
	must(n.Root.Exec(n.Ctx, "CREATE TABLE receipts(key, body, signature, CHECK (ed25519_verify(key, body, signature)))"))
	key := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	public, signature := []byte(key[ed25519.SeedSize:]), ed25519.Sign(key, []byte("paid"))
	must(n.Root.Exec(n.Ctx, "INSERT INTO receipts VALUES (?, 'paid', ?)", public, signature))
	for _, forged := range [][]any{{public, "unpaid", signature}, {public, "paid", nil}, {public[1:], "paid", signature}, {public, "paid", signature[1:]}} {
		n.Is(errOf(n.Root.Exec(n.Ctx, "INSERT INTO receipts VALUES (?, ?, ?)", forged...)), strandline.ErrRejected)
	}
}
