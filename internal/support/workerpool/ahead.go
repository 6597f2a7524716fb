package workerpool

import (
	"iter"
	"sync"
)

// Ahead yields each item with the result of its work, in order. Up to so many are worked on at once; with 1, none is before its turn.
func Ahead[T, R any](items []T, atOnce int, work func(T) R) iter.Seq2[T, R] {
	return func(yield func(T, R) bool) {
		var workers sync.WaitGroup
		defer workers.Wait()
		var begun []chan R
		for i, item := range items {
			for _, later := range items[i+len(begun) : min(i+atOnce, len(items))] {
				result := make(chan R, 1)
				begun = append(begun, result)
				workers.Go(func() { result <- work(later) })
			}
			if !yield(item, <-begun[0]) {
				return
			}
			begun = begun[1:]
		}
	}
}
