package workload

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"

	"github.com/zorvanne/cutover/client"
	"github.com/zorvanne/cutover/internal/base/hoststat"
	"github.com/zorvanne/cutover/kv"
)

// The harness sends a generator one JSON command at a time, and each gets one reply.
const (
	protocolVersion   = 3
	historyChunkBytes = 4 << 20
)

type verb string

const (
	verbConfigure        verb = "configure"
	verbEstablishLeases  verb = "establish_leases"
	verbEstablishWatches verb = "establish_watches"
	verbStartLoad        verb = "start_load"
	verbStartEvent       verb = "start_event"
	verbEndEvent         verb = "end_event"
	verbTakeProgress     verb = "take_progress"
	verbReadHost         verb = "read_host"
	verbCountMisplaced   verb = "count_misplaced"
	verbCountBypass      verb = "count_bypass"
	verbStopLoad         verb = "stop_load"
	verbDrainWatches     verb = "drain_watches"
	verbClose            verb = "close"
	verbReadHistory      verb = "read_history"
)

type command struct {
	Version      int
	Verb         verb
	Config       *ShardConfig `json:",omitempty"`
	Event        *GroupEvent  `json:",omitempty"`
	Groups       []string     `json:",omitempty"`
	ClusterIndex int          `json:",omitempty"`
	Revision     kv.Revision  `json:",omitempty"`
	Offset       int64        `json:",omitempty"`
}

type reply struct {
	Error               string                 `json:",omitempty"`
	Progress            Progress               `json:",omitzero"`
	Host                hoststat.Counters      `json:",omitzero"`
	MisplacedCount      int                    `json:",omitempty"`
	Bypass              GatewayBypass          `json:",omitzero"`
	Lateness            *hdrhistogram.Snapshot `json:",omitempty"`
	MaxOverloadLateness time.Duration          `json:",omitempty"`
	HistoryName         string                 `json:",omitempty"`
	HistoryData         []byte                 `json:",omitempty"`
}

// Serve runs one shard on the commands of a Controller, with its history file in
// historyDirectory. The clients take turns with credentials, which is empty for plaintext.
// It returns when commands or ctx ends.
func Serve(ctx context.Context, commands io.Reader, replies io.Writer, historyDirectory string,
	credentials []*client.Credentials,
) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	// Commands are read ahead, so that the end of the input cancels the one that is running.
	received := make(chan command)
	go func() {
		for decoder := json.NewDecoder(commands); ; {
			var next command
			if err := decoder.Decode(&next); err != nil {
				cancel(err)
				return
			}
			select {
			case received <- next:
			case <-ctx.Done():
				return
			}
		}
	}()
	server := server{historyDirectory: historyDirectory, credentials: credentials}
	for encoder := json.NewEncoder(replies); ; {
		select {
		case next := <-received:
			var answer reply
			if err := server.execute(ctx, &next, &answer); err != nil {
				answer.Error = err.Error()
			}
			if err := encoder.Encode(&answer); err != nil {
				return err
			}
		case <-ctx.Done():
			if cause := context.Cause(ctx); !errors.Is(cause, io.EOF) {
				return cause
			}
			return nil
		}
	}
}

type server struct {
	historyDirectory string
	credentials      []*client.Credentials
	shard            *Shard
}

func (s *server) execute(ctx context.Context, next *command, answer *reply) (err error) {
	if next.Version != protocolVersion {
		return fmt.Errorf("the harness speaks generator protocol %d, expected %d", next.Version, protocolVersion)
	}
	if (next.Verb == verbConfigure) != (s.shard == nil) {
		return fmt.Errorf("received %q, but %q must be the first command and come once", next.Verb, verbConfigure)
	}
	switch next.Verb {
	case verbConfigure:
		next.Config.credentials = s.credentials
		s.shard, err = newShard(ctx, *next.Config, s.historyDirectory)
	case verbEstablishLeases:
		err = s.shard.establishLeases()
	case verbEstablishWatches:
		err = s.shard.establishWatches()
	case verbStartLoad:
		s.shard.startLoad()
	case verbStartEvent:
		s.shard.startEvent(next.Event)
	case verbEndEvent:
		s.shard.endEvent(next.Event)
	case verbTakeProgress:
		answer.Progress = s.shard.takeProgress()
	case verbReadHost:
		answer.Host, err = hoststat.ReadCounters()
	case verbCountMisplaced:
		answer.MisplacedCount = s.shard.countMisplaced(next.Groups, next.ClusterIndex)
	case verbCountBypass:
		answer.Bypass = s.shard.countBypass()
	case verbStopLoad:
		s.shard.stopLoad()
		answer.Lateness = s.shard.lateness.exportHistogram()
		answer.MaxOverloadLateness = time.Duration(s.shard.counters.maxOverloadLateness.Load())
	case verbDrainWatches:
		s.shard.drainWatches(next.Revision)
	case verbClose:
		err = s.shard.close()
	case verbReadHistory:
		answer.HistoryName, answer.HistoryData, err = readHistoryChunk(s.historyDirectory, next.Offset)
	default:
		err = fmt.Errorf("unknown command %q", next.Verb)
	}
	return err
}

// readHistoryChunk reads from the only file in directory. The data is empty at its end.
func readHistoryChunk(directory string, offset int64) (name string, data []byte, err error) {
	entries, err := os.ReadDir(directory)
	if err != nil {
		return "", nil, err
	}
	if len(entries) != 1 {
		return "", nil, fmt.Errorf("%s has %d files, expected 1", directory, len(entries))
	}
	file, err := os.Open(filepath.Join(directory, entries[0].Name()))
	if err != nil {
		return "", nil, err
	}
	defer file.Close()
	data, err = io.ReadAll(io.NewSectionReader(file, offset, historyChunkBytes))
	return entries[0].Name(), data, err
}
