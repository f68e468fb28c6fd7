package testbed

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"
	"strconv"

	"golang.org/x/sys/unix"
)

// LimitCores confines all threads of the processes together to the last coreCount
// of their cores, until lift is called. Of overlapping limits the lowest applies.
func (processes Processes) LimitCores(coreCount int) (lift func()) {
	processes.updateAll(func(p *Process) {
		p.coreLimits = append(p.coreLimits, coreCount)
		p.applyCoreLimit()
	})
	return func() {
		processes.updateAll(func(p *Process) {
			index := slices.Index(p.coreLimits, coreCount)
			p.coreLimits = slices.Delete(p.coreLimits, index, index+1)
			p.applyCoreLimit()
		})
	}
}

// applyCoreLimit makes the child's affinity match coreLimits. The caller holds the mutex.
func (p *Process) applyCoreLimit() {
	if p.child == nil {
		return
	}
	var cores unix.CPUSet
	err := unix.SchedGetaffinity(os.Getpid(), &cores)
	if p.cores != nil {
		cores = *p.cores
	}
	for core := 0; len(p.coreLimits) > 0 && cores.Count() > slices.Min(p.coreLimits); core++ {
		cores.Clear(core)
	}
	if err == nil {
		err = p.child.SetCores(&cores)
	}
	// A child that has ended is reported by start's goroutine.
	if err != nil && !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, unix.ESRCH) {
		p.reportFailure(fmt.Errorf("set the CPU affinity of %s: %w", p.Name, err))
	}
}

// SplitCores returns the last lastCount of this process's cores, and the others.
func SplitCores(lastCount int) (others, last *unix.CPUSet, err error) {
	others, last = new(unix.CPUSet), new(unix.CPUSet)
	if err := unix.SchedGetaffinity(os.Getpid(), last); err != nil {
		return nil, nil, err
	}
	if lastCount < 1 || lastCount >= last.Count() {
		return nil, nil, fmt.Errorf("expected 1 to %d of the %d cores, got %d", last.Count()-1, last.Count(), lastCount)
	}
	for core := 0; last.Count() > lastCount; core++ {
		if last.IsSet(core) {
			last.Clear(core)
			others.Set(core)
		}
	}
	return others, last, nil
}

// SetCores confines all threads of the child to cores.
func (c *Child) SetCores(cores *unix.CPUSet) error { return setAffinity(c.command.Process.Pid, cores) }

// setAffinity repeats until it finds no new thread, because one may have inherited the previous affinity.
func setAffinity(pid int, cores *unix.CPUSet) error {
	updated := map[int]bool{}
	for previousCount := -1; len(updated) > previousCount; {
		previousCount = len(updated)
		threads, err := os.ReadDir(fmt.Sprintf("/proc/%d/task", pid))
		if err != nil {
			return err
		}
		for _, thread := range threads {
			id, err := strconv.Atoi(thread.Name())
			if err == nil {
				err = unix.SchedSetaffinity(id, cores)
			}
			if err != nil && !errors.Is(err, unix.ESRCH) {
				return err
			}
			updated[id] = true
		}
	}
	return nil
}
