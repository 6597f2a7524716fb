package directory

import (
	"strings"
	"testing"

	"twinbox.dev/twinbox/internal/support/trust"
)

// A name becomes part of a user's and a role's, and of the prefixes that those may write.
func FuzzAsk(f *testing.F) {
	key := string(trust.KeyOfToken("x"))
	for _, request := range []string{"join/h1/", "join/root/", "join/../", "join/h1/x/", "join//", "host/h1/p1/", "host/h1/p:1/"} {
		f.Add(request + key)
	}
	f.Fuzz(func(t *testing.T, request string) {
		h, _, ok := parseAsk(request)
		if ok && (h.Name == "" || strings.Contains(h.Name, "/") || strings.Count(h.user(), ":") != 2) {
			t.Errorf("%q would be the user %q", request, h.user())
		}
	})
}
