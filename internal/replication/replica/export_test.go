package replica

// SetLinkError does what the end of a link does, or with nil the start of one.
func (r *Replica) SetLinkError(err *error) { r.linkErr.Store(err) }
