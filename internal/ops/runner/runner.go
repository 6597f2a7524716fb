// Package runner keeps the processes of a host running: as systemd's units, or as children.
package runner

import (
	"context"
	"os/exec"
)

// A Process is one run of this program that is to go on for good.
type Process struct {
	Name string   // a pair's, or one that no pair can have
	Args []string // after the program's name
	// Home is the folder with its configuration, which it only reads. It writes in Folders.
	Home    string
	Folders []string
	// Spare are more of those, which it can do without.
	Spare  []string
	Memory int64 // its share, in bytes
	// Mounted, if set, must pass before each start. systemd knows that by itself.
	Mounted func() error
}

// A Runner's methods may be repeated, and may be called at once for different processes.
type Runner interface {
	// Prepare lets the process, and no other, read the files that its Home has or gets, and write in its Folders. All those must exist.
	Prepare(context.Context, Process) error
	// Command returns one that runs the program once, as the process's user.
	Command(_ context.Context, _ Process, args ...string) (*exec.Cmd, error)
	// Start has it run until Stop, whatever ends it.
	Start(context.Context, Process) error
	// Stop returns once it has ended.
	Stop(context.Context, Process) error
	// Reload has it read its configuration again, if it runs.
	Reload(context.Context, Process) error
	// Remove undoes Prepare, for one that is stopped.
	Remove(context.Context, Process) error
	// Close stops those that can't outlive the caller.
	Close()
}
