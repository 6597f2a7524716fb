package directory

import (
	"encoding/json"
	"slices"
	"testing"

	"twinbox.dev/twinbox/internal/accounts/auth"
	"twinbox.dev/twinbox/internal/lab/must"
)

// Bug DA2.
func TestTheLastReleaseSeesNoIndirectAlias(t *testing.T) {
	aliases := []auth.Alias{{Name: "own"}, {Name: "listed", Indirect: true}}
	stored := []byte(encode(Account{Aliases: aliases, Pair: "p"}))
	var old struct{ Aliases []auth.Alias }
	must.Succeed(t, json.Unmarshal(stored, &old))
	if read := must.Get(decodeAccount("team", stored, 1))(t); !slices.Equal(read.Aliases, aliases) || read.Name != "team" || len(old.Aliases) != 1 {
		t.Errorf("%s is read as %+v", stored, read)
	}
}
