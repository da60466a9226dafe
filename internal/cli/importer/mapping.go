package importer

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/feeddb/feeddb/api"
)

// maxColumns bounds the distinct keys of a JSON Lines file.
const maxColumns = 10_000

// binding is the use of one column. The zero value skips it.
type binding struct {
	field           string
	fieldType       string
	isID            bool
	isDecayed       bool
	isReference     bool // The column is a keyword that is named like an id.
	hasDecimalComma bool // Some number in the column's first rows has one.
	listStyle
}

// columnMapper matches columns to fields, and converts rows to ops.
type columnMapper struct {
	options  *Options
	fields   map[string]api.Field
	header   []string
	bindings map[string]binding
}

func newColumnMapper(fields map[string]api.Field, header []string, options *Options) (*columnMapper, error) {
	mapper := &columnMapper{options: options, fields: fields, header: header, bindings: map[string]binding{}}
	for column, field := range options.Renames {
		if _, exists := fields[field]; !exists {
			return nil, fmt.Errorf("--rename %s=%s names no field of %q; its fields are %q", column, field, options.Collection, mapper.listFields())
		}
		if header != nil && len(matchNames(column, header)) == 0 {
			return nil, fmt.Errorf("--rename %s=%s names no column; the columns are %.40q", column, field, header)
		}
	}
	if header == nil {
		return mapper, nil
	}
	cells := make([]cell, len(header))
	for index, column := range header {
		cells[index].column = column
	}
	if err := mapper.bindColumns(cells); err != nil {
		return nil, err
	}
	return mapper, mapper.checkColumns(cells)
}

func (m *columnMapper) listFields() []string { return slices.Sorted(maps.Keys(m.fields)) }

// matchNames returns name if it is among candidates, and otherwise its other spellings among them.
func matchNames(name string, candidates []string) []string {
	if slices.Contains(candidates, name) {
		return []string{name}
	}
	normalized := normalizeName(name)
	return slices.DeleteFunc(slices.Clone(candidates), func(candidate string) bool { return normalizeName(candidate) != normalized })
}

// isColumnFor reports whether column supplies the given name. An exact spelling in header excludes all others.
func isColumnFor(name, column string, header []string) bool {
	return column == name || (normalizeName(column) == normalizeName(name) && !slices.Contains(header, name))
}

// bindColumns sets the binding of each cell. Beside api.ExportIDKey, a column named like "id" is only a field.
func (m *columnMapper) bindColumns(cells []cell) (err error) {
	hasExportID := false
	for index := range cells {
		use, isBound := m.bindings[cells[index].column]
		if !isBound {
			use, err = m.addBinding(cells[index].column)
			if err != nil {
				return err
			}
		}
		cells[index].binding, hasExportID = use, hasExportID || cells[index].column == api.ExportIDKey && use.isID
	}
	for index := 0; hasExportID && index < len(cells); index++ {
		cells[index].isID = cells[index].column == api.ExportIDKey
	}
	return nil
}

func (m *columnMapper) addBinding(column string) (binding, error) {
	if len(m.bindings) == maxColumns {
		return binding{}, fmt.Errorf("column %.80q exceeds the limit of %d distinct columns", column, maxColumns)
	}
	column = strings.Clone(column) // It is kept, and may be part of a long line.
	field, err := m.findField(column)
	if err != nil {
		return binding{}, err
	}
	use := binding{field: field, fieldType: m.fields[field].Type, isID: isColumnFor(m.options.IDColumn, column, m.header)}
	use.isDecayed = use.fieldType == "counter" && m.fields[field].HalfLife != ""
	use.isReference = use.fieldType == "keyword" && idNamePattern.MatchString(splitWords(column))
	m.bindings[column] = use
	if use == (binding{}) && column != api.ExportVisibleKey {
		m.options.OnSkippedColumn(column)
	}
	return use, nil
}

func (m *columnMapper) findField(column string) (string, error) {
	for renamedColumn, field := range m.options.Renames {
		if isColumnFor(renamedColumn, column, m.header) {
			return field, nil
		}
	}
	if column == api.ExportIDKey || column == api.ExportVisibleKey {
		return "", nil
	}
	matches := matchNames(column, m.listFields())
	if len(matches) > 1 {
		return "", fmt.Errorf("column %q matches the fields %q; choose one with --rename", column, matches)
	}
	if len(matches) == 0 || !isColumnFor(matches[0], column, m.header) || slices.Contains(slices.Collect(maps.Values(m.options.Renames)), matches[0]) {
		return "", nil
	}
	return matches[0], nil
}

