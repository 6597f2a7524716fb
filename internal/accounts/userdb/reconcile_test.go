package userdb

import (
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"twinbox.dev/twinbox/internal/accounts/auth"
	"twinbox.dev/twinbox/internal/config"
)

// Bugs L41 and L42. Bug AC2. Bug UG1. Bug AC20.
func TestWhoseAccountARowIs(t *testing.T) {
	db := &DB{config: config.Database{DefaultScheme: "PLAIN"}}
	// Answers have "|" between them, and rows ";". A row is names/password/id.
	// In place of an answer there may be a line that is stored, or "keep-mail" for that command.
	for _, c := range []struct{ story, answers, want string }{
		{"a row comes back as it was", "ann/a/ | | ann/a/ | ann/new/", "ann"},
		{"with another password", "ann/a/ | | ann/b/ | ann/b/", "ann other-password"},
		{"and then with the old one", "ann/a/ | | ann/b/ | | ann/a/", "ann"},
		{"with none", "ann// | | ann//", "ann other-password"},
		{"with an id too", "ann/a/ | | ann/b/1", "ann other-password"},
		{"under the same DN", "ann/" + auth.ByBind("cn=ann") + "/ | | ann/" + auth.ByBind("cn=ann") + "/", "ann other-password"},
		{"the new row comes before the old one goes", "ann/a/ | ann/a/; ann/b/ | ann/b/", "ann other-password"},
		{"an id counts for more than a password", "ann/a/1 | | ann/b/1", "ann"},
		{"ids are dropped, and the row is made again", "ann/a/1 | ann/a/ | | ann/b/", "ann other-password"},
		{"ids are dropped during a hold", "ann/a/1 | ann/b/2 | ann/b/", "ann other-password"},
		{"ids are dropped, and the row comes back as it was", "ann/a/1 | | ann/a/", "ann"},
		{"a hold that says nothing of its owner", "ann:::::::database held=not-in-database | ann/b/ | ann/b/", "ann other-password"},
		{"and a row with an id", "ann:::::::database held=not-in-database | | ann/b/2 | ann/b/2", "ann other-password"},
		{"such a hold of a later owner", "ann:::::::database key=ann*1 held=listed-twice | ann/b/ | ann/b/", "ann other-password"},
		{"a new owner is accepted before their row comes", "ann:::::::database held=not-in-database claimant=anybody | | ann/a/; ann/b/ | ann/b/", "ann"},
		{"and then leaves", "ann:::::::database held=not-in-database claimant=anybody | ann/b/ | | ann/c/", "ann other-password"},
		{"the file's account is first listed twice", "ann:{PLAIN}a | ann/a/; ann/b/ | ann/b/", "ann"},
		{"another id is accepted", "ann/a/1 | ann/a/2 | keep-mail | | ann/b/2", "ann"},
		{"but a third comes", "ann/a/1 | ann/a/2 | keep-mail | ann/b/3", "ann other-id"},
		{"or comes later", "ann/a/1 | ann/a/2 | keep-mail | | ann/b/3 | ann/b/3", "ann other-id"},
		{"another password is accepted", "ann/a/ | | ann/b/ | keep-mail | | ann/b/", "ann"},
		{"or none", "ann/a/ | | ann// | keep-mail | ann//", "ann"},
		{"but a third password comes", "ann/a/ | | ann/b/ | keep-mail | ann/c/ | ann/c/", "ann other-password"},
		{"names change places", "ann,info/a/ | info,ann/b/ | info,ann/c/", "ann"},
		{"with an id", "ann,info/a/1 | new,info,ann/b/1", "ann"},
		{"in an entry that is made again", "ann,info/a/1 | info,ann/a/2", "ann other-id"},
		{"a new name comes first", "ann/a/ | new,ann/a/ | new,ann/b/", "ann"},
		{"a newcomer has the address of one who has left", "ann/a/ | bob,ann/b/ | bob,ann/b/", "ann other-password"},
		{"or of one who is still there", "ann/a/ | bob,ann/b/; ann/a/", "ann, bob"},
	} {
		known := Known{Accounts: map[string]auth.Record{}, HadOwner: func(string) bool { return false }}
		for rows := range strings.SplitSeq(c.answers, "|") {
			if stored, _, err := auth.ParseLine(strings.TrimSpace(rows)); err == nil {
				known.Accounts[stored.Name] = stored
				continue
			} else if ann := known.Accounts["ann"]; strings.TrimSpace(rows) == "keep-mail" {
				ann.ForgetID()
				known.Accounts["ann"] = ann
				continue
			}
			var answer []auth.Record
			for text := range strings.FieldsSeq(strings.ReplaceAll(rows, ";", "")) {
				fields := strings.Split(text, "/")
				names := strings.Split(fields[0], ",")
				r, _ := db.record(row{name: names[0], otherNames: names[1:], aliases: names, password: fields[1], id: fields[2]})
				answer = append(answer, r)
			}
			for _, r := range Reconcile(known, answer, time.Now()).Put {
				known.Accounts[r.Name], _, _ = auth.ParseLine(r.Line())
			}
		}
		var got []string
		for _, name := range slices.Sorted(maps.Keys(known.Accounts)) {
			got = append(got, strings.TrimSpace(name+" "+string(known.Accounts[name].Held)))
		}
		if strings.Join(got, ", ") != c.want {
			t.Errorf("%s: got %q, want %q", c.story, got, c.want)
		}
	}
}
