package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/zorvanne/cutover/internal/base/wakeup"
	"github.com/zorvanne/cutover/internal/consensus"
)

const (
	memberStatusTimeout = 2 * time.Second
	// memberViewInterval is a starting node's longest interval between two polls.
	memberViewInterval = 100 * time.Millisecond
	// declarationTimeout covers a node's poll in progress and the two that follow, each with an unresponsive member.
	declarationTimeout = 8 * time.Second
)

func newMemberCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "member",
		Short:   "Manage the members of a cluster or of the orchestrator",
		Example: "  cutover member list --cluster old\n  cutover member replace n3 n4 --cluster old",
		Args:    cobra.NoArgs,
		RunE:    func(command *cobra.Command, _ []string) error { return command.Help() },
	}
	command.AddCommand(newMemberListCommand(), newMemberAddCommand(), newMemberRemoveCommand(),
		newMemberReplaceCommand(), newDeclareDestroyedCommand())
	return command
}

func newDeclareDestroyedCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "declare-destroyed MEMBER...",
		Short: "Let a restarted group continue without members whose disks are lost",
		Long: `Let a restarted cluster, or the orchestrator, continue without members whose disks are lost.
Run it only when "cutover status" names them, and start them instead if you can: a write
that only their disks hold is lost.

It is refused while one of them answers, and applies to this restart only. A declared
member can rejoin only with an empty data directory; with its old one it exits.`,
		Example: "  cutover member declare-destroyed n5 --cluster old\n" +
			"  cutover member declare-destroyed o3 --orchestrator\n" +
			"  cutover member declare-destroyed n3 --endpoints 10.0.0.1:2379,10.0.0.2:2379,10.0.0.3:2379 --protocol v1",
		Args: cobra.MinimumNArgs(1),
	}
	options := addMemberGroupFlags(command, true)
	command.RunE = func(command *cobra.Command, names []string) error {
		members, closeMembers, err := options.connectMembers(command)
		if err != nil {
			return err
		}
		defer closeMembers()
		message, err := declareDestroyed(command.Context(), members,
			slices.Compact(slices.Sorted(slices.Values(names))))
		if err == nil {
			printLine(command.OutOrStdout(), "%s", message)
		}
		return err
	}
	return command
}

// declareDestroyed asks every member first, so that no node accepts a declaration that another one can refute.
func declareDestroyed(ctx context.Context, members []groupMember, names []string) (message string, err error) {
	views, err := waitForDecidedViews(ctx, members, names)
	if err != nil {
		return "", fmt.Errorf("declaration refused: %w; nothing changed", err)
	}
	ctx, cancel := context.WithTimeout(ctx, declarationTimeout)
	defer cancel()
	declaration := consensus.Declaration{Members: names, UnixMicroseconds: uint64(time.Now().UnixMicro())}
	var group errgroup.Group
	var waiterNames []string
	for index, view := range views {
		if !view.isWaiting() {
			continue
		}
		waiterNames = append(waiterNames, view.name)
		group.Go(func() error {
			if err := members[index].declareDestroyed(ctx, declaration); err != nil {
				return fmt.Errorf("%s did not accept the declaration: %w; check cutover status", view.name, err)
			}
			return nil
		})
	}
	if len(waiterNames) == 0 {
		return "no member waits for another; nothing changed", nil
	}
	return fmt.Sprintf("continuing without %s: %s", strings.Join(names, " and "), strings.Join(waiterNames, ", ")),
		group.Wait()
}

// waitForDecidedViews returns views that agree with the loss of names, once every member that answers knows whether it
// waits for another. A node that has just started does not, until its first poll has ended. One that has joined and
// needs a waiting member for a quorum reports the same view, so the timeout is an error only if no member waits.
func waitForDecidedViews(ctx context.Context, members []groupMember, names []string) ([]memberView, error) {
	for deadline := time.Now().Add(declarationTimeout); ; {
		views, err := collectMemberViews(ctx, members)
		for _, view := range views {
			err = cmp.Or(err, view.checkDeclaration(names))
		}
		index := slices.IndexFunc(views, memberView.isUndecided)
		isExpired := time.Now().After(deadline)
		if err != nil || index < 0 || isExpired && slices.ContainsFunc(views, memberView.isWaiting) {
			return views, err
		}
		if isExpired || !wakeup.Sleep(ctx, memberViewInterval) {
			return nil, fmt.Errorf("%s has not joined, but names no missing member; check cutover status",
				views[index].name)
		}
	}
}

// collectMemberViews returns a zero view for each member that does not answer, and an error if none does.
func collectMemberViews(ctx context.Context, members []groupMember) ([]memberView, error) {
	ctx, cancel := context.WithTimeout(ctx, memberStatusTimeout)
	defer cancel()
	views := make([]memberView, len(members))
	var group errgroup.Group
	for index, member := range members {
		group.Go(func() (err error) {
			views[index], err = member.getView(ctx)
			return err
		})
	}
	if err := group.Wait(); !slices.ContainsFunc(views, func(view memberView) bool { return view.name != "" }) {
		return nil, fmt.Errorf("no member answers: %w", err)
	}
	return views, nil
}

// checkDeclaration returns nil if the view is consistent with the loss of exactly the sorted members names.
func (v memberView) checkDeclaration(names []string) error {
	for _, name := range names {
		if name == v.name || slices.Contains(v.connectedPeers, name) {
			return fmt.Errorf("%s answers", name)
		}
	}
	if v.wait.NeedsRestore {
		return errors.New("most data directories are copies, empty or corrupt, and cutover status names the remedy")
	}
	if missing := v.wait.MissingMembers; len(missing) > 0 && !slices.Equal(missing, names) {
		return fmt.Errorf("%s waits for the members %q, and the declaration names %q", v.name, missing, names)
	}
	return nil
}
