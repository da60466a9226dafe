package config

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/feeddb/feeddb/internal/base/localpath"
	"github.com/spf13/pflag"
	"go.yaml.in/yaml/v4"
)

const (
	configFlagName = "config"
	maxFileSize    = 4 << 20
)

// ReadYAML parses a file of one YAML document and passes its root to decode. Errors name the file.
func ReadYAML(path string, decode func(root *yaml.Node) error) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	data, err := io.ReadAll(io.LimitReader(file, maxFileSize+1))
	if err != nil {
		return err
	}
	root, err := parseDocument(data)
	if err == nil {
		err = decode(root)
	}
	if err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	return nil
}

func parseDocument(data []byte) (root *yaml.Node, err error) {
	if len(data) > maxFileSize {
		return nil, fmt.Errorf("the file exceeds the limit of %d bytes", maxFileSize)
	}
	decoder := yaml.NewDecoder(bytes.NewReader(data))
	for {
		var document yaml.Node
		err := decoder.Decode(&document)
		switch {
		case errors.Is(err, io.EOF) && root == nil:
			return nil, errors.New("the file is empty")
		case errors.Is(err, io.EOF):
			return root, nil
		case err != nil:
			return nil, explainSyntaxError(data, err)
		case len(document.Content) == 0 || isNull(document.Content[0]):
		case root != nil:
			return nil, fmt.Errorf("line %d: a second YAML document; expected one", document.Line)
		default:
			root = document.Content[0]
		}
	}
}

// explainSyntaxError names the characters that pasted text brings along, which the parser's message does not.
func explainSyntaxError(data []byte, err error) error {
	for _, suspect := range []struct{ text, name string }{{"```", "a Markdown code fence"}, {"\u00a0", "a no-break space"}, {"\t", "a tab"}} {
		if before, _, found := bytes.Cut(data, []byte(suspect.text)); found {
			return fmt.Errorf("%w (line %d holds %s)", err, bytes.Count(before, []byte("\n"))+1, suspect.name)
		}
	}
	return err
}

func isNull(node *yaml.Node) bool { return node.ShortTag() == "!!null" }

func resolveAlias(node *yaml.Node) *yaml.Node {
	if node.Kind == yaml.AliasNode {
		return node.Alias
	}
	return node
}

// Decoders maps each key of a YAML mapping, in lower case with hyphens, to the function that reads its value.
type Decoders map[string]func(value *yaml.Node) error

// NormalizeKey returns a key of a mapping in lower case with hyphens.
func NormalizeKey(key string) string {
	return strings.ReplaceAll(strings.ToLower(strings.TrimSpace(key)), "_", "-")
}

// Decode reads a mapping. Keys ignore letter case, and '_' equals '-'. Unknown and repeated keys are errors.
func (d Decoders) Decode(mapping *yaml.Node) error {
	mapping = resolveAlias(mapping)
	if mapping.Kind != yaml.MappingNode {
		return fmt.Errorf("line %d: expected \"key: value\" pairs", mapping.Line)
	}
	firstLines := map[string]int{}
	for pair := range slices.Chunk(mapping.Content, 2) {
		key, name := pair[0], NormalizeKey(pair[0].Value)
		decode, isKnown := d[name]
		if !isKnown {
			return fmt.Errorf("line %d: unknown key %q; the keys are %s", key.Line, key.Value, strings.Join(slices.Sorted(maps.Keys(d)), ", "))
		}
		if firstLine, isRepeated := firstLines[name]; isRepeated {
			return fmt.Errorf("line %d: key %q is already set on line %d", key.Line, key.Value, firstLine)
		}
		firstLines[name] = key.Line
		value := resolveAlias(pair[1])
		if isNull(value) {
			return fmt.Errorf("line %d: key %q has no value", key.Line, key.Value)
		}
		if err := decode(value); err != nil {
			return fmt.Errorf("line %d: %s: %w", key.Line, name, err)
		}
	}
	return nil
}

func decodeText(target *string) func(*yaml.Node) error {
	return func(value *yaml.Node) error {
		value = resolveAlias(value)
		if value.Kind != yaml.ScalarNode {
			return errors.New("expected a single value, not a list or a mapping")
		}
		*target = strings.TrimSpace(value.Value)
		return nil
	}
}

// DecodeList returns a decoder for a YAML list or for comma-separated text.
func DecodeList(target *[]string) func(*yaml.Node) error {
	return func(value *yaml.Node) error {
		elements := []*yaml.Node{value}
		if value.Kind == yaml.SequenceNode {
			elements = value.Content
		}
		for _, element := range elements {
			var text string
			if err := decodeText(&text)(element); err != nil {
				return err
			}
			*target = append(*target, strings.Fields(strings.ReplaceAll(text, ",", " "))...)
		}
		return nil
	}
}

// applyConfigFile sets each flag that the file names and the command line did not set.
func applyConfigFile(flags *pflag.FlagSet, path string) error {
	decoders := Decoders{}
	flags.VisitAll(func(flag *pflag.Flag) {
		if flag.Name != configFlagName && !flag.Hidden {
			decoders[flag.Name] = func(value *yaml.Node) error { return applySetting(flag, value, filepath.Dir(path)) }
		}
	})
	return ReadYAML(path, decoders.Decode)
}

func applySetting(flag *pflag.Flag, value *yaml.Node, baseDirectory string) error {
	if flag.Changed {
		return nil
	}
	if list, isList := flag.Value.(pflag.SliceValue); isList {
		var elements []string
		if err := DecodeList(&elements)(value); err != nil {
			return err
		}
		return list.Replace(elements)
	}
	var text string
	if err := decodeText(&text)(value); err != nil {
		return err
	}
	if _, isPath := flag.Value.(*pathValue); isPath && text != "" && !filepath.IsAbs(text) {
		if err := localpath.Check(text); err != nil {
			return err
		}
		if strings.HasPrefix(text, "~") {
			return fmt.Errorf("path %q starts with '~', which only a shell expands; write the full path", text)
		}
		text = filepath.Join(baseDirectory, text)
	}
	if err := flag.Value.Set(text); err != nil {
		return fmt.Errorf("invalid value %q (the default is written %s): %w", text, flag.DefValue, err)
	}
	return nil
}
