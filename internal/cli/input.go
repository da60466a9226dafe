package cli

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"

	"github.com/feeddb/feeddb/api"
	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
	"github.com/spf13/cobra"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// openInput opens a file, or standard input for "-".
func openInput(command *cobra.Command, path string) (io.ReadCloser, error) {
	if path == "-" {
		return io.NopCloser(command.InOrStdin()), nil
	}
	return os.Open(path)
}

func describeInput(path string) string {
	if path == "-" {
		return "standard input"
	}
	return path
}

// readJSONValues returns the top-level values of a file; there is at least one.
func readJSONValues(command *cobra.Command, path string) ([]jsontext.Value, error) {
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
	case len(bytes.TrimSpace(text)) == 0:
		return nil, fmt.Errorf("%s is empty; expected JSON", path)
	}
	var values []jsontext.Value
	for decoder := jsontext.NewDecoder(bytes.NewReader(text)); ; {
		value, err := decoder.ReadValue()
		if err == io.EOF {
			return values, nil
		}
		if err != nil {
			return nil, describeSyntaxError(path, text, err)
		}
		values = append(values, value.Clone())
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
	return values[0], nil
}

// rawValueUnmarshaler keeps each value of type any as JSON text, so that no integer is rounded.
var rawValueUnmarshaler = json.UnmarshalFunc(func(text []byte, value *any) error {
	*value = jsontext.Value(text).Clone()
	return nil
})

// decodeRequest decodes value into an api type, and refuses unknown keys as the server does.
func decodeRequest(value jsontext.Value, request any) error {
	err := json.Unmarshal(value, request, json.RejectUnknownMembers(true), json.WithUnmarshalers(rawValueUnmarshaler))
	mismatch, isMismatch := errors.AsType[*json.SemanticError](err)
	switch {
	case !isMismatch:
		return err
	case errors.Is(err, json.ErrUnknownName):
		return api.Errorf(api.CodeUnknownField, "%q is not a known key", mismatch.JSONPointer)
	default:
		actual, _ := jsontext.NewDecoder(bytes.NewReader(value[mismatch.ByteOffset:])).ReadValue()
		return api.Errorf(api.CodeInvalidValue, "%q is %.80s; expected the type %s", mismatch.JSONPointer, actual, mismatch.GoType)
	}
}
