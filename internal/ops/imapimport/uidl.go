package imapimport

import (
	"fmt"
	"regexp"
	"strings"

	"twinbox.dev/twinbox/internal/core/mailbox"
)

// UIDLFormat is Dovecot's pop3_uidl_format: how the source's POP3 server named the messages of INBOX.
type UIDLFormat string

// uidlVariable captures the width, X for hexadecimal, and u for the UID or v for the UIDVALIDITY.
var uidlVariable = regexp.MustCompile(`%(0\d{1,2})?(X?)([uv])`)

// Check refuses a format whose UIDLs IMAP can't tell us, or that POP3 doesn't allow (RFC 1939, section 7).
func (f UIDLFormat) Check() error {
	longest := f.expand(mailbox.MaxUID, 1<<32-1)
	if longest == f.expand(1, 1<<32-1) || len(longest) > 70 || strings.ContainsFunc(longest, func(c rune) bool { return c <= ' ' || c > '~' || c == '%' }) {
		return fmt.Errorf("the UIDL format %q must have %%u, and may have %%v; nothing else can be worked out over IMAP", string(f))
	}
	return nil
}

func (f UIDLFormat) expand(uid mailbox.UID, validity uint32) string {
	return uidlVariable.ReplaceAllStringFunc(string(f), func(variable string) string {
		parts, verb, value := uidlVariable.FindStringSubmatch(variable), "d", validity
		if parts[2] == "X" {
			verb = "x"
		}
		if parts[3] == "u" {
			value = uint32(uid)
		}
		return fmt.Sprintf("%"+parts[1]+verb, value)
	})
}
