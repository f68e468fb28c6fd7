package drain

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc/metadata"

	"github.com/zorvanne/cutover/internal/replication"
)

var fullDrain = replication.DrainState{Admitted: replication.FullAdmission}

func addConnection(t *testing.T, table *Table) *connection {
	t.Helper()
	c := &connection{address: "10.0.0.1:1", host: "10.0.0.1", requestClose: func() {}}
	if !table.add(c) {
		t.Fatal("the table refused a connection")
	}
	return c
}

// measureStreamLifetime opens a stream, and returns the time until its end, at most a minute.
func measureStreamLifetime(table *Table, c *connection) time.Duration {
	s, start := table.addStream(c, replication.LibraryClientv3), time.Now()
	defer table.removeStream(s)
	select {
	case <-s.moveSignal:
	case <-s.closeSignal:
	case <-time.After(time.Minute):
	}
	return time.Since(start)
}

func TestDrainIsPaced(t *testing.T) {
	var table Table
	var connections []*connection
	for range 2000 {
		connections = append(connections, addConnection(t, &table))
	}
	for _, admitted := range []uint32{0, 250, 900, replication.FullAdmission} {
		table.SetState(replication.DrainState{Admitted: admitted})
		closingCount := 0
		for _, c := range connections {
			if c.isClosing {
				closingCount++
			}
		}
		// The tolerance is 10 standard deviations, or none at the two ends.
		if expected := 2 * int(admitted); max(closingCount-expected, expected-closingCount) > min(200, expected, 2000-expected) {
			t.Errorf("at admission %d, %d of 2000 connections are closing, expected about %d", admitted, closingCount, expected)
		}
	}
}

func TestReturningStreamsAreServedLongerAndReported(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var table Table
		table.SetState(fullDrain)
		c := addConnection(t, &table)
		for range maxShortStreamCount {
			if lifetime := measureStreamLifetime(&table, c); lifetime != shortStreamLifetime {
				t.Fatalf("a stream lasted %s, expected %s", lifetime, shortStreamLifetime)
			}
		}
		if lifetime := measureStreamLifetime(&table, c); lifetime != longStreamLifetime || c.isClosing {
			t.Fatalf("a stream lasted %s, expected %s; isClosing is %t", lifetime, longStreamLifetime, c.isClosing)
		}
		s := table.addStream(c, replication.LibraryClientv3)
		expectPersistentCount := func(expected int64) {
			t.Helper()
			var status replication.Status
			table.FillStatus(&status)
			if hosts := status.UnmanagedHosts; len(hosts) != 1 || hosts[0].ConnectionCount != 1 || hosts[0].PersistentCount != expected {
				t.Fatalf("the hosts are %+v, expected 1 connection and %d persistent", hosts, expected)
			}
		}
		// The client is reported between two streams too.
		expectPersistentCount(1)
		time.Sleep(2 * reopenPeriod)
		expectPersistentCount(1)

		// A rollback leaves open streams and new ones alone.
		table.SetState(replication.DrainState{})
		if lifetime := measureStreamLifetime(&table, c); lifetime != time.Minute {
			t.Errorf("after the rollback a stream ended after %s", lifetime)
		}
		select {
		case <-s.moveSignal:
			t.Error("after the rollback an open stream ended")
		default:
		}
		expectPersistentCount(0)
	})
}

func TestFewSlowReturnsAreReportedAndProlongNoStream(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var table Table
		table.SetState(fullDrain)
		c := addConnection(t, &table)
		for index, expected := range []int64{0, 0, 0, 1} {
			s := table.addStream(c, replication.LibraryClientv3)
			<-s.moveSignal
			s.RecordSlowReturn()
			table.removeStream(s)
			if host := listHosts(&table)[0]; host.ReturningCount != expected || host.PersistentCount != 0 {
				t.Errorf("after %d streams the host is %+v, expected ReturningCount %d and PersistentCount 0", index+1, host, expected)
			}
		}
		if lifetime := measureStreamLifetime(&table, c); lifetime != shortStreamLifetime {
			t.Errorf("a stream lasted %s, expected %s", lifetime, shortStreamLifetime)
		}
		// Two other nodes may each hold the stream.
		time.Sleep(2 * longStreamLifetime)
		if actual := listHosts(&table)[0].ReturningCount; actual != 1 {
			t.Errorf("ReturningCount is %d after %s without a stream, expected 1", actual, time.Since(c.streamEndedAt))
		}
	})
}

