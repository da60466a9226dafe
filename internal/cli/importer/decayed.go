package importer

import (
	"errors"
	"fmt"
	"math"
	"strings"
	"time"

	"github.com/feeddb/feeddb/api"
	"github.com/go-json-experiment/json"
)

var errNotDecayedValue = errors.New(`expected a number, or an object such as {"value": 12.5, "at": "2027-01-31T08:00:00Z"}`)

// ParseDecayedValue is ParseValue for a decayed counter.
func (f Format) ParseDecayedValue(text string) (any, error) {
	return f.parseDecayedCell(cell{text: text, kind: cellText})
}

// SetInitialValue adds a result of ParseValue to op as the initial value of a counter or of weights. nil is 0.
func SetInitialValue(op *api.Op, field string, value any) {
	if decayed, isDecayed := value.(api.DecayedValue); isDecayed {
		putEntry(&op.InitialDecayed, field, decayed)
		return
	}
	if weights, isWeights := value.(api.Weights); isWeights {
		putEntry(&op.InitialWeights, field, weights)
		return
	}
	amount, _ := value.(int64)
	putEntry(&op.Initial, field, amount)
}

// parseDecayedCell returns nil for an absent value, and otherwise an api.DecayedValue.
func (f Format) parseDecayedCell(input cell) (any, error) {
	if !strings.HasPrefix(strings.TrimSpace(input.text), "{") {
		if count, err := f.parseCell("counter", input); count != nil && err == nil {
			return api.DecayedValue{Value: float64(count.(int64))}, nil // As in any counter, 1,234 is an integer.
		}
		number, err := f.parseCell("number", input)
		if number == nil || err != nil {
			return nil, err
		}
		return api.DecayedValue{Value: number.(float64)}, nil
	}
	value := api.DecayedValue{Value: math.NaN()}
	if json.Unmarshal([]byte(input.text), &value, json.RejectUnknownMembers(true)) != nil || math.IsNaN(value.Value) {
		return nil, errNotDecayedValue
	}
	return value, nil
}

func (m *columnMapper) addDecayedCell(op *api.Op, input cell) error {
	if _, err := m.options.parseCell("counter", input); errors.Is(err, errAmbiguousNumber) {
		return err
	}
	value, err := m.options.parseDecayedCell(input)
	if value != nil {
		SetInitialValue(op, input.field, value)
	}
	return err
}

// decayValue returns written at the time of counter's lookup.
func (m *columnMapper) decayValue(written api.DecayedValue, counter api.IncrementedCounter) (float64, error) {
	halfLife, err := time.ParseDuration(m.fields[counter.Field].HalfLife)
	if err != nil || written.At.IsZero() {
		return written.Value, err
	}
	return written.Value * math.Exp2(float64(written.At.Sub(counter.Decayed.At))/float64(halfLife)), nil
}

// checkDecayedCounter returns an error if op would change the initial value of counter by more than its accuracy.
func (m *columnMapper) checkDecayedCounter(op *api.Op, counter api.IncrementedCounter) error {
	const accuracy = 1e-3
	written, isInRow := op.InitialDecayed[counter.Field]
	if !isInRow {
		return nil
	}
	parts := counter.Decayed
	value, err := m.decayValue(written, counter)
	if err != nil {
		return err
	}
	if tolerance := accuracy * math.Abs(value); math.Abs(parts.Increments) <= tolerance || math.Abs(value-parts.Initial) <= tolerance {
		return nil
	}
	return fmt.Errorf("has the present value %.6g for the counter %q, which has the initial value %.6g and increments of %.6g", value, counter.Field, parts.Initial, parts.Increments)
}
