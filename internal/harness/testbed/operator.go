package testbed

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/zorvanne/cutover/internal/base/wakeup"
	"github.com/zorvanne/cutover/internal/network"
	"github.com/zorvanne/cutover/internal/orchestrator"
	"github.com/zorvanne/cutover/internal/orchestrator/core"
	"github.com/zorvanne/cutover/internal/plan"
	"github.com/zorvanne/cutover/internal/plan/certs"
	"github.com/zorvanne/cutover/internal/replication"
)

const (
	instructionPollInterval = 200 * time.Millisecond
	instructionPollTimeout  = time.Second
)

// operator does for local etcd clusters what a seed asks of a person: it saves a snapshot, and starts the standby from
// it.
type operator struct {
	binary, directory string
	plan              *plan.Plan
	restoreDelay      time.Duration
	// replaceCluster kills the members of one cluster, calls restore with them, and starts them.
	replaceCluster func(siteIndex int, role Role, restore func([]Spec) error) error
	log            func(format string, arguments ...any)
}

// run follows the orchestrator's instructions until ctx ends. It logs an error, and tries again at the next poll.
func (o *operator) run(ctx context.Context) error {
	credentials, err := certs.Load(o.plan.Certs, certs.DefaultOperator)
	if err != nil {
		return err
	}
	client := orchestrator.NewClient(o.plan, certs.NewDialer(credentials, network.DialTCP, o.plan))
	defer client.Close()
	var tasks errgroup.Group
	for siteIndex, site := range o.plan.Sites {
		tasks.Go(func() error {
			var restoredSeed replication.SeedID
			for wakeup.Sleep(ctx, instructionPollInterval) {
				instruction := getInstruction(ctx, client, site.Name)
				if instruction == nil || instruction.Seed == restoredSeed {
					continue
				}
				if err := o.restoreStandby(ctx, siteIndex, instruction); err == nil {
					restoredSeed = instruction.Seed
				} else if ctx.Err() == nil {
					o.log("the restore of %s %s failed: %v", site.Name, instruction.Cluster, err)
				}
			}
			return nil
		})
	}
	return tasks.Wait()
}

// getInstruction returns nil also while no orchestrator answers.
func getInstruction(ctx context.Context, client *orchestrator.Client, siteName string) *core.Instruction {
	ctx, cancel := context.WithTimeout(ctx, instructionPollTimeout)
	defer cancel()
	status, err := client.GetStatus(ctx)
	if err != nil {
		return nil
	}
	index := slices.IndexFunc(status.Sites, func(site core.SiteStatus) bool { return site.Name == siteName })
	if index < 0 {
		return nil
	}
	return status.Sites[index].Instruction
}

func (o *operator) restoreStandby(ctx context.Context, siteIndex int, instruction *core.Instruction) error {
	start, siteName := time.Now(), o.plan.Sites[siteIndex].Name
	directory, err := os.MkdirTemp(filepath.Join(o.directory, DataDirectory), "snapshot-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(directory)
	path := filepath.Join(directory, "snapshot.db")
	output, err := runProgram(ctx, o.binary, "snapshot", "--plan", filepath.Join(o.directory, PlanFile), "--site",
		// A standby that answers is still checked.
		siteName, "--json", "--destroyed", string(instruction.Cluster), "--accept-older-standby", path)
	if err != nil {
		return err
	}
	var saved struct {
		ImportCommand []string `json:"import_command"`
	}
	if err := json.Unmarshal(output, &saved); err != nil {
		return err
	}
	if !wakeup.Sleep(ctx, o.restoreDelay) {
		return ctx.Err()
	}
	// A cluster is named after its role.
	err = o.replaceCluster(siteIndex, Role(instruction.Cluster), func(members []Spec) error {
		var tasks errgroup.Group
		for _, member := range members {
			tasks.Go(func() error {
				if err := os.RemoveAll(member.DataDirectory); err != nil || member.AwaitsImport {
					return err
				}
				// The token gives the cluster a new id.
				arguments := []string{"snapshot", "restore", path, "--initial-cluster-token", filepath.Base(directory)}
				_, err := runProgram(ctx, member.Etcd.Etcdutl, append(arguments, member.Etcd.BootstrapFlags...)...)
				return err
			})
		}
		return tasks.Wait()
	})
	if err == nil && saved.ImportCommand != nil {
		_, err = runProgram(ctx, o.binary, saved.ImportCommand[1:]...)
	}
	if err == nil {
		o.log("saved a snapshot and started %s %s from it in %.2f s", siteName, instruction.Cluster,
			time.Since(start).Seconds())
	}
	return err
}

// runProgram returns the standard output.
func runProgram(ctx context.Context, binary string, arguments ...string) ([]byte, error) {
	var errorOutput bytes.Buffer
	command := exec.CommandContext(ctx, binary, arguments...)
	command.Stderr = &errorOutput
	output, err := command.Output()
	if err != nil {
		return nil, fmt.Errorf("%v: %w: %s%s", command, err, output, &errorOutput)
	}
	return output, nil
}

// replaceCluster also revives members that were destroyed, as new machines at the same addresses.
func (t *Testbed) replaceCluster(siteIndex int, role Role, restore func([]Spec) error) error {
	members := t.Select(siteIndex, role)
	defer members.Kill()()
	var specs []Spec
	for _, member := range members {
		specs = append(specs, member.Spec)
	}
	err := restore(specs)
	members.updateAll(func(p *Process) { p.terminated, p.isDeferred = false, err != nil })
	return err
}

// OperateBackground acts as the operator of the background topology in directory, until ctx ends.
func OperateBackground(ctx context.Context, binary, directory string, log func(format string, arguments ...any)) error {
	migration, err := plan.Load(filepath.Join(directory, PlanFile))
	if err != nil {
		return err
	}
	o := operator{binary: binary, directory: directory, plan: migration, log: log}
	o.replaceCluster = func(siteIndex int, role Role, restore func([]Spec) error) error {
		return replaceBackgroundCluster(binary, directory, siteIndex, role, restore, func(err error) { log("%v", err) })
	}
	return o.run(ctx)
}

func replaceBackgroundCluster(binary, directory string, siteIndex int, role Role, restore func([]Spec) error,
	reportExit func(error)) error {
	lock, err := lockDirectory(directory)
	if err != nil {
		return err
	}
	defer lock.Close()
	state, err := loadBackgroundState(directory)
	if err != nil {
		return err
	}
	var members []*backgroundProcess
	var specs []Spec
	for index := range state.Processes {
		if member := &state.Processes[index]; member.SiteIndex == siteIndex && member.Role == role {
			if _, err := killProcesses([]backgroundProcess{*member}); err != nil {
				return err
			}
			members, specs = append(members, member), append(specs, member.Spec)
		}
	}
	if err := restore(specs); err != nil {
		return err
	}
	for _, member := range members {
		if err := member.start(binary, reportExit); err != nil {
			return err
		}
		if err := writeJSON(filepath.Join(directory, ProcessesFile), state); err != nil {
			return err
		}
	}
	return nil
}
