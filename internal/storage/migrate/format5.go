package migrate

import "twinbox.dev/twinbox/internal/storage/meta"

// DropOldSummaries deletes those of format 5 or before, which quote mail. It must come before any body is collected.
func DropOldSummaries(db *meta.DB) error {
	old := meta.Under(meta.OldSummaryKey)
	found, err := db.HasAny(old)
	if err != nil || !found {
		return err
	}
	if err := db.DeleteRange(old.From, old.To); err != nil {
		return err
	}
	_, err = db.StartFlush() // Pebble gives the space back only once the deletion is in a table
	return err
}
