package fairness

import (
	"container/list"
	"net/netip"
	"time"
)

// queue is an account's standing with the cores. Its turns wait in a line for each
// address that they come from, and the lines go by turns. Only strangers have more than one.
type queue struct {
	running *int          // turns with a core; some accounts share a count: see Pool.running
	served  time.Duration // how long it has had cores for; the least goes first

	lines  list.List // of *line, the next to go first
	byFrom map[netip.Addr]*line
}

type line struct {
	turns list.List // of *Turn, oldest first
	place *list.Element
}

func (q *queue) empty() bool { return q.lines.Len() == 0 }

func (q *queue) push(t *Turn) {
	l := q.byFrom[t.from]
	if l == nil {
		if q.byFrom == nil {
			q.byFrom = map[netip.Addr]*line{}
		}
		l = new(line)
		q.byFrom[t.from], l.place = l, q.lines.PushBack(l)
	}
	t.place = l.turns.PushBack(t)
}

// next returns the turn that should go now, and sends the rest of its line to the back.
func (q *queue) next() *Turn {
	l := q.lines.Front().Value.(*line)
	q.lines.MoveToBack(l.place)
	return l.turns.Front().Value.(*Turn)
}

func (q *queue) remove(t *Turn) {
	l := q.byFrom[t.from]
	if l.turns.Remove(t.place); l.turns.Len() == 0 {
		q.lines.Remove(l.place)
		delete(q.byFrom, t.from)
	}
}
