package admission

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

// fixture is a Scheduler whose tickets name their group, with a manual clock.
type fixture struct {
	Scheduler[string]
	now time.Time
}

func (f *fixture) getTime() time.Time { return f.now }

func (f *fixture) addTickets(count int, group string, class Class, cost Cost) (tickets []*Ticket[string]) {
	for range count {
		ticket := &Ticket[string]{Value: group}
		f.Add(ticket, group, class, cost, f.getTime)
		tickets = append(tickets, ticket)
	}
	return tickets
}

// serveTokens finishes each ticket as soon as it starts, and counts them by group.
func (f *fixture) serveTokens(tokenCount Cost, extraCosts map[string]Cost) map[string]int {
	counts := map[string]int{}
	f.AddTokens(tokenCount)
	for ticket := f.TakeNext(f.getTime); ticket != nil; ticket = f.TakeNext(f.getTime) {
		counts[ticket.Value]++
		f.Finish(ticket, extraCosts[ticket.Value])
	}
	return counts
}

func TestBackloggedGroupsGetEqualCost(t *testing.T) {
	var f fixture
	f.addTickets(10000, "small", Read, 1)
	f.addTickets(10000, "large requests", Read, 10)
	f.addTickets(10000, "large replies", Read, 1)
	counts := f.serveTokens(3000, map[string]Cost{"large replies": 4})
	for group, expected := range map[string]int{"small": 1000, "large requests": 100, "large replies": 200} {
		if count := counts[group]; count < expected*99/100 || count > expected*101/100 {
			t.Errorf("group %q started %d requests, expected about %d", group, count, expected)
		}
	}
}

func TestQuietFlowGoesFirstForABoundedBurst(t *testing.T) {
	var f fixture
	f.addTickets(20000, "greedy", Read, 1)
	f.serveTokens(5000, nil)
	f.addTickets(5000, "light", Read, 1)
	if counts := f.serveTokens(maxSavedCost, nil); counts["greedy"] > 0 {
		t.Errorf("the counts are %v, expected the quiet group alone", counts)
	}
	if counts := f.serveTokens(100, nil); counts["greedy"] < 49 {
		t.Errorf("the counts are %v, expected equal shares", counts)
	}
	// A group's writes do not wait behind its reads, and give it no second share after their lead.
	const leadCount = maxSavedCost / 4
	writes := f.addTickets(5000, "greedy", Write, 1)
	if counts := f.serveTokens(leadCount+500, nil); writes[leadCount+98].IsWaiting() || counts["light"] < 399 {
		t.Errorf("the counts are %v, expected %d writes and 400 reads", counts, leadCount+100)
	}
}

func TestStalledClassHoldsUpNoOther(t *testing.T) {
	var f fixture
	f.AddTokens(1 << 20)
	f.addTickets(int(slotCounts[Write])/2, "other", Write, 1)
	writes := f.addTickets(int(slotCounts[Write])/2+1, "group", Write, 1)
	if !writes[len(writes)-1].IsWaiting() || writes[len(writes)-2].IsWaiting() {
		t.Fatal("the running writes are not limited to their slots")
	}
	for class := Read; !class.isReply(); class++ {
		if f.addTickets(1, "group", class, 1)[0].IsWaiting() {
			t.Errorf("class %d waits behind the writes", class)
		}
	}
	f.Finish(writes[0], 0)
	if !f.AddReply(writes[0], f.getTime) || f.TakeNext(f.getTime) != writes[len(writes)-1] {
		t.Error("a finished write did not get its reply's turn, or did not free its slot")
	}
}

func TestSweepShedsOnlyOldLocalRequestsAndReportsTheFairDelay(t *testing.T) {
	var f fixture
	old := f.addTickets(3, "greedy", Write, 1)
	f.addTickets(1, "greedy", ForwardedWrite, 1)
	f.now = f.now.Add(MaxQueueDelay - time.Second)
	f.addTickets(1, "greedy", Write, 1)
	f.addTickets(1, "light", Write, 1)
	f.now = f.now.Add(time.Second)
	shed, fairDelay := f.Sweep(f.now)
	expected := GroupLoad{
		Kinds: [KindCount]Backlog{WriteKind: {2, MaxQueueDelay, 1, 0}}, QueueDelay: MaxQueueDelay, ShedCount: 3,
	}
	if !slices.Equal(shed, old) || fairDelay != time.Second || f.GetLoad("greedy") != expected {
		t.Errorf("Sweep shed %d requests with a fair delay of %v and the load %+v, expected 3, 1s and %+v", len(shed),
			fairDelay, f.GetLoad("greedy"), expected)
	}
}

