package protocol

import "twinbox.dev/twinbox/internal/core/merge"

// InheritFrom merges a part of the log that a replaced machine hands over to host. It may be a clone in a drill, so what it has
// deleted waits in quarantine, which takes a person for each account. A machine that the pair's record names as former is believed,
// unless it is known to be a copy: its deletions go to deleted mail, where they can be undone, if this side keeps that.
func InheritFrom(a *merge.Account, log []merge.Change, host, former *Disk) {
	isCopy := former.IsCopyTo(host)
	if RecordedAsFormer(host, former) && !isCopy && a.Self.Bin.Keeps {
		a.Inherit(log)
	} else {
		a.InheritInDoubt(log, isCopy)
	}
}
