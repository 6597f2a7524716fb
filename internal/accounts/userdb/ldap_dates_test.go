package userdb

import (
	"strings"
	"testing"

	"github.com/go-ldap/ldap/v3"

	"twinbox.dev/twinbox/internal/accounts/auth"
)

// Bug CN6. Bug SB6.
func TestWhatDatesAnEntrysPassword(t *testing.T) {
	const csn = "20010909014640.250000Z#000000#000#000000"
	for _, c := range []struct {
		attributes map[string][]string
		ends       string
	}{
		{map[string][]string{"entryCSN": {csn}, "modifyTimestamp": {"20010909014640Z"}}, "@1000000000250"},
		{map[string][]string{"entryCSN": {csn}, "pwdFailureTime": {"20010909014640Z"}}, auth.Guessed},
		{map[string][]string{"entryCSN": {csn}, "pwdChangedTime": {"20010909014640Z"}}, "@1000000000000"},
		{map[string][]string{"pwdLastSet": {"126444736000000000"}}, "@1000000000000"},
	} {
		if got := passwordChanged(ldap.NewEntry("cn=ann", c.attributes)); !strings.HasSuffix(got, c.ends) {
			t.Errorf("%+v: got %q", c, got)
		}
	}
}