func TestReturningStreamIsReportedWhileItsCountStartsAgain(t *testing.T) {
	for _, isDirect := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			var table Table
			table.SetState(fullDrain)
			c := addConnection(t, &table)
			recordRange(t, c, "client-api-version", "3.7")
			c.isDirect.Store(isDirect)
			c.endedStreamCount, c.slowReturnCount = maxShortStreamCount, maxShortStreamCount
			table.mutex.Lock()
			table.drainConnection(c)
			table.mutex.Unlock()
			if !isDirect {
				table.remove(c)
				addConnection(t, &table)
			}
			for _, expected := range []int64{1, 1, 0} {
				if actual := listHosts(&table)[0].ReturningCount; actual != expected {
					t.Errorf("with isDirect %t, ReturningCount is %d, expected %d", isDirect, actual, expected)
				}
				time.Sleep(recountPeriod - time.Second)
			}
		})
	}
}

func TestNewConnectionWithoutACallIsClosedLater(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var table Table
		closed, start := make(chan time.Time, 1), time.Now()
		table.add(&connection{openedAt: start, requestClose: func() { closed <- time.Now() }})
		table.SetState(fullDrain)
		if lifetime := (<-closed).Sub(start); lifetime < minConnectionLifetime || lifetime > 2*minConnectionLifetime {
			t.Errorf("the connection lasted %s, expected 1 to 2 times %s", lifetime, minConnectionLifetime)
		}
	})
}

func TestConnectionOpenedDuringTheDrainIsClosedLater(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var table Table
		table.SetState(fullDrain)
		closed := make(chan time.Time, 1)
		table.add(&connection{requestClose: func() { closed <- time.Now() }})
		start := time.Now()
		if lifetime := (<-closed).Sub(start); lifetime < minConnectionLifetime || lifetime > 2*minConnectionLifetime {
			t.Errorf("the connection lasted %s, expected 1 to 2 times %s", lifetime, minConnectionLifetime)
		}
	})
}

func TestRetiredServerClosesAndRefusesConnections(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var table Table
		table.SetState(fullDrain)
		c := addConnection(t, &table)
		c.endedStreamCount = maxShortStreamCount
		table.SetState(replication.DrainState{Admitted: replication.FullAdmission, Retired: true})
		if lifetime := measureStreamLifetime(&table, c); lifetime > closeInterval+shortStreamLifetime || !c.isClosing {
			t.Errorf("a stream lasted %s, and isClosing is %t", lifetime, c.isClosing)
		}
		if table.add(&connection{}) {
			t.Error("the table accepted a connection")
		}
	})
}

func listHosts(table *Table) []replication.HostClients {
	time.Sleep(summaryLifetime)
	var status replication.Status
	table.FillStatus(&status)
	return status.UnmanagedHosts
}

func recordRange(t *testing.T, c *connection, pairs ...string) replication.EtcdLibrary {
	return c.recordCall(metadata.NewIncomingContext(t.Context(), metadata.Pairs(pairs...)), pb.KV_Range_FullMethodName)
}

