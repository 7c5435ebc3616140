package cluster

import "os/exec"

// startWithTimerSlack starts command. macOS has no timer slack setting.
func startWithTimerSlack(command *exec.Cmd) error { return command.Start() }
