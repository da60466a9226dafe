package cli

import (
	"errors"
	"fmt"
	"strings"

	"github.com/feeddb/feeddb/api"
	"github.com/feeddb/feeddb/internal/cli/importer"
	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
)

// parseInitialValues sets the initial values of op from FIELD=VALUE arguments.
func parseInitialValues(op *api.Op, assignments []string, fields map[string]api.Field) error {
	values, err := parseAssignments("--initial", assignments, fields, func(field api.Field, previous any, text string) (any, error) {
		if field.Type == "weights" {
			return parseWeightsValue(previous, text)
		}
		if field.HalfLife == "" {
			amount, _ := previous.(int64)
			return parseAmount(field, amount, text)
		}
		if previous != nil {
			return nil, errors.New("expected one value for the field")
		}
		return importer.Format{}.ParseDecayedValue(text)
	})
	for name, value := range values {
		importer.SetInitialValue(op, name, value)
	}
	return err
}

// parseIncrements sets the increments of op from FIELD=VALUE arguments.
func parseIncrements(op *api.Op, assignments []string, fields map[string]api.Field) error {
	values, err := parseAssignments("--increment", assignments, fields, func(field api.Field, previous incrementValue, text string) (incrementValue, error) {
		if field.Type == "weights" {
			return previous, errors.New("a weights field takes --increment-weights")
		}
		if previous != (incrementValue{}) {
			return previous, errors.New("expected one value for the field")
		}
		if field.HalfLife != "" && strings.HasPrefix(strings.TrimSpace(text), "{") {
			var value incrementValue
			err := value.UnmarshalJSON([]byte(text))
			return value, err
		}
		amount, err := parseAmount(field, 0, text)
		return incrementValue{amount: amount}, err
	})
	setIncrements(op, values)
	return err
}

// incrementValue is a member of an op's "increment": an integer, or a decayed counter's value at a past time.
type incrementValue struct {
	amount  int64
	decayed *api.DecayedValue
}

func (v *incrementValue) UnmarshalJSON(text []byte) error {
	if jsontext.Value(text).Kind() != '{' {
		return json.Unmarshal(text, &v.amount, json.WithUnmarshalers(integerUnmarshaler))
	}
	v.decayed = new(api.DecayedValue)
	return wrapDecodingError(json.Unmarshal(text, v.decayed, json.WithUnmarshalers(decayedUnmarshaler)))
}

func setIncrements(op *api.Op, values map[string]incrementValue) {
	for name, value := range values {
		if value.decayed != nil {
			op.IncrementDecayed = setMember(op.IncrementDecayed, name, *value.decayed)
		} else {
			op.Increment = setMember(op.Increment, name, value.amount)
		}
	}
}

// setMember allocates members if it is nil.
func setMember[T any](members map[string]T, name string, value T) map[string]T {
	if members == nil {
		members = map[string]T{}
	}
	members[name] = value
	return members
}

// initialValue is a member of an op's "initial" in a file. It holds an int64, an api.DecayedValue or an api.Weights.
type initialValue struct{ parsed any }

func (v *initialValue) UnmarshalJSON(text []byte) (err error) {
	var amount int64
	if string(text) != "null" { // As over HTTP, null is the default, 0.
		err = json.Unmarshal(text, &amount, json.WithUnmarshalers(integerUnmarshaler))
	}
	v.parsed = amount
	if err != nil {
		v.parsed, err = importer.Format{DecimalSeparator: "."}.ParseDecayedValue(string(text))
	}
	// A weights field whose only key is "value" is sent as {"value": N} by either type.
	if weights, weightsErr := importer.ParseWeights(text); err != nil && weightsErr == nil {
		v.parsed, err = weights, nil
	}
	return err
}

// decodeOp accepts every "initial" and "increment" that the server does, although api.Op.Initial and api.Op.Increment hold only integers.
func decodeOp(decoder *jsontext.Decoder, op *api.Op) error {
	var decoded struct {
		api.Op
		Initial   map[string]initialValue   `json:"initial"`
		Increment map[string]incrementValue `json:"increment"`
	}
	err := json.UnmarshalDecode(decoder, &decoded)
	*op = decoded.Op
	for name := range op.IncrementDecayed {
		if _, exists := decoded.Increment[name]; exists && err == nil {
			err = fmt.Errorf("%q is in both increment and increment_decayed", name)
		}
	}
	setIncrements(op, decoded.Increment)
	for name, value := range decoded.Initial {
		importer.SetInitialValue(op, name, value.parsed)
	}
	return err
}
