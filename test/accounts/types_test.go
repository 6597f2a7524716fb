package accounts_test

import (
	"fmt"
	"log/slog"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"twinbox.dev/twinbox/internal/accounts/auth"
	"twinbox.dev/twinbox/internal/accounts/userdb"
	"twinbox.dev/twinbox/internal/lab/isolate"
	"twinbox.dev/twinbox/internal/lab/must"
)

// readRow returns the account that a query with these columns gives, in a listing and by name. options are added to connect.
func readRow(t *testing.T, d *database, options, columns string) auth.Record {
	t.Helper()
	where := regexp.MustCompile(`(?m)^driver = .*\nconnect = "[^"]*`).FindString(d.shipped)
	file := filepath.Join(t.TempDir(), "database.toml")
	write(t, file, fmt.Sprintf("%s%s\"\naccounts = %q\n", where, options, "SELECT 'ann@x' AS name, '{PLAIN}a' AS password, "+columns))
	db := must.Get(userdb.Open(file, slog.New(slog.DiscardHandler)))(t)
	defer db.Close()
	listed := must.Get(db.List(t.Context()))(t)
	if len(listed.Troubles) > 0 {
		t.Errorf("%s: %v", columns, listed.Troubles)
	}
	must.Eventually(t, func() error {
		byName, err := db.Lookup(t.Context(), "ann@x")
		if err == nil && byName.Line() != listed.Accounts[0].Line() {
			t.Errorf("%s: the listing gives %s, and the name %s", columns, listed.Accounts[0].Line(), byName.Line())
		}
		return err
	})
	return listed.Accounts[0]
}

// Bug OS3.
func TestAQuotaMayHaveAnyNumericType(t *testing.T) {
	t.Parallel()
	both := []string{"2147483648", "2048 * POW(1024, 2)", "2147483648.000", "4294967297 / 2.0", "CAST('2G' AS CHAR(9))"}
	for kind, spellings := range map[string][]string{
		"postgres": append(both, "2147483648.5::float8", "2147483648::numeric(20, 2)"),
		"mariadb":  append(both, "2147483648.5e0", "4294967296 / 2"),
	} {
		d := newSite(t, kind, false).db
		for _, quota := range spellings {
			r := readRow(t, d, "", strings.ReplaceAll("1 AS id, Q AS quota, Q AS messages, 0.0 AS disabled, 1.0 AS enable_imap", "Q", quota))
			if r.Quota != 2<<30 || r.MessageQuota != 2<<30 || r.Disabled || !r.AllRules().Equal(auth.Rules{}) {
				t.Errorf("%s, with %s: %s", kind, quota, r.Line())
			}
		}
	}
}

// Bug OS7.
func TestAnIDThatIsATimeIsTheSameInAnyZone(t *testing.T) {
	t.Setenv("TZ", "Asia/Tokyo")
	if isolate.Ran(t) {
		return
	}
	if _, offset := time.Now().Zone(); offset == 0 {
		t.Fatal("the zone was not set: install tzdata")
	}
	postgres, mariadb := newSite(t, "postgres", false).db, newSite(t, "mariadb", false).db
	for _, c := range []struct {
		db                 *database
		options, id, reads string
	}{
		{postgres, "", "'2020-01-02 03:04:05+00'::timestamptz", "2020-01-02T03:04:05Z"},
		{postgres, "", "'2020-01-02 03:04:05'::timestamp", "2020-01-02T03:04:05Z"},
		{postgres, "?timezone=Europe/Berlin", "'2020-01-02 03:04:05+00'::timestamptz", "2020-01-02T04:04:05+01:00"},
		{postgres, "", "1577934245::float8", "1.577934245e+09"}, // as 1.2.0 has stored it
		{mariadb, "?parseTime=true&loc=Local", "CAST('2020-01-02 03:04:05' AS DATETIME)", "2020-01-02T03:04:05Z"},
	} {
		if r := readRow(t, c.db, c.options, c.id+" AS id"); r.ID != auth.HashID(c.reads) {
			t.Errorf("%s, with %q, does not read as %s", c.id, c.options, c.reads)
		}
	}
}
