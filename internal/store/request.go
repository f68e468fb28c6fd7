package store

import (
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/zorvanne/cutover/internal/base/wakeup"
	"github.com/zorvanne/cutover/internal/replication"
	"github.com/zorvanne/cutover/internal/store/serving"
	"github.com/zorvanne/cutover/kv"
)

// runAttempt takes the steps of attempt, which began at v with step. It returns errRoleChanged if the caller should
// begin another.
func (n *Node) runAttempt(
	ctx context.Context, v *view, attempt *serving.Attempt, step serving.Step,
) (*kv.Response, error) {
	for latest := v; ; {
		var confirmation *replication.Confirmation
		var response *kv.Response
		var err error
		if (step.Action == serving.Propose || step.Action == serving.Read) &&
			attempt.SenderEpoch == serving.LocalOrigin && isEtcdMigrationChecked(attempt.Request) {
			if err := latest.checkEtcdMigration(ctx); err != nil {
				return nil, err
			}
		}
		switch step.Action {
		case serving.PassBarrier:
			err = n.raft.ReadBarrier(ctx)
		case serving.Confirm, serving.ConfirmAndPassBarrier:
			confirmation, err = n.waitForConfirmation(ctx, v, step.Action == serving.ConfirmAndPassBarrier)
		case serving.AwaitVisibility:
			err = n.waitForSequence(ctx, v, step.Sequence, step.Timeout)
		case serving.Propose:
			if response, err = n.writeLocally(ctx, v, attempt.Request); !errors.Is(err, errRoleChanged) {
				return response, err
			}
		case serving.Forward:
			if response, err = n.forward(ctx, v, attempt.Request); !errors.Is(err, errRoleChanged) {
				return response, err
			}
		case serving.Read:
			if latest.isRecovering {
				return nil, cmp.Or(n.waitUntilRecovered(ctx), errRoleChanged)
			}
			return n.readVisible(ctx, latest, attempt.Request)
		case serving.Fail:
			return nil, step.Error
		case serving.Retry:
			if err := waitForSignal(ctx, v.role.Done(), step.Timeout); err != nil {
				return nil, err
			}
			return nil, errRoleChanged
		}
		if err != nil && !errors.Is(err, errRoleChanged) {
			return nil, err
		}
		latest = n.current.Load()
		step = attempt.Continue(serving.Outcome{
			View: latest.View, HasRoleChanged: latest.role != v.role, Confirmation: confirmation,
		})
	}
}

// waitForSignal is wakeup.WaitForSignal, without a limit if timeout is 0.
func waitForSignal(ctx context.Context, signal <-chan struct{}, timeout time.Duration) error {
	if timeout != 0 {
		return wakeup.WaitForSignal(ctx, signal, timeout)
	}
	select {
	case <-ctx.Done():
		return ctx.Err()
	case <-signal:
		return nil
	}
}

// waitForConfirmation returns nil if the other cluster gave none, or the role of v ended first.
func (n *Node) waitForConfirmation(
	ctx context.Context, v *view, passesBarrier bool,
) (*replication.Confirmation, error) {
	round, _ := n.confirmations.join()
	if passesBarrier {
		if err := n.raft.ReadBarrier(ctx); err != nil {
			return nil, err
		}
	}
	select {
	case <-ctx.Done():
		return nil, ctx.Err()
	case <-v.role.Done():
		return nil, nil
	case <-round.done:
		return round.result, nil
	}
}

// waitForSequence returns once sequence is visible, the role of v has ended, or timeout, unless 0, has passed.
func (n *Node) waitForSequence(
	ctx context.Context, v *view, sequence replication.Sequence, timeout time.Duration,
) error {
	for deadline := time.Now().Add(timeout); ; {
		visible := n.releases.subscribe(sequence)
		if latest := n.current.Load(); latest.role != v.role || latest.GetVisible().Sequence >= sequence {
			return nil
		}
		if timeout != 0 {
			timeout = time.Until(deadline)
			if timeout <= 0 {
				return nil
			}
		}
		if err := waitForSignal(ctx, visible, timeout); err != nil {
			return err
		}
	}
}
