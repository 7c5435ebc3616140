// Package knownbug marks a test of an open bug as expected to fail.
package knownbug

import (
	"fmt"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
)

// Expect runs check, which asserts the correct behavior, and fails t unless check fails. Do the set-up with t
// before the call, so that its failure cannot pass for the bug. id names the bug in the README's known issues.
func Expect(t testing.TB, id string, check func(t testing.TB)) {
	t.Helper()
	recorder := &failureRecorder{TB: t}
	var group sync.WaitGroup
	group.Go(func() { check(recorder) })
	group.Wait()
	if !recorder.Failed() {
		t.Errorf("bug %s no longer occurs; remove knownbug.Expect and the README's known issue", id)
	}
}

// failureRecorder logs failures instead of failing the test.
type failureRecorder struct {
	testing.TB
	hasFailed atomic.Bool
}

func (r *failureRecorder) Failed() bool { return r.hasFailed.Load() }
func (r *failureRecorder) Fail()        { r.hasFailed.Store(true) }

func (r *failureRecorder) FailNow() {
	r.Fail()
	runtime.Goexit()
}

func (r *failureRecorder) Error(arguments ...any) {
	r.Log("expected failure:", fmt.Sprint(arguments...))
	r.Fail()
}

func (r *failureRecorder) Fatal(arguments ...any) {
	r.Error(arguments...)
	r.FailNow()
}

func (r *failureRecorder) Errorf(format string, arguments ...any) {
	r.Error(fmt.Sprintf(format, arguments...))
}

func (r *failureRecorder) Fatalf(format string, arguments ...any) {
	r.Fatal(fmt.Sprintf(format, arguments...))
}
