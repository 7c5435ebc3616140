// Package knownbug marks a test of an open bug as expected to fail.
package knownbug

import (
	"fmt"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
)

// Checks describes a bug from both sides. Each field is required.
type Checks struct {
	// Fixed asserts the correct behavior, and fails while the bug is open.
	Fixed func(t testing.TB)
	// Bound asserts that the bug's extent or effect is no worse than today's.
	Bound func(t testing.TB)
}

// Expect fails t if checks.Fixed passes or checks.Bound fails. Do the set-up with t before the call, so that its
// failure cannot pass for the bug. id names the bug in docs/known-issues.md.
func Expect(t testing.TB, id string, checks Checks) {
	t.Helper()
	switch {
	case checks.Fixed == nil || checks.Bound == nil:
		t.Errorf("bug %s lacks Checks.Fixed or Checks.Bound, expected both", id)
	case runCheck(t, "expected failure:", checks.Fixed):
		t.Errorf("bug %s no longer occurs; remove knownbug.Expect and the entry in docs/known-issues.md", id)
	case !runCheck(t, "failed bound:", checks.Bound):
		t.Errorf("bug %s exceeds its bound, and so is worse than its entry in docs/known-issues.md", id)
	}
}

// runCheck reports whether check passes. It logs each failure after logPrefix.
func runCheck(t testing.TB, logPrefix string, check func(t testing.TB)) bool {
	recorder := &failureRecorder{TB: t, logPrefix: logPrefix}
	var group sync.WaitGroup
	group.Go(func() { check(recorder) })
	group.Wait()
	return !recorder.Failed()
}

// failureRecorder logs failures instead of failing the test.
type failureRecorder struct {
	testing.TB
	logPrefix string
	hasFailed atomic.Bool
}

func (r *failureRecorder) Failed() bool { return r.hasFailed.Load() }
func (r *failureRecorder) Fail()        { r.hasFailed.Store(true) }

func (r *failureRecorder) FailNow() {
	r.Fail()
	runtime.Goexit()
}

func (r *failureRecorder) Error(arguments ...any) {
	r.Log(r.logPrefix, fmt.Sprint(arguments...))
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
