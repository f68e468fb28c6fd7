package bench

import (
	"context"
	"errors"
	"fmt"
	"os/exec"
	"path/filepath"
	"time"

	"github.com/zorvanne/cutover/internal/harness/history"
	"github.com/zorvanne/cutover/internal/harness/scenario"
	"github.com/zorvanne/cutover/internal/harness/testbed"
	"github.com/zorvanne/cutover/internal/harness/workload"
)

// runSiteCommand runs the binary on one site of the testbed.
func (r *run) runSiteCommand(ctx context.Context, s *site, arguments ...string) error {
	arguments = append(arguments, "--plan", filepath.Join(r.directory, testbed.PlanFile), "--site", s.Name)
	if output, err := exec.CommandContext(ctx, r.options.Binary, arguments...).CombinedOutput(); err != nil {
		return fmt.Errorf("cutover %s of %s: %w: %s", arguments[0], s.Name, err, output)
	}
	return nil
}

// getBackupPath returns a path that is removed with the nodes' data.
func (r *run) getBackupPath(s *site) string {
	return filepath.Join(r.directory, testbed.DataDirectory, s.Name+"-backup.db")
}

func (r *run) backUpSite(ctx context.Context, s *site) error {
	return r.runSiteCommand(ctx, s, "backup", r.getBackupPath(s))
}

// restoreSite erases both clusters, and restores the source. The checker permits no loss of an acknowledged write,
// so the clients are cut off from before the backup until the end.
func (r *run) restoreSite(ctx context.Context, s *site) (err error) {
	record := history.Event{
		Action: string(scenario.StepRestore), Target: scenario.TargetAllProcesses, Start: time.Now(),
		OpensFaultWindow: true,
	}
	defer func() {
		record.End = time.Now()
		r.mutex.Lock()
		defer r.mutex.Unlock()
		r.manifest.Events = append(r.manifest.Events, record)
	}()
	for _, group := range r.scenario.GroupNames {
		r.eventCount++
		partition := workload.GroupEvent{ID: r.eventCount, Action: scenario.EventPartition, Group: group, Fraction: 1}
		if err := s.generators.StartEvent(ctx, partition); err != nil {
			return err
		}
		defer func() { err = errors.Join(err, s.generators.EndEvent(context.WithoutCancel(ctx), partition)) }()
	}
	if err := r.backUpSite(ctx, s); err != nil {
		return err
	}
	nodes := r.testbed.Select(s.index, testbed.RoleSource, testbed.RoleTarget)
	restart := nodes.Kill()
	err = nodes.EraseDisks()
	restart()
	if err != nil {
		return err
	}
	return testbed.WaitUntil(ctx, setupTimeout, func(ctx context.Context) error {
		return r.runSiteCommand(ctx, s, "restore", r.getBackupPath(s), "--cluster", string(s.Site.Source.Name),
			"--destroyed", string(s.Site.Target.Name))
	})
}
