package auth

import (
	"net"
	"testing"
	"testing/synctest"
	"time"
)

// Bug AV6.
func TestARouterSlowsNoTokenForOthersThatHaveExpired(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g, webmail := NewGuesses(FailureLimits{}, ""), &net.TCPAddr{IP: net.IPv4(192, 0, 2, 1)}
		try := func(verdict error) error {
			return g.Try(t.Context(), webmail, "OAUTHBEARER", "n,,\x01auth=Bearer token\x01\x01", func() error { return verdict })
		}
		for range 10 {
			_ = try(ErrDenied)
		}
		if began := time.Now(); try(nil) != nil || time.Since(began) > 0 {
			t.Errorf("a good token took %v", time.Since(began))
		}
	})
}
