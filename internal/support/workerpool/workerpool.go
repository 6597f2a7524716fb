// Package workerpool runs jobs on goroutines that it reuses, as growing a new one's stack costs as much as a small job.
package workerpool

import (
	"sync"
	"time"
)

// linger is how long a goroutine waits for another job.
const linger = time.Second

// Pool is safe for concurrent use.
type Pool struct {
	workers *sync.WaitGroup
	done    <-chan struct{}
	jobs    chan func() // to the goroutines that wait for one
}

// New returns a pool whose goroutines count in workers. Once done is closed, none waits for another job.
func New(workers *sync.WaitGroup, done <-chan struct{}) *Pool {
	return &Pool{workers, done, make(chan func())}
}

// Go starts a job at once, however many are running.
func (c *Pool) Go(job func()) {
	select {
	case c.jobs <- job:
		return
	default:
	}
	c.workers.Go(func() {
		idle := time.NewTimer(linger)
		for {
			job()
			job = nil // or what it holds would linger too
			idle.Reset(linger)
			select {
			case job = <-c.jobs:
			case <-idle.C:
				return
			case <-c.done:
				return
			}
		}
	})
}
