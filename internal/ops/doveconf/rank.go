package doveconf

import (
	"regexp"
	"slices"
)

// A site has dozens of settings that aren't carried, and few of them matter. Those must not be lost among the rest.

// loss is something that a site does without, if a setting of some kind is not carried.
type loss struct {
	settings *regexp.Regexp // matches "headers: key = value"
	what     string
}

// losses has the gravest first.
var losses = []loss{
	{regexp.MustCompile(`mail_crypt`), "Mail is stored in clear text. Put the data folder on an encrypted disk, such as LUKS."},
	{regexp.MustCompile(`(passdb|userdb)[^:=]*: |executable = .*script|auth_policy|auth_ssl_|ssl_verify_client_cert|login_access_sockets`),
		"These rules on who may log in no longer apply."},
	{regexp.MustCompile(`lazy_expunge`), "Expunged mail is not moved to a folder of its own: see `twinbox undelete`."},
	{regexp.MustCompile(`auth_(default_realm|realms|username_(format|translation)|master_user_separator)|auth_mechanisms = .*(md5|scram|gssapi|ntlm|apop)`),
		"Users log in with the account's whole name, and send their password or token."},
	{regexp.MustCompile(`recipient_delimiter = ($|[^+]|\+.)|lmtp_hdr_delivery_address|lda_mailbox_autocreate`),
		"Mail may be filed otherwise: a detail follows a +, and a script makes a folder only with :create."},
	{regexp.MustCompile(`plugin: quota(\d|_rule|_warning|_grace|_over_| =)`), "These rules on quotas no longer apply. docs/postfix.md has those for an account and for a domain."},
	{regexp.MustCompile(`plugin: sieve_(default|before|after|extensions|global_extensions|plugins|pipe|filter|execute)`),
		"Scripts that depend on these won't run. docs/sieve.md lists the extensions."},
	{regexp.MustCompile(`plugin: acl(_groups| = vfile:)`), "Rights of groups are not kept, and a global file applies only to the folders that are imported: see docs/shared-folders.md."},
	{regexp.MustCompile(`^local(_name)? .*ssl_`), "A certificate is chosen only by the name that the client asks for, and all have the same settings: see [tls.names]."},
	{regexp.MustCompile(`pop3_uidl_format`), "POP3 clients download all mail again, unless you import with --pop3-uidl-format."},
	{regexp.MustCompile(`namespace.*: (prefix =|separator = [^/])`), "Folders' names change, and some clients fetch those again: see docs/runbook/migrate.md."},
	{regexp.MustCompile(`autoexpunge`), "These folders are not emptied, unless you add them to [autoexpunge]."},
	{regexp.MustCompile(`plugin: fts`), "Twinbox keeps its own full-text index, which leaves out attachments: see docs/search.md."},
	{regexp.MustCompile(`plugin: (push_notification|last_login)`), "No other program is told of new mail, or of logins."},
}

var tuning = regexp.MustCompile(`^([^=]*: )?(\w*(log_|_log\b|debug|verbose|timeout|interval|prefetch)\w*|login_greeting|postmaster_address|quota_vsizes|mailbox_list_index\w*) =`)

// ranked sorts the settings that were not carried by how much they matter. The grave ones come under what is lost with them.
func ranked(notCarried []string) (grave, others, slight []string) {
	for _, l := range losses {
		var found []string
		notCarried = slices.DeleteFunc(notCarried, func(line string) bool {
			matches := l.settings.MatchString(line)
			if matches {
				found = append(found, "    "+line)
			}
			return matches
		})
		if len(found) > 0 {
			grave = append(append(grave, l.what), found...)
		}
	}
	for _, line := range notCarried {
		if tuning.MatchString(line) {
			slight = append(slight, line)
		} else {
			others = append(others, line)
		}
	}
	return grave, others, slight
}
