package history

import (
	"testing"

	"github.com/zorvanne/cutover/kv"
)

func TestReservedRevisions(t *testing.T) {
	// The gap is longer than the two writes could account for.
	skipRevisions := func(s *script, reserved ...[2]kv.Revision) {
		s.manifest.Sites[0].ReservedRevisions = reserved
		s.observeEvents(s.alice.putKey(keyA, 2), s.alice.putKey(keyB, 20))
	}
	runScriptCases(t, []scriptCase{
		{"all reserved", nil, func(s *script) { skipRevisions(s, [2]kv.Revision{3, 19}) }},
		{"one is not reserved", []Rule{RuleUnexplainedRevision}, func(s *script) {
			skipRevisions(s, [2]kv.Revision{3, 9}, [2]kv.Revision{11, 19})
		}},
		{"an event in a reserved revision", []Rule{RuleUnexplainedRevision}, func(s *script) {
			s.manifest.Sites[0].ReservedRevisions = [][2]kv.Revision{{3, 3}}
			s.observeEvents(s.alice.putKey(keyA, 2), s.applyDelete(keyA, 3))
		}},
		{"the clusters differ", []Rule{RuleHistoryMismatch}, func(s *script) {
			s.manifest.Violations = []Violation{{Rule: RuleHistoryMismatch}}
		}},
	})
}
