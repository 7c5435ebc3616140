// Package realtime owns waiting on the real clock. Deterministic cores use the timers of host.Host instead.
package realtime

import (
	"context"
	"time"
)

// Sleep waits for duration or until ctx ends, and reports whether ctx is still active.
func Sleep(ctx context.Context, duration time.Duration) bool {
	if duration > 0 {
		select {
		case <-time.After(duration):
		case <-ctx.Done():
		}
	}
	return ctx.Err() == nil
}
