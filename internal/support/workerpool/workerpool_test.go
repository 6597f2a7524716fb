package workerpool

import (
	"sync"
	"testing"
	"testing/synctest"
)

// A failure deadlocks the bubble.
func TestNoJobWaitsForAnotherAndIdlersLeave(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var workers sync.WaitGroup
		c := New(&workers, nil)
		for _, n := range []int{3, 10, 5} {
			var all sync.WaitGroup
			all.Add(n)
			for range n {
				c.Go(func() {
					all.Done()
					all.Wait()
				})
			}
			all.Wait()
			synctest.Wait()
		}
		workers.Wait()
	})
}