// checkColumns verifies that some field has a column, and that no field and no id has two.
func (m *columnMapper) checkColumns(cells []cell) error {
	idColumn, hasField := "", false
	for index := range cells {
		input := &cells[index]
		if input.isID && idColumn != "" {
			return fmt.Errorf("the columns %q and %q both match the id column", idColumn, input.column)
		}
		if input.isID {
			idColumn = input.column
		}
		for otherIndex := 0; input.field != "" && otherIndex < index; otherIndex++ {
			if other := &cells[otherIndex]; other.field == input.field {
				return fmt.Errorf("the columns %q and %q both match the field %q", other.column, input.column, input.field)
			}
		}
		hasField = hasField || input.field != "" || input.column == api.ExportVisibleKey
	}
	if !hasField {
		return fmt.Errorf("no column matches a field of %q; its fields are %q", m.options.Collection, m.listFields())
	}
	return nil
}

// observeNotations records how each column spells lists and numbers in the bound rows of the sample, which must then be bound again.
func (m *columnMapper) observeNotations(sample []row) {
	for _, input := range sample {
		for _, value := range input.cells {
			if value.kind == cellJSONValue {
				continue
			}
			use, text := m.bindings[value.column], strings.TrimSpace(value.text)
			switch value.fieldType {
			case "keywords", "set":
				use.observeValue(text)
			case "number", "counter":
				use.hasDecimalComma = use.hasDecimalComma || decimalCommaPattern.MatchString(text)
			}
			m.bindings[value.column] = use
		}
	}
}

func (m *columnMapper) bindRows(rows []row) error {
	for _, input := range rows {
		if err := m.bindColumns(input.cells); err != nil {
			return err
		}
	}
	return nil
}

// ValueError is the cause of a row that is refused for one of its cells.
type ValueError struct {
	Column, Text string
	Cause        error
}

func (e *ValueError) Error() string {
	return fmt.Sprintf("column %q is %.80q: %v", e.Column, e.Text, e.Cause)
}

// convertRow returns the op for a row whose columns are bound. It is safe for concurrent use.
func (m *columnMapper) convertRow(input row) (api.Op, error) {
	op := api.Op{Collection: m.options.Collection}
	if input.syntaxError != nil {
		return op, input.syntaxError
	}
	var firstError error
	if m.header == nil {
		firstError = m.checkColumns(input.cells)
	}
	for _, value := range input.cells {
		if err := m.addCell(&op, value); err != nil && firstError == nil {
			firstError = &ValueError{value.column, value.text, err}
		}
	}
	if op.ID == "" {
		return op, cmp.Or(firstError, fmt.Errorf("the id column %q is empty or absent; fill it in, or name another with --id-column", m.options.IDColumn))
	}
	if m.header != nil && isTotalsRow(&op) {
		return op, fmt.Errorf("id %q with only numbers beside it is a spreadsheet's totals row", op.ID)
	}
	return op, firstError
}

func (m *columnMapper) addCell(op *api.Op, input cell) error {
	if err := input.checkBackslashes(); err != nil {
		return err
	}
	use := input.binding
	if use.isID {
		if _, err := m.options.parseCell("keyword", input); err != nil {
			return err
		}
		if !input.isQuoted || input.text != nullMarker && strings.TrimSpace(input.text) != "" {
			op.ID = input.text
		}
	}
	if use.isID || use.isReference {
		if err := checkIdentifier(input); err != nil {
			return err
		}
	}
	if use.field == "" {
		return nil
	}
	if use.isDecayed {
		return m.addDecayedCell(op, input)
	}
	if use.fieldType == "weights" {
		return m.addWeightsCell(op, input)
	}
	if use.fieldType == "vector" {
		return m.addVectorCell(op, input)
	}
	value, err := m.options.parseCell(use.fieldType, input)
	switch {
	case err != nil && isMissingMarker(input.text):
		return fmt.Errorf("%w; leave a missing value empty", err)
	case err != nil:
		return err
	case input.kind != cellJSONString && isRoundedNumber(input.text) && slices.Contains([]string{"keyword", "keywords", "set"}, use.fieldType):
		return errRoundedNumber
	case use.fieldType != "counter" && use.fieldType != "set":
		putEntry(&op.Set, use.field, value)
	case value == nil:
	case use.fieldType == "counter":
		putEntry(&op.Initial, use.field, value.(int64))
	case len(value.([]string)) > 0:
		putEntry(&op.Add, use.field, value.([]string))
	}
	return nil
}

func putEntry[T any](entries *map[string]T, key string, value T) {
	if *entries == nil {
		*entries = map[string]T{}
	}
	(*entries)[key] = value
}

var totalsLabels = []string{"total", "totals", "total:", "grand total", "sum"}

// isTotalsRow reports whether op has a label for an id, and sets only numbers.
// A label in lower case may be a tag, so its row must also leave a register empty.
func isTotalsRow(op *api.Op) bool {
	if !slices.ContainsFunc(totalsLabels, func(label string) bool { return strings.EqualFold(label, op.ID) }) {
		return false
	}
	for _, value := range op.Set {
		if _, isNumber := value.(float64); value != nil && !isNumber {
			return false
		}
	}
	return len(op.Add)+len(op.InitialWeights) == 0 && (op.ID != strings.ToLower(op.ID) || slices.Contains(slices.Collect(maps.Values(op.Set)), nil))
}
