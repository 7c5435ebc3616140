package client

import "time"

// silenceTimer expires after timeout without a verified answer, but not while the bytes of one are arriving.
type silenceTimer struct {
	timer    *time.Timer
	timeout  time.Duration
	deadline time.Time
}

func startSilenceTimer(timeout time.Duration, onExpiry func()) *silenceTimer {
	return &silenceTimer{timer: time.AfterFunc(timeout, onExpiry), timeout: timeout, deadline: time.Now().Add(timeout)}
}

func (t *silenceTimer) recordProgress() { t.timer.Reset(t.timeout) }

func (t *silenceTimer) recordAnswer() {
	t.deadline = time.Now().Add(t.timeout)
	t.timer.Reset(t.timeout)
}

// recordFailure discards the progress of a failed attempt.
func (t *silenceTimer) recordFailure() { t.timer.Reset(time.Until(t.deadline)) }
