package plan

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"

	"go.yaml.in/yaml/v3"
)

// MaxFileBytes is the size limit of a plan file.
const MaxFileBytes = 1 << 20

// Load reads and validates the plan file at path.
func Load(path string) (*Plan, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, fmt.Errorf("read plan: %w", err)
	}
	defer file.Close()
	data, err := io.ReadAll(io.LimitReader(file, MaxFileBytes+1))
	if err != nil {
		return nil, fmt.Errorf("read plan: %w", err)
	}
	parsed, err := Parse(data)
	if err != nil {
		return nil, fmt.Errorf("plan %s: %w", path, err)
	}
	if parsed.Certs != "" && !filepath.IsAbs(parsed.Certs) {
		parsed.Certs = filepath.Join(filepath.Dir(path), parsed.Certs)
	}
	for index := range parsed.Sites {
		if err := parsed.Sites[index].resolveTLSFiles(filepath.Dir(path)); err != nil {
			return nil, fmt.Errorf("plan %s: %w", path, err)
		}
	}
	return parsed, nil
}

// Parse decodes and validates a plan and fills in its defaults. Errors name a line.
func Parse(data []byte) (*Plan, error) {
	if len(data) > MaxFileBytes {
		return nil, fmt.Errorf("the file exceeds the limit of %d bytes", MaxFileBytes)
	}
	var document yaml.Node
	decoder := yaml.NewDecoder(bytes.NewReader(data))
	if err := decoder.Decode(&document); errors.Is(err, io.EOF) {
		return nil, errors.New("the file is empty")
	} else if err != nil {
		return nil, err
	}
	var extra yaml.Node
	if err := decoder.Decode(&extra); err == nil {
		return nil, fmt.Errorf("line %d: a plan file holds one YAML document", extra.Line)
	} else if !errors.Is(err, io.EOF) {
		return nil, err
	}
	root := document.Content[0]
	if err := cmp.Or(checkVersions(root), CheckIntegerSettings(root)); err != nil {
		return nil, err
	}

	// Node.Decode cannot reject unknown fields, so the text is decoded again.
	var parsed Plan
	decoder = yaml.NewDecoder(bytes.NewReader(data))
	decoder.KnownFields(true)
	if err := decoder.Decode(&parsed); err != nil {
		return nil, describeDecodeError(err)
	}
	if invalid := parsed.findInvalidField(); invalid != nil {
		node, _ := findNode(root, invalid.path...)
		return nil, fmt.Errorf("line %d: %w", node.Line, invalid)
	}
	parsed.Settings = parsed.ApplyDefaults()
	return &parsed, nil
}

var (
	unknownFieldPattern    = regexp.MustCompile(`field (.*) not found in type \S+`)
	invalidDurationPattern = regexp.MustCompile("cannot unmarshal \\S+ `(.*)` into time.Duration")
	invalidNumberPattern   = regexp.MustCompile("cannot unmarshal !!str `(.*)` into (?:int|float)\\d*")
	octalPattern           = regexp.MustCompile(`^\+?0[\d_]`)
)

// describeDecodeError rewrites the decoder's messages for unknown fields, durations and numbers, which name Go types.
func describeDecodeError(err error) error {
	typeError, ok := errors.AsType[*yaml.TypeError](err)
	if !ok {
		return err
	}
	var problems []error
	for _, message := range typeError.Errors {
		message = unknownFieldPattern.ReplaceAllString(message, `unknown field "$1"`)
		message = invalidDurationPattern.ReplaceAllString(message,
			`"$1" is not a duration; expected a number with a unit, such as 0s, 500ms or 5m`)
		message = invalidNumberPattern.ReplaceAllString(message,
			`"$1" is not a number; expected one such as 100 or 2.5, without quotes or a unit`)
		problems = append(problems, errors.New(message))
	}
	return errors.Join(problems...)
}

// checkVersions decodes each cluster version by itself, because the YAML decoder
// reports the error of a text unmarshaler without a line number.
func checkVersions(root *yaml.Node) error {
	sites, found := findNode(root, "sites")
	if !found {
		return nil
	}
	for _, site := range sites.Content {
		for _, role := range []string{"source", "target"} {
			node, found := findNode(site, role, "version")
			if !found {
				continue
			}
			var cluster Cluster
			if err := node.Decode(&cluster.Version); err != nil {
				return fmt.Errorf("line %d: %s.version: %w", node.Line, role, err)
			}
		}
	}
	return nil
}

// CheckIntegerSettings refuses a fraction or a leading 0 in the integer fields of the Settings at path below root.
func CheckIntegerSettings(root *yaml.Node, path ...string) error {
	path = slices.Clip(path)
	return cmp.Or(checkInteger(root, append(path, "retention_bytes")...),
		checkInteger(root, append(path, "pace", "clients_per_second")...))
}

// checkInteger refuses what the YAML decoder would misread: it truncates a fraction, and takes a leading 0 for octal.
func checkInteger(root *yaml.Node, path ...string) error {
	var value float64
	if node, found := resolveField(root, path...); found && node.Decode(&value) == nil &&
		(value != math.Trunc(value) || octalPattern.MatchString(node.Value)) {
		return fmt.Errorf("line %d: %s: expected a whole number without a leading 0, got %q", node.Line,
			fieldPath(path), node.Value)
	}
	return nil
}

// resolveField returns the node that the decoder reads for path, a list of mapping keys. It follows aliases and merge
// keys.
func resolveField(node *yaml.Node, path ...string) (*yaml.Node, bool) {
	for _, key := range path {
		var fields map[string]yaml.Node
		if node.Decode(&fields) != nil {
			return nil, false
		}
		child, found := fields[key]
		if !found {
			return nil, false
		}
		node = cmp.Or(child.Alias, &child)
	}
	return node, true
}

// findNode follows path, a list of mapping keys and sequence indexes, from node.
// If an element is missing it returns the deepest node that exists, and false.
func findNode(node *yaml.Node, path ...string) (*yaml.Node, bool) {
	for _, element := range path {
		var child *yaml.Node
		for index := range node.Content {
			if node.Kind == yaml.SequenceNode && strconv.Itoa(index) == element {
				child = node.Content[index]
			}
			if node.Kind == yaml.MappingNode && index%2 == 1 && node.Content[index-1].Value == element {
				child = node.Content[index]
			}
		}
		if child == nil {
			return node, false
		}
		node = child
	}
	return node, true
}

// Save writes the plan to path.
func (p *Plan) Save(path string) error {
	var text bytes.Buffer
	encoder := yaml.NewEncoder(&text)
	encoder.SetIndent(2)
	if err := errors.Join(encoder.Encode(p), encoder.Close()); err != nil {
		return fmt.Errorf("encode plan: %w", err)
	}
	if err := os.WriteFile(path, text.Bytes(), 0o600); err != nil {
		return fmt.Errorf("write plan: %w", err)
	}
	return nil
}
