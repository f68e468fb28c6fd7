package fault

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"sync"
	"syscall"
	"time"
)

// Command is one JSON line that a supervisor writes to a process. Unset fields change nothing.
type Command struct {
	// Class selects the traffic for Partition, Delay and ActionPartition. The default is all of it.
	Class Class `json:"class,omitempty"`
	// Partition starts (true) or heals (false) a partition; see Gate.SetBlocked.
	Partition *bool `json:"partition,omitempty"`
	// Delay sets the latency added to each direction; see Gate.SetDelay.
	Delay *time.Duration `json:"delay_ns,omitempty"`
	// Point arms the named point, so that the next Reach of it performs Action, once.
	Point  string `json:"point,omitempty"`
	Action Action `json:"action,omitempty"`
}

// Report is the JSON line that a process writes when an armed point fires, before the action.
type Report struct {
	Point  string `json:"point"`
	Action Action `json:"action"`
}

// Supervise executes each Command in commands and writes each Report to reports. It returns
// nil at EOF or when ctx ends, and an error for an invalid command. If ctx ends first, a
// goroutine keeps reading until commands is closed.
func Supervise(ctx context.Context, commands io.Reader, reports io.Writer) error {
	var reportMutex sync.Mutex
	writeReport := func(report Report) {
		reportMutex.Lock()
		defer reportMutex.Unlock()
		// The action must happen even if the supervisor no longer reads reports.
		_ = json.NewEncoder(reports).Encode(report)
	}
	result := make(chan error, 1)
	go func() { result <- executeCommands(commands, writeReport) }()
	select {
	case err := <-result:
		return err
	case <-ctx.Done():
		return nil
	}
}

func executeCommands(commands io.Reader, writeReport func(Report)) error {
	decoder := json.NewDecoder(commands)
	decoder.DisallowUnknownFields()
	for {
		var command Command
		err := decoder.Decode(&command)
		if errors.Is(err, io.EOF) {
			return nil
		}
		if err == nil {
			err = executeCommand(command, writeReport)
		}
		if err != nil {
			return fmt.Errorf("invalid fault command: %w", err)
		}
	}
}

func executeCommand(command Command, writeReport func(Report)) error {
	if command.Delay != nil {
		if *command.Delay < 0 {
			return fmt.Errorf("delay_ns is %d; it must not be negative", *command.Delay)
		}
		selected := command.Class.selectGates()
		for i := range selected {
			selected[i].SetDelay(*command.Delay)
		}
	}
	if command.Partition != nil {
		setBlocked(command.Class, *command.Partition)
	}
	if command.Point == "" && command.Action == "" {
		return nil
	}
	return armPoint(command, writeReport)
}

func setBlocked(class Class, blocked bool) {
	selected := class.selectGates()
	for i := range selected {
		selected[i].SetBlocked(blocked)
	}
}

func armPoint(command Command, writeReport func(Report)) error {
	if command.Point == "" {
		return fmt.Errorf("action %q needs a point", command.Action)
	}
	var perform func()
	switch command.Action {
	case ActionKill:
		perform = func() { signalSelf(syscall.SIGKILL) }
	case ActionPause:
		perform = func() { signalSelf(syscall.SIGSTOP) }
	case ActionPartition:
		perform = func() { setBlocked(command.Class, true) }
	case ActionDisarm:
		swapPoint(command.Point, nil)
		return nil
	default:
		return fmt.Errorf("unknown action %q for point %q; expected kill, pause, partition or disarm", command.Action,
			command.Point)
	}
	swapPoint(command.Point, func() {
		writeReport(Report{Point: command.Point, Action: command.Action})
		perform()
	})
	return nil
}
