package sink

import (
	"bytes"
	"time"

	"github.com/feeddb/feeddb/api"
	"github.com/feeddb/feeddb/client"
	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
)

// Message is one JSON op from a queue.
type Message struct {
	// Time and Key identify the message. Every delivery must have the same, since they give the op its id.
	Time time.Time
	Key  string
	Data []byte

	// Rejection is set by Applier.Apply if the message cannot be applied.
	Rejection *Rejection

	entityID     string
	commutes     bool   // The op only increments.
	op           []byte // Data with an op_id.
	mayBeApplied bool   // An attempt of this delivery had the outcome unknown.
}

// prepareOp sets op and entityID. The op stays text, so that only the router interprets it and no number is rounded.
// An op_id in the message is kept, so that a producer's own repetitions count once too.
func (m *Message) prepareOp() error {
	text := bytes.Trim(m.Data, " \t\r\n")
	if !bytes.HasPrefix(text, []byte("{")) {
		return api.Errorf(api.CodeInvalidJSON, "the message is %.40q; expected a JSON object with one op", m.Data)
	}
	var header struct {
		ID   jsontext.Value `json:"id"`
		OpID jsontext.Value `json:"op_id"`

		Collection       skippedValue   `json:"collection"`
		Increment        skippedValue   `json:"increment"`
		IncrementDecayed skippedValue   `json:"increment_decayed"`
		OtherMembers     jsontext.Value `json:",embed"`
	}
	if err := json.Unmarshal(text, &header); err != nil {
		return api.Errorf(api.CodeInvalidJSON, "%v", err)
	}
	if header.ID == nil {
		return api.Errorf(api.CodeMissingKey, "the message has no key \"id\"; expected a JSON object with one op")
	}
	entityID, err := jsontext.AppendUnquote(nil, header.ID)
	if err != nil {
		return api.Errorf(api.CodeInvalidValue, "id is %.80s; expected a string", header.ID)
	}
	m.entityID, m.commutes, m.op = string(entityID), len(header.OtherMembers) == 0, text
	switch string(header.OpID) {
	case "":
	case "null", `""`:
		text = removeOpID(text)
	default:
		return nil
	}
	opID := client.DeriveOpID(m.Time, m.Key)
	m.op = append(make([]byte, 0, len(text)+len(opID)+len(`"op_id":"",`)), `{"op_id":"`...)
	m.op = append(append(append(m.op, opID...), `",`...), text[1:]...)
	return nil
}

type skippedValue struct{}

func (*skippedValue) UnmarshalJSONFrom(decoder *jsontext.Decoder) error { return decoder.SkipValue() }

// removeOpID takes a valid JSON object, for which neither call can fail.
func removeOpID(text []byte) []byte {
	var members map[string]jsontext.Value
	_ = json.Unmarshal(text, &members)
	delete(members, "op_id")
	text, _ = json.Marshal(members, json.Deterministic(true), jsontext.PreserveRawStrings(true))
	return text
}

// reject records the cause. An expired op may have been applied by an earlier delivery, which the cluster has forgotten.
func (m *Message) reject(cause error) {
	m.Rejection = NewRejection(cause, m.mayBeApplied || client.GetCode(cause) == api.CodeOpIDExpired)
}

// buildBatch returns the ops of prepared messages as one eventual batch.
func buildBatch(messages []*Message) (*client.Batch, error) {
	sizeBytes := len(`{"ops":[]}`)
	for _, message := range messages {
		sizeBytes += len(message.op) + 1
	}
	body := append(make([]byte, 0, sizeBytes), `{"ops":[`...)
	for _, message := range messages {
		body = append(append(body, message.op...), ',')
	}
	batch := &client.Batch{}
	if err := batch.UnmarshalJSON(append(body[:len(body)-1], "]}"...)); client.GetCode(err) != "" {
		return nil, err
	} else if err != nil {
		return nil, api.Errorf(api.CodeInvalidValue, "%v", err)
	}
	batch.Visibility = api.VisibilityEventual
	return batch, nil
}
