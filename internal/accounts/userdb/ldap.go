package userdb

import (
	"cmp"
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"io"
	"net"
	"net/url"
	"strings"

	"github.com/go-ldap/ldap/v3"

	"twinbox.dev/twinbox/internal/accounts/auth"
	"twinbox.dev/twinbox/internal/config"
	"twinbox.dev/twinbox/internal/support/textfile"
)

// ldapDriver makes a connection for each question, as a bind changes whose it is.
type ldapDriver struct {
	config.LDAP
	url, filter string
	tls         *tls.Config
}

func openLDAP(c config.Database) (*ldapDriver, error) {
	u, err := url.Parse(c.Connect)
	if err != nil {
		return nil, err
	}
	d := &ldapDriver{LDAP: c.LDAP, url: c.Connect, filter: c.Accounts, tls: &tls.Config{ServerName: u.Hostname()}}
	for _, filter := range append(d.switches(), d.filter, d.Disabled) {
		if _, err := ldap.CompileFilter(filter); filter != "" && err != nil {
			return nil, fmt.Errorf("the filter %q: %w", filter, err)
		}
	}
	if d.CAFile != "" {
		text, err := textfile.Read(d.CAFile)
		if d.tls.RootCAs = x509.NewCertPool(); !d.tls.RootCAs.AppendCertsFromPEM(text) {
			return nil, errors.Join(fmt.Errorf("found no certificate in %s", d.CAFile), err)
		}
	}
	return d, nil
}

func (d *ldapDriver) close() {}

// talk calls f with a connection that ends with ctx, which must have a deadline.
func (d *ldapDriver) talk(ctx context.Context, f func(*ldap.Conn) error) error {
	conn, interrupter, err := d.dial(ctx)
	if err != nil {
		return err
	}
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { interrupter.Close() })()
	if d.StartTLS {
		if err := conn.StartTLS(d.tls); err != nil {
			return err
		}
	}
	return f(conn)
}

// dial also returns what another goroutine may close to end the talk. StartTLS replaces
// the library's connection without a lock, so for that it is the socket underneath.
func (d *ldapDriver) dial(ctx context.Context) (_ *ldap.Conn, interrupter io.Closer, err error) {
	deadline, _ := ctx.Deadline()
	dialer := &net.Dialer{Deadline: deadline}
	u, err := url.Parse(d.url)
	if err != nil || u.Scheme != "ldap" || !d.StartTLS {
		conn, err := ldap.DialURL(d.url, ldap.DialWithDialer(dialer), ldap.DialWithTLSConfig(d.tls))
		return conn, conn, err
	}
	socket, err := dialer.Dial("tcp", net.JoinHostPort(u.Hostname(), cmp.Or(u.Port(), ldap.DefaultLdapPort)))
	if err != nil {
		return nil, nil, ldap.NewError(ldap.ErrorNetwork, err)
	}
	conn := ldap.NewConn(socket, false)
	conn.Start()
	return conn, socket, nil
}

// idAfterDN is between an entry's DN and its hashed id, in what stands for its password. No DN has one (RFC 4514, section 2.4).
const idAfterDN = "\x00"

// Binder returns what checks passwords, or nil if their hashes are listed.
func (db *DB) Binder() auth.Binder {
	d, isLDAP := db.driver.(*ldapDriver)
	if !isLDAP || !d.LoginByBind {
		return nil
	}
	return func(ctx context.Context, entry, password string) error {
		// The second try is for a server that has come back between our question and the probe.
		for range 2 {
			var proved bool
			err := db.ask(ctx, func(ctx context.Context) error {
				return d.talk(ctx, func(conn *ldap.Conn) (err error) {
					proved, err = d.prove(conn, entry, password)
					return err
				})
			})
			switch {
			case err == nil && proved:
				return nil
			case err == nil:
				return auth.ErrDenied
			case db.foundAway(ctx):
				return db.refusedAllTheSame(ctx, d, entry, password)
			}
		}
		return auth.ErrBusy
	}
}

// refusedAllTheSame returns errAway, unless the server refuses the password. One that only turns away the user who
// lists the accounts, as when a stranger has had that locked, can still say that a remembered password is no longer right.
func (db *DB) refusedAllTheSame(ctx context.Context, d *ldapDriver, entry, password string) error {
	if !db.turnedAway.Load() {
		return errAway
	}
	dn, _, _ := strings.Cut(entry, idAfterDN)
	var proved bool
	switch err := db.put(ctx, func(ctx context.Context) error {
		return d.talk(ctx, func(conn *ldap.Conn) (err error) {
			proved, err = d.prove(conn, dn, password)
			return err
		})
	}); {
	case err != nil:
		return auth.ErrBusy // the next probe finds out if it has gone altogether
	case !proved:
		return auth.ErrDenied
	}
	return errAway // as the id can't be read, only a password that is remembered will do
}

// turnsAway reports whether an error is an LDAP server's refusal of a user.
func turnsAway(err error) bool {
	return ldap.IsErrorAnyOf(err, ldap.LDAPResultInvalidCredentials, ldap.LDAPResultInappropriateAuthentication, ldap.LDAPResultNoSuchObject,
		ldap.LDAPResultInsufficientAccessRights, ldap.LDAPResultUnwillingToPerform, ldap.LDAPResultConstraintViolation) // the last few are how servers say that an entry is locked
}

// overLimit reports whether an error is an LDAP server's refusal of a search. It still checks passwords then.
func overLimit(err error) bool {
	return ldap.IsErrorAnyOf(err, ldap.LDAPResultAdminLimitExceeded, ldap.LDAPResultSizeLimitExceeded, ldap.LDAPResultTimeLimitExceeded)
}

// prove reports whether a password is that of an entry. One that has been made again under the same DN is somebody else's.
func (d *ldapDriver) prove(conn *ldap.Conn, entry, password string) (bool, error) {
	dn, id, _ := strings.Cut(entry, idAfterDN)
	err := conn.Bind(dn, password)
	if turnsAway(err) {
		return false, nil
	}
	if err != nil || id == "" || d.Attributes.ID == "" {
		return err == nil, err
	}
	// The id is read after the bind, and by whoever lists the accounts, as its owner may not be allowed to.
	if _, err := conn.SimpleBind(&ldap.SimpleBindRequest{Username: d.BindDN, Password: d.BindPassword, AllowEmptyPassword: d.BindDN == ""}); err != nil {
		return false, err
	}
	found, err := conn.Search(ldap.NewSearchRequest(dn, ldap.ScopeBaseObject, ldap.NeverDerefAliases, 0, 0, false, d.filter, []string{d.Attributes.ID}, nil))
	if ldap.IsErrorWithCode(err, ldap.LDAPResultNoSuchObject) {
		return false, nil
	}
	return err == nil && len(found.Entries) == 1 && auth.HashID(found.Entries[0].GetEqualFoldAttributeValue(d.Attributes.ID)) == id, err
}