func TestOtherLibraryIsOnlyReportedUntilRetire(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var table Table
		c := addConnection(t, &table)
		s := table.addStream(c, recordRange(t, c, "user-agent", "grpc-python/1.51.1 grpc-c/29.0.0 (linux; chttp2)"))
		table.SetState(fullDrain)
		time.Sleep(time.Hour)
		hosts := listHosts(&table)
		if len(hosts) != 1 || hosts[0].Library != "grpc-python/1.51.1" || hosts[0].ConnectionCount != 1 || hosts[0].PersistentCount != 1 {
			t.Errorf("the hosts are %+v, expected one persistent connection of grpc-python/1.51.1", hosts)
		}
		if c.isClosing || isClosed(s.moveSignal) || isClosed(s.closeSignal) {
			t.Error("the drain closed the connection or signalled its stream")
		}
		table.SetState(replication.DrainState{Admitted: replication.FullAdmission, Retired: true})
		<-s.closeSignal
	})
}

func TestRecentCallerIsReportedForItsPeriod(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var table Table
		silent, monitor, caller := addConnection(t, &table), addConnection(t, &table), addConnection(t, &table)
		monitor.recordCall(t.Context(), pb.Maintenance_Status_FullMethodName)
		recordRange(t, caller, "client-api-version", "3.7")
		table.remove(silent)
		table.remove(monitor)
		if hosts := listHosts(&table); len(hosts) != 1 || len(hosts[0].CloseAges) != 0 {
			t.Fatalf("the hosts are %+v, expected no recent caller", hosts)
		}
		table.remove(caller)
		time.Sleep(replication.RecentCallerPeriod - time.Second)
		if hosts := listHosts(&table); len(hosts) != 1 || hosts[0].ConnectionCount != 0 || len(hosts[0].CloseAges) != 1 {
			t.Fatalf("the hosts are %+v, expected one recent caller", hosts)
		}
		time.Sleep(2 * time.Second)
		if hosts := listHosts(&table); len(hosts) != 0 || table.departures.count != 0 {
			t.Fatalf("the hosts are %+v and %d departures remain, expected none", hosts, table.departures.count)
		}
	})
}

func TestDrainedClientIsReportedUntilItRedials(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var table Table
		c := addConnection(t, &table)
		recordRange(t, c, "client-api-version", "3.7")
		time.Sleep(time.Second)
		table.SetState(fullDrain)
		table.remove(c)
		if hosts := listHosts(&table); len(hosts) != 1 || hosts[0].ConnectionCount != 0 || hosts[0].DrainedCount != 1 {
			t.Fatalf("the hosts are %+v, expected one drained connection", hosts)
		}
		addConnection(t, &table)
		if hosts := listHosts(&table); hosts[0].DrainedCount != 0 || hosts[0].RecentCallCount != 1 || hosts[0].Connections[0].Age < time.Second {
			t.Fatalf("the hosts are %+v, expected one connection with the age and the call of the drained one", hosts)
		}
	})
}

func TestRapidReconnectionKeepsFewDepartures(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		table := Table{IsGateway: true}
		for range 10_000 {
			table.remove(addConnection(t, &table))
			time.Sleep(time.Millisecond)
		}
		if ages := listHosts(&table)[0].CloseAges; table.departures.count > 12 || len(ages) < 5 {
			t.Errorf("10 s of reconnection left %d departures and the ages %v, expected about one a second", table.departures.count, ages)
		}
	})
}

func TestRedirectedClientIsServedOnItsThirdStream(t *testing.T) {
	var table Table
	c := addConnection(t, &table)
	s := table.addStream(c, replication.LibraryClientv3)
	defer table.removeStream(s)
	results := []bool{s.TryRedirect()}
	table.SetState(fullDrain)
	for range 4 {
		results = append(results, s.TryRedirect())
	}
	if expected := []bool{false, true, true, false, true}; !slices.Equal(results, expected) {
		t.Errorf("TryRedirect returned %v, expected %v", results, expected)
	}
}

func TestPausedClientKeepsItsOriginalAge(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var table Table
		c := addConnection(t, &table)
		recordRange(t, c, "client-api-version", "3.7")
		table.SetState(fullDrain)
		table.remove(c)
		time.Sleep(time.Minute)
		addConnection(t, &table)
		if hosts := listHosts(&table); hosts[0].DrainedCount != 0 || hosts[0].Connections[0].OriginalAge < time.Minute {
			t.Fatalf("the hosts are %+v, expected one connection with the original age of the drained one", hosts)
		}
	})
}

