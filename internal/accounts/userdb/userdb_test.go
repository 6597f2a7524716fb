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

// The tests against real databases are in test/accounts.

func TestNoRowBreaksOutOfItsLine(t *testing.T) {
	db := &DB{config: config.Database{DefaultScheme: "PLAIN"}}
	for _, password := range []string{"plain", "with:colon", "x\nroot@x:{PLAIN}p", "{PLAIN}a::::::key=bob@x", "\xff", " spaces "} {
		r, err := db.record(row{name: "Ann@x", password: password, id: "1 key=bob@x", nets: "10.0.0.1,\n10.0.0.2", aliases: []string{"a b", "a,b", "a\u00a0nologin", "ok@x"}})
		back, _, lineErr := auth.ParseLine(r.Line())
		if err != nil || lineErr != nil || back.Line() != r.Line() || back.Key() != "ann@x" || len(back.Aliases) != 1 || strings.Count(r.Line(), "\n") != 1 ||
			!auth.Matches(back.Password, "ann@x", strings.TrimPrefix(password, "{PLAIN}")) {
			t.Errorf("%q became %q: %v, %v", password, r.Line(), err, lineErr)
		}
	}
	for _, bad := range []row{{password: "{ROT13}p"}, {password: "{a:b}p"}, {password: "p", quota: "lots"}} {
		bad.name = "ann@x"
		if r, err := db.record(bad); err == nil || r.Line() != "ann@x:::::::nologin database\n" {
			t.Errorf("%+v became %q: %v", bad, r.Line(), err)
		}
	}
}

func TestQuotas(t *testing.T) {
	for quota, want := range map[string]int64{"": 0, "0": auth.Unlimited, "0M": auth.Unlimited, "*:bytes=0:messages=7": auth.Unlimited,
		"-1": 0, "1024000": 1024000, "2G": 2 << 30, "*:storage=5": 5 << 10} {
		var r auth.Record
		if err := setQuota(&r, row{quota: quota, messages: "7"}); err != nil || r.Quota != want || r.MessageQuota != 7 {
			t.Errorf("%q: got %d and %d messages, %v", quota, r.Quota, r.MessageQuota, err)
		}
	}
}

// records reads accounts that are each a name and extra fields, with ";" between them.
func records(text string) (all []auth.Record) {
	for account := range strings.SplitSeq(text, ";") {
		name, extra, _ := strings.Cut(strings.TrimSpace(account), " ")
		if r, _, _ := auth.ParseLine(name + ":::::::" + extra); name != "" {
			all = append(all, r)
		}
	}
	return all
}

func TestReconcile(t *testing.T) {
	const week = 7 * 24 * 3600
	now := time.Unix(week+100, 0)
	for _, c := range []struct{ story, before, answer, after string }{
		{"a local account is left alone", "help members=ann", "ann database", "ann database; help members=ann"},
		{"one that is listed keeps its key and members", "ann members=bob key=ann*2", "ann database=1", "ann members=bob key=ann*2 database=1"},
		{"an id that goes missing is remembered", "ann database=1", "ann database", "ann database=1"},
		{"but a row without one may be another's", "ann database=1", "ann database held=no-id", "ann database=1 held=no-id last_password=none"},
		{"an account that never had one goes on", "ann database", "ann database held=no-id; bob database held=no-id", "ann database; bob database"},
		{"a new owner takes a new id", "ann database former_ids=1 held=not-in-database", "ann database=2", "ann database=2 former_ids=1"},
		{"and never an earlier owner's", "ann database former_ids=1,2", "ann database=2", "ann database former_ids=1,2 held=former-id last_password=none claimant=id/2"},
		{"even after it has had its own", "ann database=2 former_ids=1", "ann database=1", "ann database=2 former_ids=1 held=former-id last_password=none claimant=id/1"},
		{"nor none", "ann database former_ids=1", "ann database held=no-id", "ann database former_ids=1 held=no-id last_password=none"},
		{"a removed name needs a command", "", "gone database=1", ""},
		{"two have swapped names", "ann database=1; bob database=2", "ann database=2; bob database=1", "ann database=1 held=renamed last_password=none; bob database=2 held=renamed last_password=none"},
		{"a renamed account's name has a new owner", "ann database=1", "anne database=1; ann database=2", "ann database=1 held=renamed last_password=none"},
		{"or an earlier one", "ann database=2 former_ids=1", "anne database=2; ann database=1", "ann database=2 former_ids=1 held=renamed last_password=none"},
		{"a replica is from before a rename and a new owner", "ann database=2; anne database=1", "ann database=1",
			"ann database=2 held=others-id last_password=none; anne database=1 held=not-in-database last_password=none"},
		{"a name is listed twice", "ann database", "ann database; ann database nologin", "ann database held=listed-twice last_password=none"},
		{"a newcomer with a known id harms nobody", "ann database=1", "ann database=1; bob database=1", "ann database=1"},
		{"two newcomers share an id", "", "ann database=1; bob database=1", ""},
		{"a hold ends", "ann database=1 held=other-id", "ann database=1", "ann database=1"},
		{"an alias is lost", "ann aliases=info database", "ann database", "ann aliases=info*604900 database"},
		{"and forgotten", "ann aliases=info*100,sales*101 database", "ann database", "ann aliases=sales*101 database"},
		{"an alias moves", "ann aliases=info database", "bob aliases=info database", "ann database held=not-in-database last_password=none; bob aliases=info database"},
		{"but not to a name that is refused", "ann aliases=info database=1", "anne aliases=info database=1", "ann aliases=info database=1 held=not-in-database last_password=none"},
		{"nor to two", "", "ann aliases=info database; bob aliases=info database", "ann database; bob database"},
		{"an account comes before an alias", "bob database", "ann aliases=ann,bob database", "ann database; bob database held=not-in-database last_password=none"},
	} {
		known := Known{Accounts: map[string]auth.Record{}, HadOwner: func(name string) bool { return name == "gone" }}
		for _, r := range records(c.before) {
			known.Accounts[r.Name] = r
		}
		for _, r := range Reconcile(known, records(c.answer), now).Put {
			known.Accounts[r.Name] = r
		}
		var got, want string
		for _, name := range slices.Sorted(maps.Keys(known.Accounts)) {
			got += known.Accounts[name].Line()
		}
		for _, r := range records(c.after) {
			want += r.Line()
		}
		if again := Reconcile(known, records(c.answer), now).Put; got != want || len(again) > 0 {
			t.Errorf("%s: got\n%swant\n%sand a second round changes %v", c.story, got, want, again)
		}
	}
}
