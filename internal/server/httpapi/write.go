package httpapi

import (
	"fmt"
	"slices"
	"strconv"
	"sync"

	"github.com/feeddb/feeddb/api"
	"github.com/feeddb/feeddb/internal/router/routing"
	"github.com/feeddb/feeddb/internal/server/request"
)

var writeParsers = sync.Pool{New: func() any { return new(request.WriteParser) }}

func (s *Server) setTimeHeader(e exchange) {
	if s.Router != nil && s.Router.CheckClock() == nil {
		e.Response.Header.Set(api.HeaderTime, strconv.FormatInt(s.Router.GetClusterTime().UnixMilli(), 10))
	}
}

func (s *Server) handleWrite(e exchange) *api.Error {
	defer s.setTimeHeader(e)
	if err := s.Router.CheckClock(); err != nil {
		return err
	}
	bodyBytes, expires := len(e.PostBody()), e.Request.Header.Peek(api.HeaderExpires)
	expiresAt, _ := request.ParseExpiry(expires) // Parse reports the error.
	s.parkedWrites.recordArrival()
	err := s.Router.AdmitWrite(bodyBytes, expiresAt, e.getCaller())
	s.parkedWrites.wakeReleaser()
	if err != nil {
		return err
	}
	defer s.Router.EndWrite(bodyBytes)
	parser := writeParsers.Get().(*request.WriteParser)
	if bodyBytes <= maxPooledBodyBytes {
		defer writeParsers.Put(parser)
	}
	rules := request.WriteRules{Catalog: e.state.Catalog, Now: s.Router.GetClusterTime(), RetryWindow: s.Router.RetryWindow}
	rules.Expires = expires
	batch, invalidOps, err := parser.Parse(e.PostBody(), rules)
	if len(invalidOps) > 0 {
		e.writeFailures(describeInvalidOps(invalidOps))
		return nil
	} else if err != nil {
		return err
	}
	result, err := s.Router.Write(batch, e.getCaller())
	if err != nil {
		e.writeFailures(describeRefusedBatch(err, len(batch.Ops)))
		return nil
	}
	if len(result.Failures) > 0 {
		e.writeFailures(describeFailedOps(result, len(batch.Ops)))
		return nil
	}
	if len(result.Hidden) > 0 {
		writeBody(e.RequestCtx, nil, appendJSON(takeBuffer(e.RequestCtx), describeAcknowledgedOps(result, len(batch.Ops))))
		return nil
	}
	body := strconv.AppendInt(append(takeBuffer(e.RequestCtx), `{"acknowledged":`...), int64(len(batch.Ops)), 10)
	body = request.AppendToken(append(body, `,"token":"`...), result.Timestamp)
	writeBody(e.RequestCtx, nil, append(body, `","ignored":0}`...))
	return nil
}

func (e exchange) writeFailures(response api.WriteResponse) {
	writeBody(e.RequestCtx, response.Error, appendJSON(takeBuffer(e.RequestCtx), response))
}

func describeInvalidOps(invalidOps []request.InvalidOp) api.WriteResponse {
	response := api.WriteResponse{Error: new(*invalidOps[0].Err)}
	if len(invalidOps) > 1 {
		response.Error.Message += fmt.Sprintf(" (the first of %d invalid ops)", len(invalidOps))
	}
	for _, op := range invalidOps {
		response.Failures = append(response.Failures, api.WriteFailure{Index: op.Index, Outcome: api.OutcomeRefused, Code: op.Err.Code, Message: op.Err.Message})
	}
	return response
}

func describeRefusedBatch(err *api.Error, opCount int) api.WriteResponse {
	response := api.WriteResponse{Error: err}
	for index := range opCount {
		response.Failures = append(response.Failures, api.WriteFailure{Index: index, Outcome: api.OutcomeRefused, Code: err.Code, Retryable: true})
	}
	return response
}

func describeAcknowledgedOps(result routing.WriteResult, opCount int) api.WriteResponse {
	response := api.WriteResponse{Acknowledged: opCount - len(result.Failures), Hidden: result.Hidden}
	if result.Timestamp != 0 {
		response.Token = string(request.AppendToken(nil, result.Timestamp))
	}
	response.Ignored = api.CountIgnored(result.Hidden)
	return response
}

// refusalMessages explains the codes by which a storage node refuses single ops.
var refusalMessages = map[api.Code]string{
	api.CodeLimitExceeded:  fmt.Sprintf("the entity would exceed its limit of %d MiB of field values, or has reached that of %d MiB of sets", api.MaxEntityBytes>>20, api.MaxEntitySetBytes>>20),
	api.CodeMemoryFull:     "a replica of the entity's shard is near its memory limit, and takes no new data; purge entities or add memory",
	api.CodeResendRequired: "the op arrived late, and may overwrite a write that is newer than its op_id; send it again unchanged to apply it",
	api.CodeOpIDEarly:      "this op, or an earlier one on its entity, increments a decayed counter under an op_id or \"at\" that is ahead of the cluster's time; send it again later",
	api.CodeDiskFull:       "a replica of the entity's shard is near its disk limit, and takes no new data; add disk space, bring back or remove any unreachable replica, or purge entities",
}

func describeFailedOps(result routing.WriteResult, opCount int) api.WriteResponse {
	response := describeAcknowledgedOps(result, opCount)
	unknownCount, permanentCount := 0, 0
	for _, failure := range result.Failures {
		outcome, isRetryable := api.OutcomeRefused, failure.Code.IsRetryable()
		if failure.Unknown {
			outcome = api.OutcomeUnknown
			unknownCount++
		} else if !isRetryable {
			permanentCount++
		}
		response.Failures = append(response.Failures, api.WriteFailure{Index: failure.Index, Outcome: outcome, Code: failure.Code, Message: refusalMessages[failure.Code], Retryable: isRetryable})
	}
	first, code := result.Failures[0], api.CodeReplicasUnavailable
	if unknownCount > 0 {
		code = api.CodeOutcomeUnknown
	} else if permanentCount == opCount { // Nothing was applied, so the batch is simply invalid.
		code = first.Code
	} else if slices.Contains(specificRefusals, first.Code) {
		code = first.Code
	}
	response.Error = api.Errorf(code, "of %d ops, %d were refused and %d have an unknown outcome; the first is ops[%d], with %s",
		opCount, len(result.Failures)-unknownCount, unknownCount, first.Index, first.Code)
	if message := refusalMessages[first.Code]; message != "" {
		response.Error.Message += ": " + message
	}
	return response
}

// specificRefusals tell a client more about a refused batch than api.CodeReplicasUnavailable does.
var specificRefusals = []api.Code{api.CodeMemoryFull, api.CodeDiskFull, api.CodeResendRequired, api.CodeOpIDEarly}
