package scenario

import (
	"fmt"
	"slices"
	"strings"

	"go.yaml.in/yaml/v3"
)

// maxNumber bounds durations, rates and weights, so that no conversion overflows.
const maxNumber = 1e9

// cursor is a position in the document. It follows aliases and merge keys, and
// collects validation errors with their line and path.
type cursor struct {
	// node is nil for an absent field; line is then the line of its parent.
	node     *yaml.Node
	line     int
	path     string
	problems *[]error
}

func resolveAlias(node *yaml.Node) *yaml.Node {
	if node != nil && node.Kind == yaml.AliasNode {
		return node.Alias
	}
	return node
}

// listPairs returns the key and value nodes of a mapping in file order. An
// explicit key overrides a merged one.
func listPairs(mapping *yaml.Node) [][2]*yaml.Node {
	mapping = resolveAlias(mapping)
	if mapping == nil || mapping.Kind != yaml.MappingNode {
		return nil
	}
	var pairs [][2]*yaml.Node
	indexes := map[string]int{}
	addPair := func(pair [2]*yaml.Node, overrides bool) {
		if index, found := indexes[pair[0].Value]; !found {
			indexes[pair[0].Value] = len(pairs)
			pairs = append(pairs, pair)
		} else if overrides {
			pairs[index] = pair
		}
	}
	for i := 0; i+1 < len(mapping.Content); i += 2 {
		key, value := resolveAlias(mapping.Content[i]), mapping.Content[i+1]
		if key.ShortTag() != "!!merge" {
			addPair([2]*yaml.Node{key, value}, true)
			continue
		}
		sources := []*yaml.Node{value}
		if value.Kind == yaml.SequenceNode {
			sources = value.Content
		}
		for _, source := range sources {
			for _, pair := range listPairs(source) {
				addPair(pair, false)
			}
		}
	}
	return pairs
}

func (c cursor) listKeys() []string {
	var keys []string
	for _, pair := range listPairs(c.node) {
		keys = append(keys, pair[0].Value)
	}
	return keys
}

func (c cursor) getField(name string) cursor {
	field := cursor{line: c.line, path: strings.TrimPrefix(c.path+"."+name, "."), problems: c.problems}
	for _, pair := range listPairs(c.node) {
		if pair[0].Value == name {
			field.node, field.line = resolveAlias(pair[1]), pair[0].Line
		}
	}
	return field
}

// getItems returns the elements of a sequence. The YAML library drops null
// elements when it decodes, so they are reported and dropped here too.
func (c cursor) getItems() []cursor {
	if !c.isPresent() {
		return nil
	}
	var items []cursor
	for index, node := range c.node.Content {
		item := cursor{
			node: resolveAlias(node), line: node.Line, path: fmt.Sprintf("%s[%d]", c.path, index), problems: c.problems,
		}
		if item.checkPresent() {
			items = append(items, item)
		}
	}
	return items
}

func (c cursor) isPresent() bool { return c.node != nil && c.node.ShortTag() != "!!null" }

// check records an error unless condition holds, and returns condition.
func (c cursor) check(condition bool, format string, arguments ...any) bool {
	if !condition {
		*c.problems = append(*c.problems,
			fmt.Errorf("line %d: %s %s", c.line, c.path, fmt.Sprintf(format, arguments...)))
	}
	return condition
}

func (c cursor) checkPresent() bool { return c.check(c.isPresent(), "is required") }

func (c cursor) checkNotNegative(value float64) {
	c.check(value >= 0 && value <= maxNumber, "must be from 0 to %g, got %v", maxNumber, value)
}

func (c cursor) checkPositive(value float64) {
	if c.checkPresent() {
		c.check(value > 0 && value <= maxNumber, "must be above 0 and at most %g, got %v", maxNumber, value)
	}
}

// checkUnused refuses a value that the action or type named by owner would ignore.
func (c cursor) checkUnused(isDefault bool, owner any) {
	c.check(isDefault, "does not apply to %v", owner)
}

func checkOneOf[T ~string](c cursor, value T, allowed ...T) bool {
	return c.checkPresent() && c.check(slices.Contains(allowed, value), "must be one of %v, got %q", allowed, value)
}

// setDefault stores fallback if the field is absent.
func setDefault[T any](c cursor, field *T, fallback T) {
	if !c.isPresent() {
		*field = fallback
	}
}
