package body

import "time"

// SetCopyBudget says how many more bytes collection may copy.
func (s *Store) SetCopyBudget(left float64) {
	s.collector.running <- struct{}{}
	defer func() { <-s.collector.running }()
	s.collector.budget.left, s.collector.budget.refilled = left, time.Now()
}

// AgeWaitingSegments has those that were put off seem to have waited so much longer.
func (s *Store) AgeWaitingSegments(by time.Duration) {
	s.collector.running <- struct{}{}
	defer func() { <-s.collector.running }()
	for id, since := range s.collector.budget.waiting {
		s.collector.budget.waiting[id] = since.Add(-by)
	}
}
