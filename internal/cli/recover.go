package cli

import (
	"context"
	"errors"
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/zorvanne/cutover/internal/base/wakeup"
	"github.com/zorvanne/cutover/internal/network"
	"github.com/zorvanne/cutover/internal/orchestrator"
	"github.com/zorvanne/cutover/internal/orchestrator/core"
	"github.com/zorvanne/cutover/internal/plan"
	"github.com/zorvanne/cutover/internal/plan/certs"
	"github.com/zorvanne/cutover/internal/replication"
	"github.com/zorvanne/cutover/internal/state/lease"
	"github.com/zorvanne/cutover/kv"
)

const (
	takeoverTimeout = 15 * time.Second
	// witnessRecheckDelay outlasts the contact that a node reports after its own start, or after the other cluster's
	// stop.
	witnessRecheckDelay = time.Second
	// maxEpochDelay covers an override right after another. The observation is too old after a longer wait.
	maxEpochDelay = 3 * time.Second
)

func newRecoverCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "recover",
		Short: "Override a wait or a quarantine, which may lose writes",
		Long: `Override a wait or a quarantine. Run it only when "cutover status" names it,
which also says what would be lost.

--primary makes a cluster the sole primary, with whatever it holds. It fences the
other cluster first. If that one does not answer and may be the primary, --destroyed
states that none of its nodes will run again. Every lease ends, and locks wait for
twice --longest-ttl, or the longest TTL among them if that is more, so that each
holder in the lost history has given up. Nothing shortens that delay, so a lease with
a TTL above both --longest-ttl and 60 s refuses the command. To lengthen it, repeat
the command with a longer --longest-ttl, which ends every lease again.

--discard erases a quarantined standby, and must name exactly the revisions that
only it holds.

--without-orchestrator sends --primary to the cluster itself, which then leaves the
migration. With TLS it needs the orchestrator's certificate. It is refused while a
replica knows a leader, or the other cluster runs as the primary.`,
		Example: "  cutover recover --primary old --destroyed new\n  cutover recover --discard 1201-1530",
		Args:    cobra.NoArgs,
	}
	options := addStepFlags(command)
	primary := command.Flags().String("primary", "", "make the cluster with this `name` the sole primary")
	discard := command.Flags().String("discard", "",
		"erase the quarantined standby, which alone holds the revisions `FIRST-LAST`")
	destroyed := command.Flags().String("destroyed", "",
		"state that no node of the cluster with this `name` will run again")
	longestTTL := command.Flags().Duration("longest-ttl", replication.DefaultLongestTTL,
		"state that no lease had a longer TTL than this `duration`")
	isDirect := command.Flags().Bool("without-orchestrator", false,
		"make --primary a standalone primary while no orchestrator runs")
	command.MarkFlagsMutuallyExclusive("without-orchestrator", "discard")
	command.MarkFlagsMutuallyExclusive("without-orchestrator", "dry-run")
	command.MarkFlagsMutuallyExclusive("destroyed", "discard")
	command.MarkFlagsMutuallyExclusive("longest-ttl", "discard")
	command.MarkFlagsOneRequired("primary", "discard")
	command.MarkFlagsMutuallyExclusive("primary", "discard")
	command.RunE = func(command *cobra.Command, _ []string) error {
		step := core.Step{
			Action: core.ActionRecover, Primary: kv.ClusterName(*primary), Destroyed: kv.ClusterName(*destroyed),
		}
		if *longestTTL < time.Second {
			return withExitCode(exitCodeMisuse, fmt.Errorf("--longest-ttl is %s, expected at least 1s", *longestTTL))
		}
		if *primary != "" {
			// An orchestrator of v0.2.0 would delay no lock, and refuses this field.
			step.LongestTTL = max(*longestTTL, lease.MinTTLSeconds*time.Second)
		}
		if err := step.ValidateStatements(); err != nil {
			return withExitCode(exitCodeMisuse, err)
		}
		migration, sites, err := options.loadSites(false)
		if err == nil && *primary == "" {
			step.Discard, err = parseRevisionRange(*discard)
		}
		if err != nil {
			return withExitCode(exitCodeMisuse, err)
		}
		if *isDirect {
			message, err := takeOverStandalone(command, migration, sites[0], step)
			return options.printDirectResult(command,
				core.Progress{Site: sites[0].Name, Step: step, Outcome: core.OutcomeDone, Message: message}, err)
		}
		return options.submitStep(command, migration, sites, step)
	}
	return command
}

