package lodging

import "slices"

// What the peer is told of third machines, so that it knows whether the loss of this whole machine would lose anything.

// HasThirdMachine reports whether one is configured.
func (l *Lodger) HasThirdMachine() bool {
	return slices.ContainsFunc(l.writers, func(w *writer) bool { return !w.local })
}

// ThirdMachineHasAll reports whether one has every change that has been answered without the peer.
func (l *Lodger) ThirdMachineHasAll() bool {
	if len(l.writers) == 0 || l.writers[0].local {
		return false
	}
	w := l.writers[0] // no other is caught up unasked
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.trouble == nil && !w.sweepDue && len(w.owed) == 0
}

// UsesThirdMachine reports whether the next answer will wait for one.
func (l *Lodger) UsesThirdMachine() bool {
	return slices.ContainsFunc(l.writers, func(w *writer) bool { return !w.local && !w.isSkipped() })
}
