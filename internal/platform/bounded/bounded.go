// Package bounded limits lists in length, and divides bounded resources fairly among their users.
package bounded

import "slices"

// Append appends value, and drops the oldest elements beyond limit, which must be positive. It modifies list.
func Append[T any](list []T, value T, limit int) []T {
	return append(slices.Delete(list, 0, max(len(list)+1-limit, 0)), value)
}

// PopFront removes the first element of a non-empty FIFO, and releases its reference.
func PopFront[T any](queue *[]T) T {
	first := (*queue)[0]
	clear((*queue)[:1])
	if len(*queue) == 1 {
		*queue = (*queue)[:0] // Keeps the capacity: most queues hold one element at a time.
	} else {
		*queue = (*queue)[1:]
	}
	return first
}
