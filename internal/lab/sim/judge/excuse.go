package judge

// A fault excuses only what clients may have cached before the pair came to rest again. Two views that were both shown after that
// are held to every promise, so one fault hides nothing of the next.

// excuse covers all views while it is open, and afterwards those from before its end.
type excuse struct {
	open  bool
	ended Tick
}

func (e *excuse) covers(shown Tick) bool { return e.open || shown < e.ended }

// excuse opens some.
func (j *Account) excuse(all ...*excuse) {
	for _, e := range all {
		if !e.open {
			e.open, j.excuses = true, append(j.excuses, e)
		}
	}
}

// Excusing reports whether AtRest has anything to end.
func (j *Account) Excusing() bool { return len(j.excuses) > 0 }

// AtRest notes that both disks are whole and undamaged, and that each side has all that the other has done.
func (j *Account) AtRest() {
	ended := excuse{ended: j.clock.Tick()}
	for _, e := range j.excuses {
		*e = ended
	}
	j.excuses, j.waived = nil, j.waived&^(Numbers|Validities)
}

// Doubts reports whether a view's numbers may have come to mean something else.
func (j *Account) Doubts(v *View) bool { return j.numbers.covers(v.ran) }

// failSince reports a broken promise about numbers that were shown at a tick.
func (j *Account) failSince(shown Tick, p Promise, format string, args ...any) {
	if !j.numbers.covers(shown) {
		j.fail(0, p, format, args...)
	}
}
