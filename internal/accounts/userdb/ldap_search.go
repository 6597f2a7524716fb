package userdb

import (
	"context"
	"net/url"
	"regexp"
	"slices"
	"strings"

	"github.com/go-ldap/ldap/v3"

	"twinbox.dev/twinbox/internal/accounts/auth"
)

const ldapPage = 500 // OpenLDAP's default limit, and half of Active Directory's

func (d *ldapDriver) rows(ctx context.Context, name string) (_ result, err error) {
	var rows []row
	var referrals []string
	a, filter := d.Attributes, d.filterFor(name)
	wanted := []string{a.Name, a.Quota, a.Messages, a.Aliases, a.ID, a.AllowNets, a.AppPasswords}
	if d.LoginByBind {
		wanted = slices.Concat(wanted, passwordDates, loginDates, failureDates, entryDates)
	} else {
		wanted = append(wanted, a.Password)
	}
	wanted = slices.DeleteFunc(wanted, func(attribute string) bool { return attribute == "" })
	err = d.talk(ctx, func(conn *ldap.Conn) error {
		if d.BindDN != "" {
			if err := conn.Bind(d.BindDN, d.BindPassword); err != nil {
				return err
			}
		}
		found, err := d.search(conn, filter, wanted)
		if err != nil {
			return err
		}
		referrals = slices.DeleteFunc(found.Referrals, d.ignores)
		rows, err = d.judge(conn, filter, found.Entries)
		return err
	})
	slices.Sort(referrals)
	return result{rows: rows, referrals: slices.Compact(referrals)}, err
}

// filterFor finds the entries that have a name or alias, or with "" all.
func (d *ldapDriver) filterFor(name string) string {
	if name == "" {
		return d.filter
	}
	var either string
	for _, attribute := range []string{d.Attributes.Name, d.Attributes.Aliases} {
		for _, prefix := range []string{"", aliasPrefix, primaryPrefix} {
			if attribute != "" {
				either += "(" + attribute + "=" + prefix + ldap.EscapeFilter(name) + ")"
			}
		}
	}
	return "(&" + d.filter + "(|" + either + "))"
}

// search fails if the server cuts the answer short at its limit.
func (d *ldapDriver) search(conn *ldap.Conn, filter string, attributes []string) (*ldap.SearchResult, error) {
	request := ldap.NewSearchRequest(d.Base, ldap.ScopeWholeSubtree, ldap.NeverDerefAliases, 0, 0, false, filter, attributes, nil)
	return conn.SearchWithPaging(request, ldapPage)
}

// matching returns the DNs that a filter finds.
func (d *ldapDriver) matching(conn *ldap.Conn, filter string) (map[string]bool, error) {
	found, err := d.search(conn, filter, []string{"1.1"}) // no attributes (RFC 4511, section 4.5.1.8)
	if err != nil {
		return nil, err
	}
	dns := map[string]bool{}
	for _, e := range found.Entries {
		dns[e.DN] = true
	}
	return dns, nil
}

// judge makes rows of the entries that a filter has found, and asks which are disabled. A filter that the server can't evaluate
// matches nothing, and neither does its negation (RFC 4511, section 4.5.1.7). So only the negation lets anybody in.
func (d *ldapDriver) judge(conn *ldap.Conn, filter string, entries []*ldap.Entry) (rows []row, err error) {
	var enabled, disabled map[string]bool
	if d.Disabled != "" && len(entries) > 0 {
		enabled, err = d.matching(conn, "(&"+filter+"(!"+d.Disabled+"))")
		if err == nil && slices.ContainsFunc(entries, func(e *ldap.Entry) bool { return !enabled[e.DN] }) {
			disabled, err = d.matching(conn, "(&"+filter+d.Disabled+")")
		}
	}
	if err != nil {
		return nil, err
	}
	denied, err := d.denied(conn, filter, entries)
	if err != nil {
		return nil, err
	}
	for _, e := range entries {
		r := d.row(e)
		r.denied = denied[e.DN]
		r.disabled = d.Disabled != "" && !enabled[e.DN]
		r.unjudged = r.disabled && !disabled[e.DN]
		rows = append(rows, r)
	}
	return rows, nil
}

// switches returns the filter for each of auth.ServiceNames.
func (d *ldapDriver) switches() []string {
	return []string{d.EnableIMAP, d.EnablePOP3, d.EnableSieve, d.EnableSMTP}
}

// denied returns, by DN, the services whose filters don't find an entry.
func (d *ldapDriver) denied(conn *ldap.Conn, filter string, entries []*ldap.Entry) (map[string]auth.Services, error) {
	denied := map[string]auth.Services{}
	for i, enable := range d.switches() {
		if enable == "" || len(entries) == 0 {
			continue
		}
		enabled, err := d.matching(conn, "(&"+filter+enable+")")
		if err != nil {
			return nil, err
		}
		for _, e := range entries {
			if !enabled[e.DN] {
				denied[e.DN] |= 1 << i
			}
		}
	}
	return denied, nil
}

// systemPartition is what Active Directory refers to from the top of every domain. No account is there.
var systemPartition = regexp.MustCompile(`(?i)^/(DC=DomainDnsZones|DC=ForestDnsZones|CN=Configuration),DC=`)

// ignores reports whether a referral is known to lead to no account. None is followed, as that would send passwords wherever an entry says.
func (d *ldapDriver) ignores(referral string) bool {
	u, err := url.Parse(referral)
	return slices.Contains(d.IgnoreReferrals, referral) || err == nil && systemPartition.MatchString(u.Path)
}

func (d *ldapDriver) row(e *ldap.Entry) row {
	a, one, all := d.Attributes, e.GetEqualFoldAttributeValue, e.GetEqualFoldAttributeValues
	names := addresses(all(a.Name))
	r := row{name: one(a.Name), password: one(a.Password), quota: one(a.Quota), messages: one(a.Messages), id: one(a.ID), idExpected: a.ID != "",
		nets: strings.Join(all(a.AllowNets), ","), apps: strings.Join(all(a.AppPasswords), ","), aliases: slices.Concat(names, addresses(all(a.Aliases)))}
	if len(names) > 0 {
		r.name, r.otherNames = names[0], names[1:]
	}
	if d.LoginByBind {
		r.password = auth.ByBind(e.DN + idAfterDN + auth.HashID(r.id))
		r.changed, r.noApps = passwordChanged(e), d.Disabled == ""
	}
	return r
}

// Active Directory's proxyAddresses each begin with their kind.
const (
	primaryPrefix = "SMTP:"
	aliasPrefix   = "smtp:"
)

// addresses returns the values that mail can be sent to, with any primary one first. That leaves out other kinds, such as sip: and X500:.
func addresses(values []string) (found []string) {
	for _, value := range values {
		prefix := value[:min(len(value), len(aliasPrefix))]
		switch {
		case prefix == primaryPrefix:
			found = slices.Insert(found, 0, value[len(prefix):])
		case strings.EqualFold(prefix, aliasPrefix):
			found = append(found, value[len(prefix):])
		default:
			found = append(found, value)
		}
	}
	return slices.DeleteFunc(found, func(address string) bool { return !isName(address) })
}
