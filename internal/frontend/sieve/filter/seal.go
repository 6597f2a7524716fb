package filter

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/hex"
	"strings"
)

// seals is sieve.Delivery's Seals, for an account's own script or for one of the operator's.
//
// A user can read the seal on his own redirects, so that one doesn't stop the operator's. A seal that is not known,
// after a move or a new key, costs a loop one more lap. It doesn't depend on the message, which each lap may rewrite.
func seals(keys []string, owner string, own bool) (all []string) {
	signers := []string{"operator"}
	if own {
		signers = []string{"user", "operator"}
	}
	for _, signer := range signers {
		for _, key := range keys {
			mac := hmac.New(sha256.New, []byte(key))
			mac.Write([]byte("twinbox redirect by the " + signer + " for " + strings.ToLower(owner)))
			all = append(all, hex.EncodeToString(mac.Sum(nil)[:16]))
		}
	}
	return all
}