func TestClientsOfOneHostAreDrainedInTurn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var table Table
		closed := make(chan struct{}, 2)
		for range cap(closed) {
			table.add(&connection{host: "10.0.0.1", requestClose: func() { closed <- struct{}{} }})
		}
		table.SetState(fullDrain)
		for expectedCount := 1; expectedCount <= cap(closed); expectedCount++ {
			if time.Sleep(promptRedialPeriod / 4); len(closed) != expectedCount {
				t.Fatalf("%d connections are closing after %d redials, expected %d", len(closed), expectedCount-1, expectedCount)
			}
			addConnection(t, &table)
		}
	})
}

func TestStoppingGatewayServesNpmUntilItsCircuitBreakersClose(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		table := Table{IsGateway: true}
		c, start := addConnection(t, &table), time.Now()
		recordRange(t, c, "user-agent", "grpc-node-js/1.9.0")
		c.requestClose = func() { go table.remove(c) }
		table.CloseConnections(t.Context(), time.Second)
		if elapsed := time.Since(start); elapsed < CircuitBreakerPeriod || table.countConnections() != 0 {
			t.Errorf("%d connections remain after %s, expected none after at least %s", table.countConnections(), elapsed, CircuitBreakerPeriod)
		}
	})
}

func TestStoppingGatewayServesOtherClientsAsLongAsNpm(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		table := Table{IsGateway: true}
		recordRange(t, addConnection(t, &table), "user-agent", "grpc-node-js/1.9.0")
		other, stopped := addConnection(t, &table), make(chan struct{})
		other.requestClose = func() { go table.remove(other) }
		go func() {
			defer close(stopped)
			table.CloseConnections(t.Context(), time.Second)
		}()
		time.Sleep(CircuitBreakerPeriod - time.Millisecond)
		if table.add(&connection{requestClose: func() {}}); table.countConnections() != 3 {
			t.Errorf("%d connections are served, expected the 2 existing ones and a new one", table.countConnections())
		}
		<-stopped
	})
}

func TestKnownIssueNpmClientProlongsTheShutdownOfAGateway(t *testing.T) {
	var elapsed time.Duration
	synctest.Test(t, func(t *testing.T) {
		table, start := Table{IsGateway: true}, time.Now()
		// This connection ignores its GOAWAY, as one with an unanswered call does.
		recordRange(t, addConnection(t, &table), "user-agent", "grpc-node-js/1.9.0")
		table.CloseConnections(t.Context(), shutdownTimeout)
		elapsed = time.Since(start)
	})
	if elapsed <= shutdownTimeout+pollInterval {
		t.Fatalf("the shutdown took %s, expected the known issue that it exceeds %s", elapsed, shutdownTimeout)
	}
	t.Skipf("expected failure: the shutdown took %s", elapsed)
}

func TestStreamOfADrainedConnectionIsReportedUntilItCanHaveReopened(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var table Table
		c := addConnection(t, &table)
		time.Sleep(time.Minute)
		table.SetState(fullDrain)
		measureStreamLifetime(&table, c)
		table.remove(c)
		addConnection(t, &table)
		if hosts := listHosts(&table); !hosts[0].HasStream || hosts[0].StreamDialAge < time.Minute {
			t.Errorf("the hosts are %+v, expected a stream with the age of the drained connection", hosts)
		}
		time.Sleep(reopenPeriod)
		if hosts := listHosts(&table); hosts[0].HasStream || len(table.reopeningConnections) > 0 {
			t.Errorf("the hosts are %+v and %d connections are retained, expected no stream", hosts, len(table.reopeningConnections))
		}
	})
}

