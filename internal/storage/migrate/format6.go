package migrate

import (
	"bytes"
	"cmp"
	"slices"

	"twinbox.dev/twinbox/internal/core/protocol"
	"twinbox.dev/twinbox/internal/storage/meta"
)

// HasShelvesWithoutPlates reports whether this is the first start after 1.1.0 or earlier. That release shares format 6 with 1.2.0.
func HasShelvesWithoutPlates(d *protocol.Disk) bool { return !d.Protocol14 && d.Birth != 0 }

// CheckShelvesWithoutPlates returns missing unless each account on a shelf has some record in a table. store/shelf.go has the keys.
func CheckShelvesWithoutPlates(db *meta.DB, missing error) (lack error) {
	const shelfSize = 8
	var inner error
	outer := db.ScanTables(meta.Under(meta.ShelfKey), func(shelved *meta.Iterator) { // the log has its later changes
		inner = db.Scan(meta.Under(meta.AccountKey), func(homes *meta.Iterator) {
			for homes.First(); homes.Valid() && lack == nil; {
				name, key, _ := bytes.Cut(homes.Key()[1:], []byte{0})
				if len(key) == 0 && len(homes.Value()) == shelfSize {
					prefix := slices.Concat([]byte{meta.ShelfKey}, homes.Value(), name, []byte{0})
					if !shelved.SeekGE(prefix) || !bytes.HasPrefix(shelved.Key(), prefix) {
						lack = missing
					}
				}
				homes.SeekGE(slices.Concat([]byte{meta.AccountKey}, name, []byte{1}))
			}
		})
	})
	return cmp.Or(outer, inner, lack)
}
