package directory

import (
	"reflect"
	"testing"

	"twinbox.dev/twinbox/internal/accounts/auth"
)

// Bug DF4.
func TestASealRestoresWhatTheLastReleaseDropsFromARemoval(t *testing.T) {
	rules := auth.Rules{Lock: true, ByDomain: true, Changed: "x", NoApps: true, NoPassword: true}
	whole := Account{Named: 1, Claimant: "id", Rules: rules, Listed: rules, Aliases: []auth.Alias{{Name: "a"}, {Name: "b", Indirect: true}}}
	kept := Account{Rules: auth.Rules{Lock: true}, Listed: auth.Rules{Lock: true}, Aliases: []auth.Alias{{Name: "a"}, {Name: "b"}}}
	s := sealOf(whole)
	if got := s.complete(kept); sealOf(kept).Hash != s.Hash || !reflect.DeepEqual(got, whole) {
		t.Errorf("the seal is broken, or gives %+v", got)
	}
	if kept.Rules.Lock = false; sealOf(kept).Hash == s.Hash {
		t.Error("a pair can lift a lock")
	}
}
