package testbed

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/zorvanne/cutover/internal/plan"
	"github.com/zorvanne/cutover/internal/plan/certs"
)

const (
	// ProcessesFile lists the processes of a background topology.
	ProcessesFile        = "processes.json"
	processesFileVersion = 1
	exitTimeout          = 30 * time.Second
)

// ErrNoTopology means that a directory holds no background topology.
var ErrNoTopology = errors.New("no topology was started in this directory")

type backgroundState struct {
	Version   int                 `json:"version"`
	Processes []backgroundProcess `json:"processes"`
	// NeedsInit is true until the first start has initialized the sources.
	NeedsInit bool `json:"needs_init,omitempty"`
}

type backgroundProcess struct {
	Spec
	PID int `json:"pid"`
	// StartTicks and Arguments tell the process from a later one with the same PID.
	StartTicks int64 `json:"start_ticks"`
}

func (p *backgroundProcess) isRunning() bool {
	status, exists := readProcessStatus(p.PID)
	if !exists || status.startTicks != p.StartTicks {
		return false
	}
	commandLine, err := os.ReadFile(fmt.Sprintf("/proc/%d/cmdline", p.PID))
	return err == nil && strings.HasSuffix(string(commandLine), "\x00"+strings.Join(p.Arguments, "\x00")+"\x00")
}

func loadBackgroundState(directory string) (*backgroundState, error) {
	path := filepath.Join(directory, ProcessesFile)
	data, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%s: %w", directory, ErrNoTopology)
	} else if err != nil {
		return nil, err
	}
	var state backgroundState
	if err := json.Unmarshal(data, &state); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	if state.Version != processesFileVersion {
		return nil, fmt.Errorf("%s has version %d, expected %d", path, state.Version, processesFileVersion)
	}
	return &state, nil
}

// lockDirectory excludes concurrent starts and stops until the file is closed.
func lockDirectory(directory string) (*os.File, error) {
	file, err := os.Open(directory)
	if err != nil {
		return nil, err
	}
	if err := syscall.Flock(int(file.Fd()), syscall.LOCK_EX|syscall.LOCK_NB); err != nil {
		file.Close()
		return nil, fmt.Errorf("another command is starting or stopping %s: %w", directory, err)
	}
	return file, nil
}

// StartInBackground starts a topology that outlives this process and waits until
// it serves. If config.Directory already holds one, it starts those of its
// processes that are not running, with their addresses and data. On failure it
// kills the processes that it started.
func StartInBackground(ctx context.Context, config Config) (migration *plan.Plan, startedCount int, err error) {
	if err := os.MkdirAll(config.Directory, 0o700); err != nil {
		return nil, 0, err
	}
	lock, err := lockDirectory(config.Directory)
	if err != nil {
		return nil, 0, err
	}
	defer lock.Close()
	state, err := loadBackgroundState(config.Directory)
	if errors.Is(err, ErrNoTopology) {
		layout, err := createLayout(config)
		if err != nil {
			return nil, 0, err
		}
		defer layout.ports.releaseBlocks()
		state = &backgroundState{Version: processesFileVersion, NeedsInit: true}
		for _, spec := range layout.specs {
			state.Processes = append(state.Processes, backgroundProcess{Spec: spec})
		}
		if config.Etcd != nil {
			state.Processes = append(state.Processes, backgroundProcess{Spec: Spec{
				Name: "operator", Role: RoleHarness, Arguments: []string{"dev", "operate", "--dir", layout.directory},
				LogPath: layout.getLogPath("operator"),
			}})
		}
	} else if err != nil {
		return nil, 0, err
	}
	if migration, err = plan.Load(filepath.Join(config.Directory, PlanFile)); err != nil {
		return nil, 0, err
	}
	if config.TLS && migration.Certs == "" {
		return nil, 0,
			fmt.Errorf("%s holds a topology without TLS; use another directory for one with TLS", config.Directory)
	}

	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	var started []backgroundProcess
	defer func() {
		if err != nil {
			_, stopErr := killProcesses(started)
			err = errors.Join(err, stopErr)
		}
	}()
	for i := range state.Processes {
		process := &state.Processes[i]
		if !process.isRunning() && (process.PID != 0 || !process.awaitsSnapshot()) {
			process.removeRoleFlag()
			if err := process.start(config.Binary, cancel); err != nil {
				return nil, 0, err
			}
			started = append(started, *process)
			if err := writeJSON(filepath.Join(config.Directory, ProcessesFile), state); err != nil {
				return nil, 0, err
			}
		}
	}
	if state.NeedsInit {
		if err := initializeSources(ctx, migration); err != nil {
			return nil, 0, err
		}
		state.NeedsInit = false
		if err := writeJSON(filepath.Join(config.Directory, ProcessesFile), state); err != nil {
			return nil, 0, err
		}
	}
	credentials, err := certs.Load(migration.Certs, certs.DefaultOperator)
	if err != nil {
		return nil, 0, err
	}
	monitor := StartMonitor(migration, credentials)
	defer monitor.Close()
	return migration, len(started), monitor.WaitUntilReady(ctx)
}

