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

// openRow opens a query of one row, with these columns. options are added to connect.
func openRow(t *testing.T, d *database, options, columns string) *userdb.DB {
	t.Helper()
	where := regexp.MustCompile(`(?m)^driver = .*\nconnect = "[^"]*`).FindString(d.shipped)
	file := filepath.Join(t.TempDir(), "database.toml")
	write(t, file, fmt.Sprintf("%s%s\"\naccounts = %q\n", where, options, "SELECT 'ann@x' AS name, '{PLAIN}a' AS password, "+columns))
	db := must.Get(userdb.Open(file, slog.New(slog.DiscardHandler)))(t)
	t.Cleanup(db.Close)
	return db
}

// readRow returns the account that openRow's query gives, in a listing and by name.
func readRow(t *testing.T, d *database, options, columns string) auth.Record {
	t.Helper()
	db := openRow(t, d, options, columns)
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

// Bug OS3.
func TestAZeroIsAZeroInAnyType(t *testing.T) {
	t.Parallel()
	postgres, mariadb := newSite(t, "postgres", false).db, newSite(t, "mariadb", false).db
	mariadb.change(`CREATE TABLE z (zero DECIMAL(4, 1) ZEROFILL, one DECIMAL(4, 1) ZEROFILL, bytes DECIMAL(12, 1) ZEROFILL, no BIT(16), yes BIT(16));
		INSERT INTO z VALUES (0, 1, 2048.5, 0, 1);`)
	for columns, d := range map[string]*database{
		"zero AS disabled, one AS enable_imap, bytes AS quota FROM z":    mariadb,
		"no AS disabled, yes AS enable_imap, 2048 AS quota FROM z":       mariadb,
		"'-0'::float8 AS disabled, 1 AS enable_imap, 2048 AS quota":      postgres,
		"0::bit(8) AS disabled, 1::bit(8) AS enable_imap, 2048 AS quota": postgres,
	} {
		if r := readRow(t, d, "", columns); r.Quota != 2048 || r.Disabled || !r.AllRules().Equal(auth.Rules{}) {
			t.Errorf("%s: %s", columns, r.Line())
		}
	}
}

// Bug OS7.
func TestAZoneThatOnlyPostgreSQLKnowsMattersOnlyToIDs(t *testing.T) {
	t.Parallel()
	d := newSite(t, "postgres", false).db
	for _, zone := range []string{"?timezone=utc", "?timezone=europe/berlin", "?timezone=%2B02"} {
		readRow(t, d, zone, "1 AS id, NULL::timestamptz AS disabled")
		if _, err := openRow(t, d, zone, "now() AS id").List(t.Context()); !strings.Contains(fmt.Sprint(err), "timezone in connect") {
			t.Errorf("with %s, an id that is a time gives %v", zone, err)
		}
	}
}

// Bug OS3.
func TestAllowNetsMayBeAnArray(t *testing.T) {
	t.Parallel()
	d := newSite(t, "postgres", false).db
	for _, kind := range []string{"inet", "cidr", "text"} {
		if r := readRow(t, d, "", "'{10.0.0.0/8,192.0.2.0/24}'::"+kind+"[] AS allow_nets"); fmt.Sprint(r.Nets) != "[10.0.0.0/8 192.0.2.0/24]" {
			t.Errorf("%s: %s", kind, r.Line())
		}
	}
}
