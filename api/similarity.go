package api

import (
	"bytes"
	"encoding/base64"
	"encoding/binary"
	"encoding/json"
)

// Similarity adds Weight * cosine to each score, where the cosine is that of the item's vector in Field and a target.
// Items without that vector never match. Exactly one of To, ToViewer and ToID gives the target.
type Similarity struct {
	Field  string  `json:"field"`
	Weight float64 `json:"weight"` // Positive.
	To     Vector  `json:"to,omitzero"`
	// ToViewer names a vector field of the viewer. If the viewer has none, every cosine is 0.
	ToViewer string `json:"to_viewer,omitzero"`
	// ToID names an item of the collection, which is left out of the hits.
	ToID string `json:"to_id,omitzero"`
	// Exact searches until the page is proven. The shards that the deadline cuts off are missing.
	Exact bool `json:"exact,omitzero"`
}

// Vector is the value of a vector field, or the target of a Similarity. In JSON it is an array of numbers.
type Vector []float32

// Base64 returns the other form that the server accepts. It is a third of the size, and several times faster to parse.
func (v Vector) Base64() string {
	encoded, _ := binary.Append(nil, binary.LittleEndian, []float32(v)) // Every []float32 has a fixed size.
	return base64.StdEncoding.EncodeToString(encoded)
}

// UnmarshalJSON reads an array of numbers, or a result of Base64.
func (v *Vector) UnmarshalJSON(text []byte) error {
	if !bytes.HasPrefix(text, []byte(`"`)) {
		return json.Unmarshal(text, (*[]float32)(v))
	}
	var encoded []byte
	if err := json.Unmarshal(text, &encoded); err != nil {
		return err
	}
	if len(encoded)%4 != 0 {
		return Errorf(CodeInvalidValue, "a vector is the base64 of %d bytes; expected 4 for each float32", len(encoded))
	}
	*v = make(Vector, len(encoded)/4)
	_, err := binary.Decode(encoded, binary.LittleEndian, []float32(*v))
	return err
}

// Vector returns a vector field, which has length 1.
func (f Fields) Vector(name string) Vector { return decodeField[Vector](f[name]) }
