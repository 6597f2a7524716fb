package standin

import (
	"crypto/sha256"
	"encoding/base64"
	"encoding/hex"
	"strings"

	"twinbox.dev/twinbox/internal/support/trust"
)

// A Code is what a stand-in is given to admit a pair. It follows from the pair's key, and has two parts: the public key
// by which the stand-in knows the sides, and a secret by which they know the stand-in. With it one can neither open an
// entry nor pass for a side.
type Code string

// CodeOf returns the code for one of a pair's keys.
func CodeOf(pairKey string) Code {
	return Code(string(trust.KeyOfToken(sideToken(pairKey))) + "." + base64.RawURLEncoding.EncodeToString(derive(pairKey, "service")))
}

func sideToken(pairKey string) string { return string(derive(pairKey, "side")) }

func (c Code) parts() (side trust.PublicKey, secret string) {
	key, secret, _ := strings.Cut(string(c), ".")
	return trust.PublicKey(key), secret
}

// Valid reports whether some key could have this code.
func (c Code) Valid() bool {
	side, secret := c.parts()
	raw, err := base64.RawURLEncoding.Strict().DecodeString(secret)
	return side.Valid() && err == nil && len(raw) == 32 && !strings.ContainsAny(string(c), "\r\n")
}

// label is how a side says which code it means, in the name that it gives in its handshake.
func (c Code) label() string {
	sum := sha256.Sum256([]byte(c))
	return hex.EncodeToString(sum[:16])
}

const (
	serverSuffix = ".stand-in.twinbox.invalid"
	protocolName = "twinbox-stand-in/1" // for ALPN
)
