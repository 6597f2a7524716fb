package roster

import (
	"cmp"
	"errors"

	"twinbox.dev/twinbox/internal/accounts/userdb"
)

// Known returns the accounts as the database's next answer will find them. It changes nothing.
func (f Files) Known() (known userdb.Known, err error) {
	err = f.edit(func(b book) (err error) {
		known, err = b.known()
		return cmp.Or(err, errDryRun)
	})
	if errors.Is(err, errDryRun) {
		err = nil
	}
	return known, err
}
