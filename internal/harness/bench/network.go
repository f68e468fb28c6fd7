package bench

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os/exec"
	"strings"

	"github.com/zorvanne/cutover/internal/harness/workload"
)

// queueSeconds sizes the limited network's queue, which drops the packets that exceed it.
const queueSeconds = 0.05

// enableLoopback requires a new network namespace, which is one whose loopback interface is down,
// so that limitClientNetwork cannot affect another program.
func enableLoopback(ctx context.Context) error {
	loopback, err := net.InterfaceByName("lo")
	if err != nil {
		return err
	}
	if loopback.Flags&net.FlagUp != 0 {
		return errors.New(
			"a limit_network event needs a new network namespace; put unshare --map-root-user --net before the command")
	}
	return runBatch(ctx, "ip", "link set lo up")
}

// limitClientNetwork makes the packets from and to all local clients share one link, until lift is called.
// Only a packet queue in the kernel makes TCP lose segments and back off, so a fault.Gate cannot do this.
func limitClientNetwork(ctx context.Context, megabitsPerSecond float64) (lift func() error, err error) {
	const maxPacketBytes = 1 << 16
	bitsPerSecond := megabitsPerSecond * 1e6
	err = runBatch(ctx, "tc",
		"qdisc add dev lo root handle 1: htb",
		fmt.Sprintf("class add dev lo parent 1: classid 1:1 htb rate %.0fbit quantum %d", bitsPerSecond,
			maxPacketBytes),
		fmt.Sprintf("qdisc add dev lo parent 1:1 bfifo limit %.0f",
			max(bitsPerSecond/8*queueSeconds, 2*maxPacketBytes)),
		fmt.Sprintf("filter add dev lo parent 1: protocol ip u32 match ip src %v flowid 1:1", workload.LoopbackClients),
		fmt.Sprintf("filter add dev lo parent 1: protocol ip u32 match ip dst %v flowid 1:1", workload.LoopbackClients))
	return func() error { return runBatch(ctx, "tc", "qdisc del dev lo root") }, err
}

// runBatch runs commands with a program of iproute2.
func runBatch(ctx context.Context, program string, commands ...string) error {
	command := exec.CommandContext(ctx, program, "-batch", "-")
	command.Stdin = strings.NewReader(strings.Join(commands, "\n") + "\n")
	if output, err := command.CombinedOutput(); err != nil {
		return fmt.Errorf("run %s of iproute2 with %q: %w: %s", program, commands, err, output)
	}
	return nil
}
