package wire_test

import (
	"bufio"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"os/exec"
	"runtime"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/zorvanne/cutover/internal/base/codec"
	"github.com/zorvanne/cutover/internal/network"
	"github.com/zorvanne/cutover/internal/network/security"
	"github.com/zorvanne/cutover/internal/plan/certs"
	"github.com/zorvanne/cutover/internal/replication"
	"github.com/zorvanne/cutover/internal/wire"
	"github.com/zorvanne/cutover/internal/wire/wireserver"
	"github.com/zorvanne/cutover/kv"
	"github.com/zorvanne/cutover/test/securitytest"
	"github.com/zorvanne/cutover/test/testsupport"
)

// serverVariable makes the test binary a benchmark's server, with the version that it names.
// A second process has its own descriptor limit and CPU accounting.
const serverVariable = "CUTOVER_WIRE_BENCHMARK_SERVER"

// grpcVariable, if set, makes a benchmark's v1 server use grpc-go for our client.
const grpcVariable = "CUTOVER_WIRE_BENCHMARK_GRPC"

// tlsVariable, if set, is a directory for certificates, and makes the benchmarks use TLS.
const tlsVariable = "CUTOVER_WIRE_BENCHMARK_TLS"

var benchmarkNode = security.Identity{Role: security.RoleNode, Site: "site", Name: "cluster"}

func TestMain(m *testing.M) {
	version := os.Getenv(serverVariable)
	if version == "" {
		os.Exit(m.Run())
	}
	if err := runBenchmarkServer(version); err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}

// usage is a process's resource counters.
type usage struct {
	CPU                       time.Duration
	LiveBytes, AllocatedBytes uint64
	GoroutineCount            int
}

func measureUsage(collect bool) usage {
	if collect {
		runtime.GC()
		runtime.GC()
	}
	var memory runtime.MemStats
	runtime.ReadMemStats(&memory)
	var resources syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &resources)
	return usage{
		CPU:       time.Duration(resources.Utime.Nano() + resources.Stime.Nano()),
		LiveBytes: memory.HeapAlloc + memory.StackInuse, AllocatedBytes: memory.TotalAlloc,
		GoroutineCount: runtime.NumGoroutine(),
	}
}

// runBenchmarkServer prints its address, and then its usage for each line of stdin.
func runBenchmarkServer(version string) error {
	format, err := codec.ParseFormat(version)
	if err != nil {
		return err
	}
	if count, err := strconv.ParseUint(os.Getenv(descriptorVariable), 10, 64); err == nil {
		if err := syscall.Setrlimit(syscall.RLIMIT_NOFILE, &syscall.Rlimit{Cur: count, Max: count}); err != nil {
			return err
		}
	}
	credentials, err := certs.Load(os.Getenv(tlsVariable), benchmarkNode)
	if err != nil {
		return err
	}
	listener, err := security.Policy{Credentials: credentials}.Listen(network.ClassClient, "127.0.0.1:0",
		security.ProtocolGRPC, security.Identity{Role: security.RoleBridge})
	if err != nil {
		return err
	}
	if os.Getenv(grpcVariable) != "" {
		listener = rewritingListener{listener}
	}
	service := newMockService()
	service.do = func(_ context.Context, request *kv.Request) (*kv.Response, error) {
		if request.Op.Range == nil {
			return echoRequest(request), nil
		}
		pairs := slices.Repeat([]kv.KeyValue{{Value: make([]byte, 1<<10)}}, int(request.Op.Range.Limit))
		return &kv.Response{Result: kv.OpResult{Range: &kv.RangeResponse{KVs: pairs}}}, nil
	}
	go func() {
		for range service.sessions {
			continue
		}
	}()
	endpoint := mockEndpoint{func(_ context.Context, _ string, request any) (any, error) {
		if forwarded, ok := request.(*replication.ForwardRequest); ok {
			return echoRequest(forwarded.Request), nil
		}
		return nil, nil
	}}
	ctx, cancel := context.WithCancel(context.Background())
	go func() {
		defer cancel()
		output := json.NewEncoder(os.Stdout)
		_ = output.Encode(listener.Addr().String())
		for lines := bufio.NewScanner(os.Stdin); lines.Scan(); {
			_ = output.Encode(measureUsage(lines.Text() == "true"))
		}
	}()
	return wireserver.Serve(ctx, format, listener, wireserver.Backend{Service: service, Endpoint: endpoint})
}

type serverProcess struct {
	address string
	dial    network.DialFunc
	input   io.Writer
	output  *json.Decoder
}

