package userdb

import (
	"context"
	"database/sql"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/go-sql-driver/mysql"
	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/stdlib"

	"twinbox.dev/twinbox/internal/accounts/auth"
	"twinbox.dev/twinbox/internal/config"
)

// sqlDriver has queries that list everything. It makes those for one name from them, so the two can't disagree.
type sqlDriver struct {
	db                *sql.DB
	accounts, aliases string
	equals            string // a condition on a column, with the name as its parameter
	zone              string // in which PostgreSQL's instants are read
}

func openSQL(c config.Database) (*sqlDriver, error) {
	bare := func(query string) string { return strings.TrimRight(query, "; \t\r\n") }
	d := &sqlDriver{accounts: bare(c.Accounts), aliases: bare(c.Aliases)}
	// The libraries' own errors may quote the password.
	if c.Driver == "postgres" {
		where, err := pgx.ParseConfig(c.Connect)
		if err != nil {
			return nil, errors.New(`connect must be like "postgres://user:password@host/database", and the files that it names must be readable`)
		}
		d.zone = where.RuntimeParams["timezone"]
		where.DefaultQueryExecMode = pgx.QueryExecModeExec // no statement is prepared, so a pooler may be in between
		d.db, d.equals = stdlib.OpenDB(*where, stdlib.OptionBeforeConnect(divideDeadline)), "lower(%s) = lower($1)"
	} else {
		where, err := mysql.ParseDSN(c.Connect)
		if err != nil {
			return nil, errors.New(`connect must be like "user:password@tcp(host:3306)/database"`)
		}
		if where.Loc == time.Local { // or a time would read differently on a machine in another zone
			where.Loc = time.UTC
		}
		where.Logger = new(mysql.NopLogger)
		connector, err := mysql.NewConnector(where)
		if err != nil {
			return nil, err
		}
		d.db, d.equals = sql.OpenDB(connector), "%s = ?" // its usual collations ignore case, and lower() would lose the index
	}
	d.db.SetMaxIdleConns(maxQuestions)
	d.db.SetConnMaxLifetime(time.Minute) // so that we follow a failover
	return d, nil
}

// divideDeadline gives each of PostgreSQL's hosts a part of the time, unless connect_timeout does. A silent one would take it all.
func divideDeadline(ctx context.Context, where *pgx.ConnConfig) error {
	hosts := map[string]bool{fmt.Sprint(where.Host, ":", where.Port): true}
	for _, other := range where.Fallbacks { // which has a host again to try it without TLS
		hosts[fmt.Sprint(other.Host, ":", other.Port)] = true
	}
	deadline, limited := ctx.Deadline()
	if limited && where.ConnectTimeout == 0 && len(hosts) > 1 {
		where.ConnectTimeout = min(patience, time.Until(deadline)/time.Duration(len(hosts)))
	}
	return nil
}

func (d *sqlDriver) close() { _ = d.db.Close() }

func (d *sqlDriver) rows(ctx context.Context, name string) (found result, err error) {
	found.rows, err = d.accountRows(ctx, name)
	if err != nil || d.aliases == "" || name != "" && len(found.rows) > 0 {
		return found, err
	}
	aliases := map[string][]string{} // by account
	if err := d.aliasRows(ctx, name, func(alias, account string) {
		aliases[account] = append(aliases[account], alias)
	}); err != nil {
		return result{}, err
	}
	for account := range aliases {
		if name != "" && isName(account) {
			more, err := d.accountRows(ctx, account)
			if err != nil {
				if slices.ContainsFunc(aliases[account], func(alias string) bool { return auth.Canonical(alias) == name }) {
					err = fmt.Errorf("%w: %w", errBehindAlias, err)
				}
				return result{}, err
			}
			found.rows = append(found.rows, more...)
		}
	}
	for i, row := range found.rows {
		found.rows[i].aliases = aliases[auth.Canonical(row.name)]
	}
	for _, row := range found.rows {
		delete(aliases, auth.Canonical(row.name))
	}
	for target, others := range aliases {
		for _, alias := range others {
			if isName(alias) && isName(target) {
				found.leads = append(found.leads, Lead{auth.Canonical(alias), target})
			}
		}
	}
	return found, nil
}

