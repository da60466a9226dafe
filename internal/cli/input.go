package cli

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"

	"github.com/feeddb/feeddb/api"
	"github.com/feeddb/feeddb/internal/cli/importer"
	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
	"github.com/spf13/cobra"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// openInput opens a file, or standard input for "-". Reads fail once the command is cancelled.
func openInput(command *cobra.Command, path string) (input *cancellableReader, err error) {
	input = &cancellableReader{ReadCloser: io.NopCloser(command.InOrStdin()), ctx: command.Context()}
	if path != "-" {
		input.ReadCloser, err = openUntilCancelled(input.ctx, path, os.O_RDONLY)
	}
	return input, err
}

func describeInput(path string) string {
	if path == "-" {
		return "standard input"
	}
	return path
}

// fileValue is a top-level JSON value and the line on which it starts.
type fileValue struct {
	jsontext.Value
	line int
}

// readJSONValues returns the top-level values of a file; there is at least one. It skips comment lines.
func readJSONValues(command *cobra.Command, path string) ([]fileValue, error) {
	input, err := openInput(command, path)
	if err != nil {
		return nil, err
	}
	defer input.Close()
	path = describeInput(path)
	text, err := io.ReadAll(io.LimitReader(transform.NewReader(input, unicode.BOMOverride(transform.Nop)), api.MaxBodyBytes+1))
	switch {
	case err != nil:
		return nil, err
	case len(text) > api.MaxBodyBytes:
		return nil, fmt.Errorf("%s exceeds the limit of %d bytes", path, api.MaxBodyBytes)
	}
	for line := range bytes.FieldsFuncSeq(text, func(character rune) bool { return character == '\n' || character == '\r' }) {
		if importer.IsCommentLine(line) {
			copy(line, bytes.Repeat([]byte(" "), len(line)))
		}
	}
	if len(bytes.TrimSpace(text)) == 0 {
		return nil, fmt.Errorf("%s is empty; expected JSON", path)
	}
	var values []fileValue
	line, previousStart := 1, 0
	for decoder := jsontext.NewDecoder(bytes.NewReader(text)); ; {
		value, err := decoder.ReadValue()
		if err == io.EOF {
			return values, nil
		}
		if err != nil {
			return nil, describeSyntaxError(path, text, err)
		}
		start := int(decoder.InputOffset()) - len(value)
		line, previousStart = line+bytes.Count(text[previousStart:start], []byte("\n")), start
		values = append(values, fileValue{value.Clone(), line})
	}
}

func describeSyntaxError(path string, text []byte, err error) error {
	offset := len(text)
	if syntaxError, ok := errors.AsType[*jsontext.SyntacticError](err); ok {
		offset, err = min(offset, int(syntaxError.ByteOffset)), syntaxError.Err
	}
	rest, _, _ := bytes.Cut(text[offset:], []byte("\n"))
	return fmt.Errorf("%s is not valid JSON: line %d at %.30q: %w", path, 1+bytes.Count(text[:offset], []byte("\n")), rest, err)
}

// readJSONFile returns the only value of a file.
func readJSONFile(command *cobra.Command, path string) (jsontext.Value, error) {
	values, err := readJSONValues(command, path)
	if err != nil {
		return nil, err
	}
	if len(values) > 1 {
		return nil, fmt.Errorf("%s has %d JSON values; expected one", describeInput(path), len(values))
	}
	return values[0].Value, nil
}

// rawValueUnmarshaler keeps each value of type any as JSON text, so that no integer is rounded.
var rawValueUnmarshaler = json.UnmarshalFunc(func(text []byte, value *any) error {
	*value = jsontext.Value(text).Clone()
	return nil
})

// integerUnmarshaler accepts every JSON number that is exactly an int64, such as 1200.0.
var integerUnmarshaler = json.UnmarshalFunc(func(text []byte, value *int64) error {
	parsed, err := importer.Format{DecimalSeparator: "."}.ParseValue(api.Field{Type: "counter"}, string(text))
	*value, _ = parsed.(int64)
	return err
})

// stringsUnmarshaler refuses a null element, which would become the empty string.
var stringsUnmarshaler = json.UnmarshalFunc(func(text []byte, values *[]string) error {
	var elements []*string
	if json.Unmarshal(text, &elements) == nil && slices.Contains(elements, nil) {
		return errors.New("an element is null")
	}
	return wrapDecodingError(json.Unmarshal(text, values))
})

// wrapDecodingError hides the offset in a nested value's *json.SemanticError, so that the decoder adds the value's own.
func wrapDecodingError(err error) error {
	if err == nil {
		return nil
	}
	return errors.New(err.Error())
}

// decayedUnmarshaler refuses an object without "value", which would become 0.
var decayedUnmarshaler = json.UnmarshalFunc(func(text []byte, value *api.DecayedValue) error {
	if string(text) == "null" { // As over HTTP, it is the default, 0.
		return nil
	}
	parsed, err := importer.Format{DecimalSeparator: "."}.ParseDecayedValue(string(text))
	*value, _ = parsed.(api.DecayedValue)
	return err
})

var requestUnmarshalers = json.WithUnmarshalers(json.JoinUnmarshalers(rawValueUnmarshaler, integerUnmarshaler, stringsUnmarshaler, decayedUnmarshaler, weightMapUnmarshaler, json.UnmarshalFromFunc(decodeOp)))

// decodeRequest decodes value into an api type, and refuses unknown keys as the server does.
func decodeRequest(value jsontext.Value, request any) error {
	err := json.Unmarshal(value, request, json.RejectUnknownMembers(true), requestUnmarshalers)
	mismatch, isMismatch := errors.AsType[*json.SemanticError](err)
	switch {
	case !isMismatch:
		return err
	case errors.Is(err, json.ErrUnknownName):
		return api.Errorf(api.CodeUnknownField, "%q is not a known key", mismatch.JSONPointer)
	default:
		actual, _ := jsontext.NewDecoder(bytes.NewReader(value[mismatch.ByteOffset:])).ReadValue()
		return api.Errorf(api.CodeInvalidValue, "%q is %.80s; expected the type %s", mismatch.JSONPointer, actual, strings.TrimPrefix(mismatch.GoType.String(), "*"))
	}
}
