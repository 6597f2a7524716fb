package auth_test

import (
	"testing"

	"twinbox.dev/twinbox/internal/accounts/auth"
)

func TestOnlyAHashWithChanceInItIsSalted(t *testing.T) {
	for stored, want := range map[string]bool{
		"{ARGON2ID}$argon2id$v=19$m=8,t=1,p=1$salt$hash": true, "{ssha256}aGFzaHNhbHQ=": true, "$6$salt$hash": true, "{BLF-CRYPT}$2y$05$salthash": true,
		"": false, "*": false, "{PLAIN}$6$salt$hash": false, "{SHA256}aGFzaA==": false, "abJnggxhB/yWI": false,
	} {
		if auth.Salted(stored) != want {
			t.Errorf("%q: want %v", stored, want)
		}
	}
}