func TestRandomOperationsConserveWorkAndSlots(t *testing.T) {
	for seed := range uint64(50) {
		random := rand.New(rand.NewPCG(seed, 0))
		var f fixture
		var open []*Ticket[string]
		for step := 0; step < 2000 || len(open) > 0; step++ {
			switch operation := random.IntN(4); {
			case operation < 2 && step < 2000:
				open = append(open, f.addTickets(1, fmt.Sprint(random.IntN(4)), Class(random.IntN(int(writeReply))),
					1+Cost(random.IntN(300)))...)
			case operation == 2 && step%16 == 0:
				f.Sweep(f.now)
			case operation == 2:
				f.AddTokens(Cost(random.IntN(1000)))
			case len(open) > 0:
				index := random.IntN(len(open))
				if ticket := open[index]; ticket.IsWaiting() {
					f.Remove(ticket)
				} else if f.Finish(ticket, Cost(random.IntN(3))); !ticket.flow.class.isReply() {
					f.AddReply(ticket, f.getTime)
					break
				}
				open = slices.Delete(open, index, index+1)
			}
			for ticket := f.TakeNext(f.getTime); ticket != nil; ticket = f.TakeNext(f.getTime) {
				if ticket.IsWaiting() || f.usedSlots[ticket.flow.class]-ticket.cost >= slotCounts[ticket.flow.class] {
					t.Fatalf("seed %d: ticket %+v started without a slot", seed, ticket)
				}
			}
			for _, ticket := range open {
				if ticket.IsWaiting() && f.tokenCount > 0 && f.hasSlot(ticket.flow.class) && f.hasRoom(ticket.flow) {
					t.Fatalf("seed %d: ticket %+v waits although it could start", seed, ticket)
				}
			}
		}
		f.Sweep(f.now)
		f.Sweep(f.now)
		if f.usedSlots != [classCount]Cost{} || len(f.groups) != 0 {
			t.Fatalf("seed %d: slots %v and %d groups are left without a request", seed, f.usedSlots, len(f.groups))
		}
	}
}

// The store behind the scheduler finishes 100 writes in each sweep interval, in order.
func TestGreedyGroupKeepsTheSharedQueueShort(t *testing.T) {
	var f fixture
	f.AddTokens(1 << 30)
	running := slices.DeleteFunc(f.addTickets(20000, "greedy", Write, 1), (*Ticket[string]).IsWaiting)
	for range 50 {
		for _, group := range []string{"a", "b", "c"} {
			light := f.addTickets(1, group, Write, 1)[0]
			running = append(running, light)
			if light.IsWaiting() {
				t.Fatalf("group %s waits for a slot", group)
			}
		}
		for _, ticket := range running[:100] {
			f.Finish(ticket, 0)
		}
		running = running[100:]
		f.Sweep(f.now)
		for ticket := f.TakeNext(f.getTime); ticket != nil; ticket = f.TakeNext(f.getTime) {
			running = append(running, ticket)
		}
	}
	if count := len(running); count < 200 || count > 300 {
		t.Errorf("%d writes are running, expected a little over 256", count)
	}
}

func TestIdleGroupsWithShedRequestsAreBounded(t *testing.T) {
	var f fixture
	for index := range 5000 {
		f.Shed(f.addTickets(1, fmt.Sprint(index), Read, 1)[0])
	}
	for range 2 {
		f.Sweep(f.now)
	}
	if count := len(f.ListLoads()); count == 0 || count > 1024 {
		t.Errorf("%d idle groups are listed, expected 1 to 1024", count)
	}
}

func TestWaitForCommitsIsNotALocalDelay(t *testing.T) {
	for tokenCount, expected := range map[Cost]time.Duration{0: time.Second, 1 << 20: 0} {
		var f fixture
		f.AddTokens(tokenCount)
		f.addTickets(64, "group", Write, 32)
		f.now = f.now.Add(time.Second)
		if _, fairDelay := f.Sweep(f.now); fairDelay != time.Second || f.GetLocalDelay() != expected {
			t.Errorf("with %d turns the fair delay is %v and the local delay %v, expected 1s and %v", tokenCount,
				fairDelay, f.GetLocalDelay(), expected)
		}
	}
}

