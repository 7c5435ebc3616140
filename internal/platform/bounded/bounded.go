// Package bounded limits lists in length, and divides bounded resources fairly among their users.
package bounded

import "slices"

// Append appends value, and drops the oldest elements beyond limit, which must be positive. It modifies list.
func Append[T any](list []T, value T, limit int) []T {
	return append(slices.Delete(list, 0, max(len(list)+1-limit, 0)), value)
}