// removeRoleFlag upgrades the arguments that release v0.1.0 recorded.
func (p *backgroundProcess) removeRoleFlag() {
	if index := slices.Index(p.Arguments, "--role"); index >= 0 {
		p.Arguments = slices.Delete(p.Arguments, index, min(index+2, len(p.Arguments)))
	}
}

func (p *backgroundProcess) start(binary string, reportExit func(error)) error {
	log, err := openLog(p.LogPath)
	if err != nil {
		return err
	}
	defer log.Close()
	if p.Etcd != nil {
		binary = p.Etcd.Binary
	}
	command := exec.Command(binary, p.Arguments...)
	command.Stdout, command.Stderr, command.Env = log, log, getEnvironment()
	command.SysProcAttr = &syscall.SysProcAttr{Setsid: true}
	if err := command.Start(); err != nil {
		return fmt.Errorf("start %s: %w", p.Name, err)
	}
	status, _ := readProcessStatus(command.Process.Pid)
	p.PID, p.StartTicks = command.Process.Pid, status.startTicks
	go func() {
		_ = command.Wait() // describeExit reports the status.
		reportExit(describeExit(p.Name, command.ProcessState, p.LogPath))
	}()
	return nil
}

// StopBackground kills the running processes of the topology in directory, and
// returns their number. The data stays: every acknowledged write is on disk.
func StopBackground(directory string) (int, error) {
	state, err := loadBackgroundState(directory)
	if err != nil {
		return 0, err
	}
	lock, err := lockDirectory(directory)
	if err != nil {
		return 0, err
	}
	defer lock.Close()
	return killProcesses(state.Processes)
}

func killProcesses(processes []backgroundProcess) (int, error) {
	var killed []backgroundProcess
	for _, process := range processes {
		if !process.isRunning() {
			continue
		}
		if err := syscall.Kill(process.PID, syscall.SIGKILL); err != nil && !errors.Is(err, syscall.ESRCH) {
			return len(killed), fmt.Errorf("kill %s (pid %d): %w", process.Name, process.PID, err)
		}
		killed = append(killed, process)
	}
	deadline := time.Now().Add(exitTimeout)
	for _, process := range killed {
		for !process.hasExited() {
			if time.Now().After(deadline) {
				return len(killed),
					fmt.Errorf("%s (pid %d) has not exited %v after SIGKILL", process.Name, process.PID, exitTimeout)
			}
			time.Sleep(5 * time.Millisecond)
		}
	}
	return len(killed), nil
}

// hasExited reports whether all threads have ended, so that the ports and file locks are free.
func (p *backgroundProcess) hasExited() bool {
	status, exists := readProcessStatus(p.PID)
	return !exists || status.startTicks != p.StartTicks || status.state == "Z" && status.threadCount <= 1
}