func startServerProcess(b testing.TB, format codec.Format) serverProcess {
	dial := network.NewDialer(network.ClassClient)
	if root := os.Getenv(tlsVariable); root != "" {
		securitytest.Issue(b, root, benchmarkNode.String())
		dial = securitytest.Issue(b, root, "bridge/site/bridge").WrapDialer(dial, benchmarkNode)
	}
	command := exec.Command(os.Args[0])
	command.Env, command.Stderr = append(os.Environ(), serverVariable+"="+format.String()), os.Stderr
	input, err := command.StdinPipe()
	testsupport.RequireNoError(b, err)
	output, err := command.StdoutPipe()
	testsupport.RequireNoError(b, err)
	testsupport.RequireNoError(b, command.Start())
	b.Cleanup(func() {
		testsupport.RequireNoError(b, input.Close())
		testsupport.RequireNoError(b, command.Wait())
	})
	server := serverProcess{dial: dial, input: input, output: json.NewDecoder(output)}
	testsupport.RequireNoError(b, server.output.Decode(&server.address))
	return server
}

func (s serverProcess) measureBothSides(b *testing.B, collect bool) map[string]usage {
	_, err := fmt.Fprintln(s.input, collect)
	testsupport.RequireNoError(b, err)
	var server usage
	testsupport.RequireNoError(b, s.output.Decode(&server))
	return map[string]usage{"server": server, "client": measureUsage(collect)}
}

func reportCallCost(b *testing.B, before, after map[string]usage, callCount int) {
	for side, end := range after {
		start, count := before[side], float64(callCount)
		b.ReportMetric(float64((end.CPU-start.CPU).Microseconds())/count, side+"-cpu-us/call")
		b.ReportMetric(float64(end.AllocatedBytes-start.AllocatedBytes)/count, side+"-B/call")
	}
}

// BenchmarkManySessions makes 2 calls a second, so 4 messages, on each of 10,000 connections for 5 s.
func BenchmarkManySessions(b *testing.B) {
	const connectionCount, callsPerMillisecond, callCount = 10_000, 20, 100_000
	for _, format := range formats {
		b.Run(format.String(), func(b *testing.B) {
			server := startServerProcess(b, format)
			empty := server.measureBothSides(b, true)
			var connections [connectionCount]*wire.Connection
			var dials errgroup.Group
			dials.SetLimit(64)
			for i := range connections {
				dials.Go(func() (err error) {
					connections[i], err = wire.DialSession(b.Context(), format, server.address, kv.Hello{}, server.dial)
					return err
				})
			}
			testsupport.RequireNoError(b, dials.Wait())
			connected := server.measureBothSides(b, false)

			request, schedule := newPut(make([]byte, 256)), make(chan int, callCount)
			var callers errgroup.Group
			for range 256 {
				callers.Go(func() error {
					for index := range schedule {
						if _, err := connections[index%connectionCount].Do(b.Context(), request); err != nil {
							return err
						}
					}
					return nil
				})
			}
			for index, start := 0, time.Now(); index < b.N*callCount; index++ {
				time.Sleep(time.Until(start.Add(time.Duration(index/callsPerMillisecond) * time.Millisecond)))
				schedule <- index
			}
			close(schedule)
			testsupport.RequireNoError(b, callers.Wait())
			reportCallCost(b, connected, server.measureBothSides(b, false), b.N*callCount)

			for side, idle := range server.measureBothSides(b, true) {
				b.ReportMetric(float64((connected[side].CPU-empty[side].CPU).Microseconds())/connectionCount,
					side+"-cpu-us/dial")
				b.ReportMetric((float64(idle.LiveBytes)-float64(empty[side].LiveBytes))/1024/connectionCount,
					side+"-KiB/conn")
				b.ReportMetric(float64(idle.GoroutineCount-empty[side].GoroutineCount)/connectionCount,
					side+"-goroutines/conn")
			}
			for _, connection := range connections {
				connection.Close()
			}
		})
	}
}

// BenchmarkCallDuringHerd calls once a millisecond on one session while 10,000 others connect at once.
// Like the client library, they redial after 5 s.
func BenchmarkCallDuringHerd(b *testing.B) {
	for b.Loop() {
		server := startServerProcess(b, codec.V2)
		established := dialSession(b, codec.V2, server.address, server.dial)
		herd, started := make([]*wire.Connection, 10_000), time.Now()
		finished := make(chan error, 1)
		go func() {
			var dials errgroup.Group
			for i := range herd {
				dials.Go(func() (err error) {
					for attempt := 0; herd[i] == nil && attempt < 10; attempt++ {
						ctx, cancel := context.WithTimeout(b.Context(), 5*time.Second)
						herd[i], err = wire.DialSession(ctx, codec.V2, server.address, kv.Hello{}, server.dial)
						cancel()
					}
					return err
				})
			}
			finished <- dials.Wait()
		}()
		var latencies []time.Duration
		for ; len(finished) == 0; time.Sleep(time.Millisecond) {
			start := time.Now()
			_, err := established.Do(b.Context(), newPut(nil))
			testsupport.RequireNoError(b, err)
			latencies = append(latencies, time.Since(start))
		}
		testsupport.RequireNoError(b, <-finished)
		b.ReportMetric(time.Since(started).Seconds(), "herd-s")
		slices.Sort(latencies)
		b.ReportMetric(latencies[len(latencies)/2].Seconds()*1000, "median-ms")
		b.ReportMetric(latencies[len(latencies)*99/100].Seconds()*1000, "p99-ms")
		b.ReportMetric(latencies[len(latencies)-1].Seconds()*1000, "max-ms")
		for _, connection := range herd {
			connection.Close()
		}
	}
}

