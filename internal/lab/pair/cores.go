package pair

import (
	"errors"
	"os"
	"os/exec"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// Cores returns those that this program may run on.
func Cores() (cores []int) {
	var set unix.CPUSet
	_ = unix.SchedGetaffinity(0, &set) // which leaves it empty
	for core := 0; len(cores) < set.Count(); core++ {
		if set.IsSet(core) {
			cores = append(cores, core)
		}
	}
	return cores
}

// Confine keeps this program to some cores.
func Confine(cores []int) error {
	threads, err := procfs.AllThreads(os.Getpid())
	for _, thread := range threads {
		if problem := confine(thread.PID, cores); problem != unix.ESRCH { // it has ended
			err = errors.Join(err, problem)
		}
	}
	return err
}

func confine(thread int, cores []int) error {
	var set unix.CPUSet
	for _, core := range cores {
		set.Set(core)
	}
	return unix.SchedSetaffinity(thread, &set)
}

// startOn confines the calling thread, whose cores the process inherits.
func startOn(cmd *exec.Cmd, cores []int) error {
	if len(cores) > 0 {
		if err := confine(0, cores); err != nil {
			return err
		}
	}
	return cmd.Start()
}
