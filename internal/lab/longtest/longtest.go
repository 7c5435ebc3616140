// Package longtest defines the tests that `go test -short` leaves out: those that take over about half a second, and those
// whose fixture starts processes or a whole network. Without -short, every test runs.
package longtest

import "testing"

// SkipIfShort skips t under -short. A long test calls it first, and so does a fixture that makes most of its tests long.
func SkipIfShort(t testing.TB) {
	t.Helper()
	if testing.Short() {
		t.Skip("a long test; run it without -short")
	}
}
