package auth

import (
	"errors"
	"strings"
	"testing"
)

// Bug AC11. Bug AC12.
func TestAHashMayCostOnlySoMuch(t *testing.T) {
	const (
		argon  = "$argon2id$v=19$#$OfRCxRwn4+7BNYY7ZWX5Ew$2ZlfGr2mpT5vXMjuGPZzJXO/yvX0rJedCAIIkvzD3fo"
		bcrypt = "$2y$#$5vgYGs0l7K/UASmf/iwnfus892AATnFrejbstCNtJvthk033WgmES"
		sha    = "$5$rounds=#$eyjO8P1t.VkEhsRx$WjFD2JCl7JIoAhmCwlSzq0yzjBkUBZY0gzqDkTcc5A/"
		pbkdf2 = "{PBKDF2}$1$salt$#$0123456789012345678901234567890123456789"
		scram  = "{SCRAM-SHA-1}#,c2FsdA==,MDEyMzQ1Njc4OTAxMjM0NTY3ODk=,"
	)
	for _, c := range []struct{ form, within, over string }{
		{"{ARGON2}" + argon, "m=1048576,t=4,p=1", "m=4000000000,t=2,p=1"},
		{argon, "m=65536,t=10,p=16", "m=65536,t=100,p=1"},
		{argon, "m=8,t=100,p=1", "m=8,t=4000000000,p=1"},
		{argon, "m=4096,t=3,p=64", "m=8,t=1,p=16000000"},
		{bcrypt, "16", "17"},
		{"{BLF-CRYPT}" + bcrypt, "05", "31"},
		{sha, "1000000", "999999999"},
		{pbkdf2, "1300000", "2000000000"},
		{scram, "4096", "2000000000"},
	} {
		within, over := strings.Replace(c.form, "#", c.within, 1), strings.Replace(c.form, "#", c.over, 1)
		if err := CheckHash(within); err != nil || CostAdvice(within) != "" {
			t.Errorf("%s is refused: %v", within, err)
		}
		if err := CheckHash(over); !errors.Is(err, ErrTooCostly) || CostAdvice(over) == "" {
			t.Errorf("%s: got %v, and status says %q", over, err, CostAdvice(over))
		}
	}
	// The library reads these in its own way.
	for _, parameters := range []string{"m=8,t=1,p=1,m=4000000000", "t=1,p=1,m=+4000000000", "t=1,p=1,m=0004000000000"} {
		if CheckHash(strings.Replace(argon, "#", parameters, 1)) == nil {
			t.Errorf("%s passes", parameters)
		}
	}
}
