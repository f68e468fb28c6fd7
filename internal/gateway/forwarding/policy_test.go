package forwarding

import (
	"log/slog"
	"reflect"
	"slices"
	"testing"

	"github.com/zorvanne/cutover/internal/replication"
	"github.com/zorvanne/cutover/kv"
)

func TestOnlyALaterStateWithoutTheClusterRetiresANode(t *testing.T) {
	const ownInstance = 7
	newControl := func(epoch replication.Epoch, primary kv.ClusterName, mode replication.Mode,
		peer kv.ClusterName) *replication.Control {
		return &replication.Control{
			Configuration: replication.Configuration{Epoch: epoch, Primary: primary, Mode: mode},
			Link: replication.Link{
				State:   replication.LinkFollowing,
				Members: []replication.Member{{Name: "new"}, {Name: peer, Instance: ownInstance}},
			},
		}
	}
	reuseName := func(site *replication.Control) *replication.Control {
		site.Link.Members[1].Instance++
		return site
	}
	closeLink := func(site *replication.Control) *replication.Control {
		site.Link.State = replication.LinkNone
		return site
	}
	own := newControl(3, "new", replication.ModeSync, "old")
	for name, test := range map[string]struct {
		own, site *replication.Control
		expected  bool
	}{
		"no answer": {own, nil, false},
		"detached":  {own, newControl(4, "new", replication.ModeAsync, "old"), false},
		"cancelled": {own, newControl(5, "old", replication.ModeStandalone, "old"), false},
		"retired":   {own, newControl(4, "new", replication.ModeStandalone, "old"), true},
		"retired, and log unreplayed": {
			&replication.Control{}, newControl(4, "new", replication.ModeStandalone, "old"), true,
		},
		"next attach":               {own, closeLink(newControl(5, "new", replication.ModeAsync, "old")), true},
		"next migration":            {own, newControl(5, "new", replication.ModeAsync, "next"), true},
		"next target has its name":  {own, reuseName(newControl(5, "new", replication.ModeAsync, "old")), true},
		"next primary has its name": {own, reuseName(newControl(7, "old", replication.ModeStandalone, "old")), true},
		"takeover after the retire": {
			newControl(5, "old", replication.ModeStandalone, "old"),
			newControl(4, "new", replication.ModeStandalone, "old"), false,
		},
	} {
		if actual := isRetired("old", ownInstance, test.own, test.site); actual != test.expected {
			t.Errorf("%s: isRetired returned %t, expected %t", name, actual, test.expected)
		}
	}
}

func TestPolicyChoosesASide(t *testing.T) {
	home, moved := replication.NewRoutes("old", 0), replication.NewRoutes("new", 0)
	admit := func(share uint32) replication.Routes {
		return home.With(replication.Route{Group: kv.GatewayGroup, Home: "old", MovingTo: "new", Admitted: share})
	}
	// Each of expected says whether a stock request, a library request, a local stock session, a forwarded one and a
	// library session are forwarded.
	for name, test := range map[string]struct {
		policy   policy
		expected [5]bool
	}{
		"before the move":  {policy{routes: home, isGatewayServing: true, hasBypass: true}, [5]bool{}},
		"not yet admitted": {policy{routes: admit(500), isGatewayServing: true}, [5]bool{}},
		"admitted":         {policy{routes: admit(501), isGatewayServing: true}, [5]bool{2: true, 3: true}},
		"no gateway":       {policy{routes: moved, isLocalServing: true}, [5]bool{}},
		"neither side":     {policy{routes: moved}, [5]bool{3: true}},
		"only the gateways": {
			policy{routes: moved, isGatewayServing: true, hasBypass: true}, [5]bool{0: true, 2: true, 3: true},
		},
		"retired": {policy{routes: home, isRetired: true}, [5]bool{true, true, true, true, true}},
	} {
		p, stock := test.policy, &kv.Hello{Client: 500, Unmanaged: true}
		p.cluster = "old"
		actual := [5]bool{
			p.forwardsRequest(&kv.Request{}), p.forwardsRequest(&kv.Request{GroupEpoch: 1}),
			p.forwardsSession(stock, false), p.forwardsSession(stock, true),
			p.forwardsSession(&kv.Hello{Client: 500}, false),
		}
		if actual != test.expected {
			t.Errorf("%s: the policy forwards %v, expected %v", name, actual, test.expected)
		}
	}
}