func TestWritesOvertakeAGroupsReadsAndTheirReplies(t *testing.T) {
	var f fixture
	f.AddTokens(2000)
	for _, read := range f.addTickets(2000, "group", Read, 1) {
		f.Finish(read, 0)
		f.AddReply(read, f.getTime)
	}
	reads := f.addTickets(5000, "group", Read, 1)
	f.serveTokens(200, nil)
	writes := f.addTickets(100, "group", Write, 1)
	f.serveTokens(100, nil)
	for _, write := range writes {
		if write.IsWaiting() {
			t.Fatal("a write waits behind reads")
		}
		f.AddReply(write, f.getTime)
	}
	f.serveTokens(100, nil)
	if slices.ContainsFunc(writes, (*Ticket[string]).IsWaiting) {
		t.Error("the reply to a write waits behind reads")
	}
	f.addTickets(20000, "group", Write, 1)
	f.serveTokens(15000, nil)
	if reads[1000].IsWaiting() || !reads[1500].IsWaiting() {
		t.Error("the reads and their 1,800 replies did not get a fifth of the turns")
	}
}

func TestTokensGrowOnlyWhileABacklogIsServedQuickly(t *testing.T) {
	for _, test := range []struct {
		tokenDuration time.Duration
		hasBacklog    bool
		expected      int
	}{
		{2 * time.Microsecond, true, 128}, {20 * time.Microsecond, true, 32}, {time.Millisecond, true, 1},
		{0, false, 1},
	} {
		factor := 1
		for range 20 {
			factor = GetTokenFactor(factor, time.Duration(factor*tokensPerProcessor)*test.tokenDuration,
				test.hasBacklog)
		}
		if factor != test.expected {
			t.Errorf("the factor is %d for %+v", factor, test)
		}
	}
}

func TestWritesOverdrawTokensOnlyAheadOfMoreReads(t *testing.T) {
	countStarted := func(tickets []*Ticket[string]) int {
		return len(slices.DeleteFunc(tickets, (*Ticket[string]).IsWaiting))
	}
	var onlyWrites, mostlyReads, lightGroup fixture
	if count := countStarted(onlyWrites.addTickets(1000, "group", Write, 1)); count != 0 {
		t.Errorf("%d writes started without a turn and without reads, expected 0", count)
	}
	mostlyReads.addTickets(5000, "group", Read, 1)
	mostlyReads.serveTokens(1000, nil)
	if count := countStarted(mostlyReads.addTickets(1000, "group", Write, 1)); count != writeOverdraft {
		t.Errorf("%d writes started ahead of the reads, expected %d", count, writeOverdraft)
	}
	lightGroup.addTickets(5000, "group", Read, 1)
	lightGroup.serveTokens(1000, nil)
	lightGroup.addTickets(1, "light", Read, 1)
	if count := countStarted(lightGroup.addTickets(1000, "group", Write, 1)); count != 0 {
		t.Errorf("%d writes started ahead of another group's read, expected 0", count)
	}
}

func TestBatchCountsAsItsRequests(t *testing.T) {
	var f fixture
	started, shed := &Ticket[string]{ExtraCount: 9}, &Ticket[string]{ExtraCount: 19}
	f.Add(started, "a", Read, 1, f.getTime)
	f.Add(shed, "a", Read, 1, f.getTime)
	if actual := f.GetLoad("a").CountRequests(); actual != 30 {
		t.Errorf("%d requests are counted, expected 30", actual)
	}
	f.AddTokens(1)
	if f.TakeNext(f.getTime) != started || f.GetTokenCount() != -9 {
		t.Errorf("%d tokens are left after a batch of 10 took the only one, expected -9", f.GetTokenCount())
	}
	f.Finish(started, 0)
	f.Shed(shed)
	if load := f.GetLoad("a"); load.CountRequests() != 0 || load.ShedCount != 20 {
		t.Errorf("the load is %+v, expected no request and a ShedCount of 20", load)
	}
}

func TestWriteDoesNotWaitForTheBatchesOfOtherGroups(t *testing.T) {
	var f fixture
	for _, group := range []string{"a", "b", "c", "d"} {
		for range 10 {
			f.Add(&Ticket[string]{Value: group, ExtraCount: 63}, group, Read, 1, f.getTime)
		}
	}
	for group := range f.serveTokens(1, nil) {
		if f.addTickets(1, group, Write, 1)[0].IsWaiting() {
			t.Errorf("the write of group %q waits for the other groups' reads, one refill each", group)
		}
	}
}
