package history

import (
	"fmt"
	"hash/maphash"
)

// scan is one Scan with the progress of its check.
type scan struct {
	Scan
	started    microseconds
	isComplete bool
	// returned is indexed by keyHistory.index, and nil until the first page.
	returned []bool
	// digest is a multiset hash of the items.
	digest uint64
}

var digestSeed = maphash.MakeSeed()

func (c *scan) String() string {
	return fmt.Sprintf("the scan of cluster %s at revision %d", c.Cluster, c.Revision)
}

func (r *run) getScanSubject(c *scan, keys ...Key) subject {
	return subject{site: r.sites[c.Site], keys: keys, revision: c.Revision, time: c.started}
}

func (s *shard) verifyScanItems(c *scan, items []Item) {
	at := s.sites[c.Site]
	if c.returned == nil {
		c.returned = make([]bool, len(at.model.keys))
	}
	for _, item := range items {
		c.digest += maphash.Comparable(digestSeed, item)
		history := at.model.keys[item.Key]
		if expected, matches := history.matchItem(item, c.Revision); !matches || item.Version == 0 {
			s.addViolation(RuleScanResult, s.getScanSubject(c, item.Key), "%v returned %v; expected %v", c,
				s.describeItem(item), s.describeItem(expected))
		} else if c.returned[history.index] {
			s.addViolation(RuleScanResult, s.getScanSubject(c, item.Key), "%v returned %v twice", c,
				s.describeItem(item))
		} else if l := at.leases[item.Lease]; l != nil && at.hasRevision(c.Revision) {
			l.raiseKeyRevision(c.Revision)
		}
		if history != nil {
			c.returned[history.index] = true
		}
	}
}

func (s *shard) verifyScanEnd(c *scan) {
	at := s.sites[c.Site]
	// Changes are visited instead of the map of keys, so that violations come in a fixed order.
	for keyspace := range s.Keyspaces {
		scope := at.model.scopes[Scope{ScopeKeyspace, NewKey(keyspace, 0)}]
		if scope == nil {
			continue
		}
		for _, next := range scope.changes {
			history := next.history
			if (c.returned == nil || !c.returned[history.index]) && history.versions[0].ModRevision == next.revision &&
				history.isRequired(c.Revision) {
				s.addViolation(RuleScanResult, s.getScanSubject(c, history.key), "%v lacks %v", c,
					s.describeItem(history.getItem(history.key, c.Revision)))
			}
		}
	}
	c.isComplete, c.returned = true, nil
}

// verifyScans checks that the site has a final scan, and that its scans agree.
func (s *site) verifyScans() {
	var complete []*scan
	for _, source := range s.shards {
		for _, c := range source.scans {
			if c.Site != s.index || !c.isComplete {
				continue
			}
			if c.Final {
				s.finalRevision = max(s.finalRevision, c.Revision)
			}
			if !s.hasRevision(c.Revision) {
				s.addViolation(RuleUnexplainedRevision, s.getScanSubject(c),
					"%v has a revision that the recorded writes cannot have produced", c)
			} else if c.Final && c.Revision < s.lastLoadRevision {
				s.addViolation(RuleScanResult, s.getScanSubject(c), "%v is final, but lacks %v", c,
					s.describeWrite(s.getObservedState(s.lastLoadRevision).writer))
			}
			// Scans that equal the model can still differ in its uncertain keys.
			for _, other := range complete {
				if other.Revision == c.Revision && other.digest != c.digest {
					s.addViolation(RuleScanResult, s.getScanSubject(c), "%v differs from %v", c, other)
				}
			}
			complete = append(complete, c)
		}
	}
	if s.finalRevision == 0 {
		s.addViolation(RuleScanResult, subject{site: s, time: s.load.end},
			"no cluster has a complete final scan, so no write is known to have survived")
	}
}
