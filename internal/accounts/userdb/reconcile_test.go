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

// Bugs L41 and L42. Bug AC2.
func TestWhoseAccountARowIs(t *testing.T) {
	db := &DB{config: config.Database{DefaultScheme: "PLAIN"}}
	// Answers have "|" between them, and rows ";". A row is names/password/id.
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
		{"names change places", "ann,info/a/ | info,ann/b/ | info,ann/c/", "ann"},
		{"with an id", "ann,info/a/1 | new,info,ann/b/1", "ann"},
		{"in an entry that is made again", "ann,info/a/1 | info,ann/a/2", "ann other-id"},
		{"a new name comes first", "ann/a/ | new,ann/a/ | new,ann/b/", "ann"},
		{"a newcomer has the address of one who has left", "ann/a/ | bob,ann/b/ | bob,ann/b/", "ann other-password"},
		{"or of one who is still there", "ann/a/ | bob,ann/b/; ann/a/", "ann, bob"},
	} {
		known := Known{Accounts: map[string]auth.Record{}, HadOwner: func(string) bool { return false }}
		for rows := range strings.SplitSeq(c.answers, "|") {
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
