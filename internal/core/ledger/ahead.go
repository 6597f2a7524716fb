package ledger

// FirstRead returns kinds of record that lie among those which nearly every round reads: one on each side of the messages.
func FirstRead() []byte { return []byte{headKey, nameKey} }
