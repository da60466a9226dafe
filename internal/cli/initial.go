package cli

import (
	"errors"

	"github.com/feeddb/feeddb/api"
	"github.com/feeddb/feeddb/internal/cli/importer"
	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
)

// parseInitialValues sets the initial values of op from FIELD=VALUE arguments.
func parseInitialValues(op *api.Op, assignments []string, fields map[string]api.Field) error {
	values, err := parseAssignments("--initial", assignments, fields, func(field api.Field, previous any, text string) (any, error) {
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

// initialValue is a member of an op's "initial" in a file. It holds an int64 or an api.DecayedValue.
type initialValue struct{ parsed any }

func (v *initialValue) UnmarshalJSON(text []byte) (err error) {
	var amount int64
	err = json.Unmarshal(text, &amount, json.WithUnmarshalers(integerUnmarshaler))
	v.parsed = amount
	if err != nil {
		v.parsed, err = importer.Format{DecimalSeparator: "."}.ParseDecayedValue(string(text))
	}
	return err
}

// decodeOp accepts every "initial" that the server does, although api.Op.Initial holds only integers.
func decodeOp(decoder *jsontext.Decoder, op *api.Op) error {
	var decoded struct {
		api.Op
		Initial map[string]initialValue `json:"initial"`
	}
	err := json.UnmarshalDecode(decoder, &decoded)
	*op = decoded.Op
	for name, value := range decoded.Initial {
		importer.SetInitialValue(op, name, value.parsed)
	}
	return err
}