func TestOriginalAgeIsNotInheritedFromAnExitedJob(t *testing.T) {
	for _, test := range []struct {
		name                          string
		lifetime, dialDelay           time.Duration
		isClosedByClient, isInherited bool
	}{
		{"exited job", time.Second, time.Second, true, false},
		{"prompt redial", time.Second, 0, true, true},
		{"restarted proxy", time.Minute, time.Second, true, true},
		{"broken connection", time.Second, time.Second, false, true},
	} {
		synctest.Test(t, func(t *testing.T) {
			table := Table{IsGateway: true}
			c := addConnection(t, &table)
			time.Sleep(test.lifetime)
			c.isClosedByClient.Store(test.isClosedByClient)
			table.remove(c)
			time.Sleep(test.dialDelay)
			addConnection(t, &table)
			if actual := listHosts(&table)[0].Connections[0]; (actual.OriginalAge > actual.Age) != test.isInherited {
				t.Errorf("%s: the connection is %+v, expected an inherited OriginalAge: %t", test.name, actual, test.isInherited)
			}
		})
	}
}

func TestRedialReplacesTheDrainedConnectionDespiteALaterExit(t *testing.T) {
	var log departureLog
	now := time.Now()
	dialedAt := now.Add(-time.Minute)
	log.addDeparture("host", departure{usage: usage{dialedAt: dialedAt}, time: now, isDrained: true})
	log.addDeparture("host", departure{usage: usage{dialedAt: now}, time: now})
	if actual := log.takeUsage("host", now).dialedAt; !actual.Equal(dialedAt) {
		t.Errorf("dialedAt is %s, expected %s", actual, dialedAt)
	}
}

func TestReturningNpmStreamIsReportedBeforeItsClientRedials(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var table Table
		table.SetState(fullDrain)
		c := addConnection(t, &table)
		library := recordRange(t, c, "user-agent", "grpc-node-js/1.9.0")
		expectReturningCount := func(phase string, expected int64) {
			t.Helper()
			if host := listHosts(&table)[0]; host.Library != library || host.ReturningCount != expected {
				t.Errorf("%s the host is %+v, expected ReturningCount %d for %s", phase, host, expected, library)
			}
		}
		for range maxShortStreamCount {
			expectReturningCount("below maxShortStreamCount", 0)
			s := table.addStream(c, library)
			<-s.moveSignal
			table.removeStream(s)
		}
		expectReturningCount("at maxShortStreamCount", 1)
		s := table.addStream(c, library)
		table.mutex.Lock()
		table.drainConnection(c)
		table.mutex.Unlock()
		table.removeStream(s)
		table.remove(c)
		time.Sleep(recountPeriod - time.Second)
		expectReturningCount("within recountPeriod of the GOAWAY", 1)
		time.Sleep(time.Second)
		expectReturningCount("after recountPeriod", 0)
	})
}

// See journal/bug-lock-contenders-block-retire.md.
func TestKnownIssueUnrelatedNpmStreamsCountAsReturns(t *testing.T) {
	var returningCount int64
	synctest.Test(t, func(t *testing.T) {
		var table Table
		table.SetState(fullDrain)
		c := addConnection(t, &table)
		library := recordRange(t, c, "user-agent", "grpc-node-js/1.9.0")
		for range maxShortStreamCount {
			// The previous stream has not reopened here.
			time.Sleep(reopenPeriod)
			s := table.addStream(c, library)
			<-s.moveSignal
			table.removeStream(s)
		}
		returningCount = listHosts(&table)[0].ReturningCount
	})
	if returningCount == 0 {
		t.Fatal("the known issue no longer occurs")
	}
	t.Skip("expected failure: a client whose streams all moved is reported as returning")
}

func TestDirectConnectionClosesOnlyAfterARefusedCall(t *testing.T) {
	for _, hasRefusedCall := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			var table Table
			c := addConnection(t, &table)
			recordRange(t, c, "client-api-version", "3.7")
			c.isDirect.Store(true)
			c.hasRefusedCall = hasRefusedCall
			if table.SetState(fullDrain); c.isClosing != hasRefusedCall {
				t.Errorf("isClosing is %t with hasRefusedCall %t, expected equal values", c.isClosing, hasRefusedCall)
			}
		})
	}
}
