package plan

import (
	"cmp"
	"fmt"
	"maps"
	"reflect"
	"slices"

	"go.yaml.in/yaml/v3"
)

// SitePlan is the part of a plan that applies to one site.
type SitePlan struct {
	Site     `yaml:",inline"`
	Settings `yaml:",inline"`
}

// ListDifferences returns "field: value in p -> value in next" for each field that differs, sorted.
// An omitted field equals its default.
func (p SitePlan) ListDifferences(next SitePlan) []string {
	if reflect.DeepEqual(p, next) {
		return nil // Each status compares the plans, and formatting them takes most of its time.
	}
	before, after := p.formatFields(), next.formatFields()
	paths := slices.AppendSeq(slices.Collect(maps.Keys(before)), maps.Keys(after))
	slices.Sort(paths)
	var differences []string
	for _, path := range slices.Compact(paths) {
		if before[path] != after[path] {
			differences = append(differences,
				fmt.Sprintf("%s: %s -> %s", path, cmp.Or(before[path], "unset"), cmp.Or(after[path], "unset")))
		}
	}
	return differences
}

// formatFields returns each value by its path in the file. It reads the YAML form, so no field can be left out.
func (p SitePlan) formatFields() map[string]string {
	p.Settings = p.ApplyDefaults()
	// The orchestrator neither uses nor stores the pin.
	p.Keyspace = 0
	var root yaml.Node
	if err := root.Encode(p); err != nil {
		return map[string]string{"plan": err.Error()}
	}
	fields := map[string]string{}
	collectFields(fields, nil, &root)
	return fields
}

func collectFields(fields map[string]string, path fieldPath, node *yaml.Node) {
	switch {
	case node.Kind == yaml.ScalarNode:
		fields[path.String()] = node.Value
	case node.Kind == yaml.MappingNode:
		for pair := range slices.Chunk(node.Content, 2) {
			collectFields(fields, path.appendKey(pair[0].Value), pair[1])
		}
	case len(node.Content) > 0 && node.Content[0].Kind == yaml.ScalarNode:
		var values []string
		for _, item := range node.Content {
			values = append(values, item.Value)
		}
		fields[path.String()] = fmt.Sprintf("%q", values)
	default:
		for index, item := range node.Content {
			collectFields(fields, path.appendIndex(index), item)
		}
	}
}
