package matrix

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strconv"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/zorvanne/cutover/internal/harness/bench"
)

// The files of a case, in the subdirectory with its name.
const (
	scenarioFile = "scenario.yaml"
	reportFile   = "report.json"
	outputFile   = "bench.log"
	resultFile   = "result.json"
	runDirectory = "run"
)

// minCoreCount gives each process two threads, so that a collection does not stop it.
const minCoreCount = 2

// Options configures Run.
type Options struct {
	// Binary is the path of the cutover binary.
	Binary string
	// Directory receives a subdirectory for each case. Only a failed case keeps its history.
	Directory   string
	Scale       float64
	Parallelism int
	// BenchArguments are appended to the arguments of each case.
	BenchArguments []string
	// Progress receives one line for each finished case.
	Progress io.Writer
}

// Result is the outcome of one case.
type Result struct {
	Name string `json:"name"`
	// Failure is empty if the case passed.
	Failure string `json:"failure,omitempty"`
	// Waits covers the whole run.
	Waits
	Faults []FaultResult `json:"faults,omitempty"`
}

// FaultResult holds the longest waits from the start of a fault's step until its recovery time has passed.
type FaultResult struct {
	ScheduledFault
	Waits
}

// Waits holds the longest write, read and staleness, inside and outside fault windows.
type Waits struct {
	WriteMS     float64 `json:"write_ms"`
	ReadMS      float64 `json:"read_ms"`
	StalenessMS float64 `json:"staleness_ms"`
}

// Run runs each case in a process of its own, and returns the results in the order of cases.
func Run(ctx context.Context, cases []Case, options Options) ([]Result, error) {
	results := make([]Result, len(cases))
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(options.Parallelism)
	var progressMutex sync.Mutex
	for index, c := range cases {
		group.Go(func() (err error) {
			if results[index], err = runCase(ctx, c, options); err != nil {
				return fmt.Errorf("case %s: %w", c.Name, err)
			}
			progressMutex.Lock()
			defer progressMutex.Unlock()
			_, err = fmt.Fprintln(options.Progress, results[index].formatLine())
			return err
		})
	}
	return results, group.Wait()
}

func runCase(ctx context.Context, c Case, options Options) (Result, error) {
	directory := filepath.Join(options.Directory, c.Name)
	getPath := func(name string) string { return filepath.Join(directory, name) }
	if err := ctx.Err(); err != nil {
		return Result{}, err
	}
	if err := os.Mkdir(directory, 0o700); err != nil {
		return Result{}, err
	}
	if err := os.WriteFile(getPath(scenarioFile), c.Scenario, 0o600); err != nil {
		return Result{}, err
	}
	if c.IsUnscaled {
		options.Scale = 1
	}
	command := exec.CommandContext(ctx, options.Binary,
		"bench", "--scenario", getPath(scenarioFile), "--scale", strconv.FormatFloat(options.Scale, 'g', -1, 64),
		"--seed", strconv.FormatUint(c.Seed, 10), "--dir", getPath(runDirectory), "--report", getPath(reportFile),
		"--cores", strconv.Itoa(max(runtime.GOMAXPROCS(0)/options.Parallelism, minCoreCount)),
	)
	command.Args = append(command.Args, options.BenchArguments...)
	command.Cancel = func() error { return command.Process.Signal(os.Interrupt) }
	output, err := os.Create(getPath(outputFile))
	if err != nil {
		return Result{}, err
	}
	defer output.Close()
	command.Stdout, command.Stderr = output, output
	runErr := command.Run()
	if err := ctx.Err(); err != nil {
		return Result{}, err
	}
	report, err := bench.LoadReport(getPath(reportFile))
	if err != nil {
		return Result{}, fmt.Errorf("bench wrote no report; see %s: %w", output.Name(), errors.Join(runErr, err))
	}
	result := newResult(c, report)
	data, err := json.Marshal(result)
	if err != nil {
		return Result{}, err
	}
	if result.Failure == "" {
		err = os.RemoveAll(filepath.Join(getPath(runDirectory), bench.HistoryDirectory))
	}
	return result, errors.Join(err, os.WriteFile(getPath(resultFile), data, 0o600))
}
