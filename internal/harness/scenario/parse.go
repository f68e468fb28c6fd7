package scenario

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"regexp"

	"go.yaml.in/yaml/v3"

	"github.com/zorvanne/cutover/internal/plan"
)

const (
	maxFileBytes = 4 << 20
	// maxCount bounds every count, before and after scaling.
	maxCount = 1_000_000_000
)

// Load reads and validates the scenario file at path.
func Load(path string) (*Scenario, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	data, err := io.ReadAll(io.LimitReader(file, maxFileBytes+1))
	if err != nil {
		return nil, err
	}
	if len(data) > maxFileBytes {
		return nil, fmt.Errorf("scenario %s is larger than %d bytes", path, maxFileBytes)
	}
	parsed, err := Parse(data)
	if err != nil {
		return nil, fmt.Errorf("scenario %s: %w", path, err)
	}
	return parsed, nil
}

var unknownFieldPattern = regexp.MustCompile(`field (.*) not found in type \w+\.(\w+)`)

// Parse validates one YAML document and fills in the defaults. Each error names its line.
func Parse(data []byte) (*Scenario, error) {
	var parsed Scenario
	decoder := yaml.NewDecoder(bytes.NewReader(data))
	decoder.KnownFields(true)
	if err := decoder.Decode(&parsed); err != nil {
		return nil, describeDecodeError(err)
	}
	var extra yaml.Node
	if err := decoder.Decode(&extra); err == nil {
		return nil, fmt.Errorf("line %d: expected one YAML document, found a second", extra.Line)
	} else if !errors.Is(err, io.EOF) {
		return nil, err
	}
	// The node tree supplies what the structs lose: line numbers, map order and absent fields.
	var document yaml.Node
	if err := yaml.Unmarshal(data, &document); err != nil {
		return nil, err
	}
	if err := plan.CheckIntegerSettings(document.Content[0], "plan"); err != nil {
		return nil, err
	}
	var problems []error
	parsed.validate(cursor{node: document.Content[0], line: document.Line, problems: &problems})
	if len(problems) > 0 {
		return nil, errors.Join(problems...)
	}
	return &parsed, nil
}

func describeDecodeError(err error) error {
	if errors.Is(err, io.EOF) {
		return errors.New("the file is empty")
	}
	typeError, ok := errors.AsType[*yaml.TypeError](err)
	if !ok {
		return err
	}
	var problems []error
	for _, message := range typeError.Errors {
		problems = append(problems,
			errors.New(unknownFieldPattern.ReplaceAllString(message, `unknown field "$1" in $2`)))
	}
	return errors.Join(problems...)
}

// Count is a whole number that is not negative.
type Count int

// UnmarshalYAML refuses fractions, which the YAML library would truncate.
func (c *Count) UnmarshalYAML(node *yaml.Node) error {
	var value float64
	if err := node.Decode(&value); err != nil || value != math.Trunc(value) || value < 0 || value > maxCount {
		return &yaml.TypeError{Errors: []string{
			fmt.Sprintf("line %d: expected a whole number from 0 to %d, got %q", node.Line, maxCount, node.Value),
		}}
	}
	*c = Count(value)
	return nil
}

// UnmarshalYAML accepts a number or [min, max].
func (o *Offset) UnmarshalYAML(node *yaml.Node) error {
	var bounds []Seconds
	if node.Decode(&bounds) == nil && len(bounds) == 2 {
		o.Min, o.Max = bounds[0], bounds[1]
		return nil
	}
	if node.Decode(&o.Min) != nil {
		return &yaml.TypeError{
			Errors: []string{fmt.Sprintf("line %d: offset_s must be a number or [min, max]", node.Line)},
		}
	}
	o.Max = o.Min
	return nil
}

func checkScale(s *Scenario, factor float64) error {
	if !(factor > 0) || math.IsInf(factor, 0) {
		return fmt.Errorf("scale must be a finite number above 0, got %v", factor)
	}
	largest := Count(0)
	for _, keyspace := range s.Keyspaces {
		largest = max(largest, keyspace.KeyCount, keyspace.PrefixCount)
	}
	for _, group := range s.Groups {
		largest = max(largest, group.ClientCount, Count(group.GetLeaseCount()))
		for _, watch := range group.Watches {
			largest = max(largest, watch.WatchCount)
		}
	}
	for _, step := range s.Steps {
		for _, event := range step.Events {
			largest = max(largest, event.CoreCount)
		}
	}
	if float64(largest)*factor > maxCount {
		return fmt.Errorf("scale %v raises a count of %d above the limit of %d", factor, largest, maxCount)
	}
	return nil
}
