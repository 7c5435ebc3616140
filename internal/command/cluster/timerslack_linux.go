package cluster

import (
	"os/exec"
	"runtime"
	"time"

	"golang.org/x/sys/unix"
)

// timerSlack is how late the kernel may end a validator's timed sleeps. After each wakeup of a process,
// the Go runtime's monitor thread polls every 20 us, which costs a sixth of an idle validator's CPU time
// (journal/decisions/root-fixed-cost.md).
const timerSlack = 2 * time.Millisecond

// startWithTimerSlack starts command. A process inherits the timer slack of the thread that created it.
func startWithTimerSlack(command *exec.Cmd) error {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	setTimerSlack(timerSlack)
	defer setTimerSlack(0) // 0 restores the thread's default.
	return command.Start()
}

func setTimerSlack(slack time.Duration) {
	_ = unix.Prctl(unix.PR_SET_TIMERSLACK, uintptr(slack), 0, 0, 0) // Only an optimization.
}