func TestRecordKeepsTheNewestTopologyOfItsKeyspace(t *testing.T) {
	config := Config{Logger: slog.New(slog.DiscardHandler), Stored: []byte(`{"keyspace": 1, "topol`)}
	config.Save = func(contents []byte) error {
		config.Stored = contents
		return nil
	}
	// Each step starts a new process, whose log shows this keyspace and topology version.
	for _, step := range []struct {
		keyspace          kv.KeyspaceID
		version, expected uint64
	}{{0, 0, 0}, {1, 5, 5}, {0, 0, 5}, {1, 4, 5}, {1, 6, 6}, {2, 0, 0}, {2, 3, 3}} {
		keeper := newRecordKeeper(config)
		keeper.mergeOwnState(&replication.Control{
			Link: replication.Link{Keyspace: step.keyspace}, Topology: replication.Topology{Version: step.version},
		})
		keeper.saveIfChanged()
		if actual, _ := keeper.getSavedVersion(); actual != step.expected {
			t.Fatalf("after step %+v the saved version is %d", step, actual)
		}
	}
}

func TestRecordKeepsItsGatewaysIfAPlanHasNone(t *testing.T) {
	keeper := newRecordKeeper(Config{})
	keeper.mergeTopology(0, &replication.Topology{Version: 1, Gateways: []replication.Server{{Address: "gateway:1"}}})
	keeper.mergeTopology(0, &replication.Topology{Version: 2})
	if addresses := keeper.listGatewayAddresses(); len(addresses) != 1 {
		t.Errorf("the gateways are %v, expected that of version 1", addresses)
	}
}

func TestCorruptRecordNeverReplacesTheTopologyOfTheLog(t *testing.T) {
	own := replication.Control{Link: replication.Link{Keyspace: 1}, Topology: replication.Topology{
		Version: 5, Gateways: []replication.Server{{Address: "gateway:1"}},
	}}
	var intact []byte
	keeper := newRecordKeeper(Config{Save: func(contents []byte) error {
		intact = contents
		return nil
	}})
	keeper.mergeOwnState(&own)
	keeper.saveIfChanged()
	for index := range intact {
		corrupt := slices.Clone(intact)
		corrupt[index] ^= 0xff
		keeper := newRecordKeeper(Config{Logger: slog.New(slog.DiscardHandler), Stored: corrupt})
		keeper.mergeOwnState(&own)
		if addresses := keeper.listGatewayAddresses(); !slices.Equal(addresses, own.Topology.ListGatewayAddresses()) {
			t.Fatalf("with byte %d inverted the gateways are %q, expected those of the log", index, addresses)
		}
	}
}

func TestRecordOfTheEarlierReleaseOpens(t *testing.T) {
	stored := `{"keyspace":7,"topology":{"version":5,"gateways":[{"name":"a","address":"gateway:1"}],"keyspace":7}}`
	keeper := newRecordKeeper(Config{Logger: slog.New(slog.DiscardHandler), Stored: []byte(stored)})
	if addresses := keeper.listGatewayAddresses(); keeper.getKeyspace() != 7 ||
		!slices.Equal(addresses, []string{"gateway:1"}) {
		t.Errorf("the record has keyspace %d and the gateways %q, expected those of %s", keeper.getKeyspace(),
			addresses, stored)
	}
}

func TestNodeWithoutACopyFollowsTheRoutesOfTheSite(t *testing.T) {
	newControl := func(phase replication.Phase, epoch replication.Epoch, home kv.ClusterName) *replication.Control {
		return &replication.Control{
			Phase: phase, Configuration: replication.Configuration{Epoch: epoch},
			Routes: replication.NewRoutes(home, 1),
		}
	}
	site := newControl(replication.PhaseReady, 4, "new")
	for name, test := range map[string]struct {
		own         *replication.Control
		followsSite bool
	}{
		"being seeded":  {newControl(replication.PhaseSeeding, 4, ""), true},
		"earlier epoch": {newControl(replication.PhaseReady, 3, "old"), true},
		"current":       {newControl(replication.PhaseReady, 4, "old"), false},
	} {
		if actual := reflect.DeepEqual(selectRoutes(test.own, site), site.Routes); actual != test.followsSite {
			t.Errorf("%s: the node follows the site's routes: %t, expected %t", name, actual, test.followsSite)
		}
	}
}

func TestRecordKeepsItsGatewaysUntilANewOneAnswers(t *testing.T) {
	config := Config{}
	config.Save = func(contents []byte) error {
		config.Stored = contents
		return nil
	}
	// Each step starts a new process, which learns of one gateway and gets an answer from one.
	for index, step := range []struct {
		listed, answering string
		expected          []string
	}{
		{"first:1", "first:1", []string{"first:1"}},
		{"mistyped:1", "first:1", []string{"mistyped:1", "first:1"}},
		{"second:1", "first:1", []string{"second:1", "first:1"}},
		{"second:1", "second:1", []string{"second:1"}},
	} {
		keeper := newRecordKeeper(config)
		keeper.mergeTopology(0, &replication.Topology{
			Version: uint64(index + 1), Gateways: []replication.Server{{Address: step.listed}},
		})
		keeper.recordAnswer(step.answering)
		keeper.saveIfChanged()
		if actual := newRecordKeeper(config).listGatewayAddresses(); !slices.Equal(actual, step.expected) {
			t.Fatalf("after step %+v the gateways are %q", step, actual)
		}
	}
}
