package directory

import (
	"testing"

	"twinbox.dev/twinbox/internal/accounts/auth"
)

type oneAccount auth.Record

func (o oneAccount) Find(string) (auth.Record, error) { return auth.Record(o), nil }

// Bug AC16.
func TestAMemberWithOnlyAnAppPasswordOpensASharedMailbox(t *testing.T) {
	t.Parallel()
	for start, want := range map[string]bool{
		"ann:*::::::": true, "ann:!::::::": false, "ann:*::::::lock ": false, "ann:*::::::nologin ": false,
		"ann:*::::::held=other-id ": false, "ann:*::::::key=ann*1 ": false,
	} {
		ann, _, _ := auth.ParseLine(start + "app_passwords=phone={PLAIN}p")
		help := oneAccount{Account: auth.Account{Name: "help"}, Members: []string{"ann"}}
		help.MemberPasswords, help.MemberNets, help.MemberRules = carried(help.Members, func(string) auth.Record { return ann })
		if _, err := auth.New(help).Login(t.Context(), nil, "help*ann", "", "p"); (err == nil) != want {
			t.Errorf("%s: got %v", start, err)
		}
	}
}
