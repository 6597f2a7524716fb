package store

import "twinbox.dev/twinbox/internal/storage/meta"

// DB lets a test flush, compact and look at the keys.
func (s *Store) DB() *meta.DB { return s.db }