// aliasRows visits those of one alias, or with "" all. The account is canonical.
func (d *sqlDriver) aliasRows(ctx context.Context, name string, visit func(alias, account string)) error {
	return d.query(ctx, "aliases", d.aliases, []string{"alias", "account"}, 2, name, func(v, _ []string) { visit(v[0], auth.Canonical(v[1])) })
}

func (d *sqlDriver) accountRows(ctx context.Context, name string) (rows []row, err error) {
	columns := []string{"name", "password", "quota", "messages", "id", "allow_nets", "disabled", "app_passwords"}
	switches := len(columns)
	for _, service := range auth.ServiceNames {
		columns = append(columns, "enable_"+service)
	}
	err = d.query(ctx, "accounts", d.accounts, columns, 1, name, func(v, given []string) {
		enabled := slices.Contains([]string{"", "0", "\x00", "f", "false", "n", "no"}, strings.ToLower(v[6]))
		var denied auth.Services
		for i, column := range columns[switches:] { // as in Dovecot's WHERE enable_%Ls, NULL lets nobody in
			if slices.Contains(given, column) && !slices.Contains([]string{"1", "\x01", "t", "true", "y", "yes"}, strings.ToLower(v[switches+i])) {
				denied |= 1 << i
			}
		}
		rows = append(rows, row{name: v[0], password: v[1], quota: v[2], messages: v[3], id: v[4], nets: v[5], disabled: !enabled,
			apps: v[7], denied: denied, idExpected: slices.Contains(given, "id")})
	})
	return rows, err
}

// query gives visit each row's values in the order of columns, with "" for NULL or an absent one, and the columns that the query has.
// So many of the first columns are required. Unless name is "", it visits only the rows that have it in the very first.
func (d *sqlDriver) query(ctx context.Context, key, query string, columns []string, required int, name string, visit func(values, given []string)) error {
	var args []any
	if name != "" {
		query, args = "SELECT * FROM ("+query+"\n) AS listed WHERE "+fmt.Sprintf(d.equals, "listed."+columns[0]), []any{name}
	}
	rows, err := d.db.QueryContext(ctx, query, args...)
	if e, ok := errors.AsType[*mysql.MySQLError](err); ok && name != "" && slices.Contains(mysqlCannotSpell, e.Number) && !isASCII(name) {
		return nil
	} else if err != nil {
		return fmt.Errorf("the query for %s: %w", key, err)
	}
	defer rows.Close()
	given, err := rows.Columns()
	if err != nil {
		return err
	}
	types, err := rows.ColumnTypes()
	if err != nil {
		return err
	}
	cells, targets := make([]cell, len(columns)), make([]any, len(given))
	for i := range given {
		given[i] = strings.ToLower(given[i])
		at := slices.Index(columns, given[i])
		if at < 0 { // it may be a misspelled "disabled"
			return fmt.Errorf("the query for %s has the column %q; name each with AS, as one of %s", key, given[i], strings.Join(columns, ", "))
		}
		targets[i], cells[at].opaque = &cells[at], given[i] == "id"
		if err := cells[at].readAs(types[i], d.zone); err != nil {
			return fmt.Errorf("the query for %s: %w", key, err)
		}
	}
	for _, column := range columns[:required] {
		if !slices.Contains(given, column) {
			return fmt.Errorf("the query for %s needs a column called %s", key, column)
		}
	}
	values := make([]string, len(columns))
	for rows.Next() {
		if err := rows.Scan(targets...); err != nil {
			return err
		}
		for i, cell := range cells {
			values[i] = cell.text
		}
		visit(values, given)
	}
	return rows.Err()
}

// mysqlCannotSpell are the errors for a name that the column's character set can't hold, and that it therefore lacks.
var mysqlCannotSpell = []uint16{1267, 3988}

func isASCII(s string) bool { return !strings.ContainsFunc(s, func(c rune) bool { return c > '~' }) }