// BenchmarkBusyLink keeps 256 Forward calls in flight on one connection.
func BenchmarkBusyLink(b *testing.B) {
	for _, format := range formats {
		b.Run(format.String(), func(b *testing.B) {
			server := startServerProcess(b, format)
			client := newEndpointClient(b, format, server.address, server.dial)
			request := &replication.ForwardRequest{Request: newPut(make([]byte, 256))}
			before := server.measureBothSides(b, false)
			b.ResetTimer()
			var startedCount atomic.Int64
			var callers sync.WaitGroup
			for range 256 {
				callers.Go(func() {
					for startedCount.Add(1) <= int64(b.N) {
						if _, err := client.Forward(b.Context(), request); err != nil {
							b.Error(err)
							return
						}
					}
				})
			}
			callers.Wait()
			reportCallCost(b, before, server.measureBothSides(b, false), b.N)
		})
	}
}

// BenchmarkSeedTransfer sends chunks of 1 MiB, one at a time.
func BenchmarkSeedTransfer(b *testing.B) {
	for _, format := range formats {
		b.Run(format.String(), func(b *testing.B) {
			server := startServerProcess(b, format)
			client := newEndpointClient(b, format, server.address, server.dial)
			chunk := replication.Chunk{Base: []kv.KeyValue{{Value: make([]byte, 1<<20)}}}
			request := &replication.StageSeedRequest{Chunk: &replication.SeedChunk{Chunk: chunk}}
			before := server.measureBothSides(b, false)
			b.SetBytes(1 << 20)
			for b.Loop() {
				_, err := client.StageSeed(b.Context(), request)
				testsupport.RequireNoError(b, err)
			}
			reportCallCost(b, before, server.measureBothSides(b, false), b.N)
		})
	}
}

// BenchmarkRenewalDuringLargeReply renews in a loop while the same connection carries a reply of 256 MiB.
func BenchmarkRenewalDuringLargeReply(b *testing.B) {
	for _, format := range formats {
		b.Run(format.String(), func(b *testing.B) {
			server := startServerProcess(b, format)
			connection := dialSession(b, format, server.address, server.dial)
			var latencies []time.Duration
			for b.Loop() {
				large := startCall(b.Context(), connection.Do,
					&kv.Request{Op: kv.Op{Range: &kv.RangeRequest{Limit: 256 << 10}}})
				for len(large) == 0 {
					start := time.Now()
					testsupport.RequireNoError(b,
						<-startCall(b.Context(), connection.Do, &kv.Request{Renew: &kv.RenewRequest{}}))
					latencies = append(latencies, time.Since(start))
					time.Sleep(time.Millisecond)
				}
				testsupport.RequireNoError(b, <-large)
			}
			slices.Sort(latencies)
			b.ReportMetric(latencies[len(latencies)/2].Seconds()*1000, "median-ms")
			b.ReportMetric(latencies[len(latencies)-1].Seconds()*1000, "max-ms")
		})
	}
}

// BenchmarkSingleSession keeps 1 or 64 calls in flight on a session that has its connection to itself.
func BenchmarkSingleSession(b *testing.B) {
	for _, format := range formats {
		for _, callerCount := range []int{1, 64} {
			b.Run(fmt.Sprintf("%s/callers=%d", format, callerCount), func(b *testing.B) {
				server := startServerProcess(b, format)
				session, request := dialSession(b, format, server.address, server.dial), newPut(make([]byte, 256))
				before := server.measureBothSides(b, false)
				b.ResetTimer()
				var startedCount atomic.Int64
				var callers errgroup.Group
				for range callerCount {
					callers.Go(func() (err error) {
						for err == nil && startedCount.Add(1) <= int64(b.N) {
							_, err = session.Do(b.Context(), request)
						}
						return err
					})
				}
				testsupport.RequireNoError(b, callers.Wait())
				reportCallCost(b, before, server.measureBothSides(b, false), b.N)
			})
		}
	}
}