var errRecoverRefused = errors.New("recover refused")

// printDirectResult prints the result of a step that ran without the orchestrator as submitStep would. err is the
// step's failure.
func (o *planOptions) printDirectResult(command *cobra.Command, result core.Progress, err error) error {
	switch {
	case errors.Is(err, errRecoverRefused):
		result.Outcome, result.Message = core.OutcomeRefused, err.Error()
	case err != nil:
		result.Outcome, result.Message = core.OutcomeInterrupted, err.Error()
		err = withExitCode(exitCodeInterrupted, err)
	case !o.asJSON:
		printLine(command.OutOrStdout(), "%s: %s", result.Site, result.Message)
	}
	if o.asJSON {
		return errors.Join(err, printIndentedJSON(command.OutOrStdout(), []core.Progress{result}))
	}
	return err
}

func takeOverStandalone(
	command *cobra.Command, migration *plan.Plan, site plan.Site, step core.Step,
) (message string, err error) {
	const resultFormat = "cluster %s is the standalone primary at epoch %d"
	policy, err := loadPolicy(command, migration.Certs, certs.Orchestrator)
	if err != nil {
		return "", fmt.Errorf("%w: %w", errRecoverRefused, err)
	}
	ctx, cancel := context.WithTimeout(command.Context(), takeoverTimeout)
	defer cancel()
	observers, stop := startObservers(ctx, []plan.Site{site},
		certs.NewSiteDialer(policy.Credentials, network.DialTCP, site))
	defer stop()
	client := orchestrator.NewClient(migration, certs.NewDialer(policy.Credentials, network.DialTCP, migration))
	defer client.Close()
	index, replica, leaderErr := client.FindReplicaWithLeader(ctx)
	observation := observers[0].GetObservation()
	override, err := core.NewStandaloneTakeover(time.Now(), site, observation, step)
	if errors.Is(err, core.ErrOtherClusterMayRun) && wakeup.Sleep(ctx, witnessRecheckDelay) {
		index, replica, leaderErr = client.FindReplicaWithLeader(ctx)
		observation = observers[0].GetObservation()
		override, err = core.NewStandaloneTakeover(time.Now(), site, observation, step)
	}
	if err == nil && override == nil {
		return fmt.Sprintf("already done: "+resultFormat, step.Primary,
			core.DescribeSite(site, migration.Settings, observation, core.OrchestratorView{}).Epoch), nil
	}
	if leaderErr == nil && (err == nil || errors.Is(err, core.ErrOtherClusterMayRun)) {
		err = fmt.Errorf(
			"the replica at %s reports that %s leads the orchestrator, which may have made the other cluster the "+
				"primary, so omit --without-orchestrator",
			migration.Orchestrators[index], replica.Leader)
	}
	if err == nil && (override.Delay > maxEpochDelay || !wakeup.Sleep(ctx, override.Delay)) {
		err = fmt.Errorf("the site's epoch is ahead of the clock; repeat the command in %s",
			override.Delay.Round(time.Second))
	}
	if err != nil {
		return "", fmt.Errorf("%w: %w; nothing changed", errRecoverRefused, err)
	}
	if override.Fence != nil {
		status, err := observers[0].GetCluster(override.Other).Execute(ctx, override.Fence)
		if err == nil {
			err = override.CheckFenced(status)
		}
		if err != nil {
			return "", fmt.Errorf("the other cluster did not confirm its fence: %w", err)
		}
	}
	status, err := observers[0].GetCluster(override.Cluster).Execute(ctx, override.Takeover)
	if err != nil {
		return "", fmt.Errorf("cluster %s did not confirm the takeover: %w", step.Primary, err)
	}
	return fmt.Sprintf(resultFormat, step.Primary, status.Control.Configuration.Epoch), nil
}

func parseRevisionRange(text string) (core.RevisionRange, error) {
	firstText, lastText, _ := strings.Cut(text, "-")
	first, firstErr := strconv.ParseInt(firstText, 10, 64)
	last, lastErr := strconv.ParseInt(lastText, 10, 64)
	if errors.Join(firstErr, lastErr) != nil || first < 1 || last < first {
		return core.RevisionRange{},
			fmt.Errorf("--discard is %q; expected FIRST-LAST, as cutover status prints them", text)
	}
	return core.RevisionRange{First: kv.Revision(first), Last: kv.Revision(last)}, nil
}
