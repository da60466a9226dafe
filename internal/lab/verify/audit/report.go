package audit

import (
	"fmt"
	"io"
	"strings"
	"text/tabwriter"
	"time"
)

// Check identifies one promise. docs/verifier.md defines each.
type Check string

// Safety checks hold however slow the machine is.
const (
	Durability         Check = "durability"
	Freshness          Check = "freshness"
	LagBound           Check = "lag_bound"
	ExactlyOnce        Check = "exactly_once"
	RefusedOps         Check = "refused_ops"
	RefusalCause       Check = "refusal_cause"
	Atomicity          Check = "atomicity"
	WriteOrder         Check = "write_order"
	Deletion           Check = "deletion"
	Expiry             Check = "expiry"
	Retention          Check = "retention"
	CollectionDeletion Check = "collection_deletion"
	MissingHits        Check = "missing_hits"
	AnswerFormat       Check = "answer_format"
	Ranking            Check = "ranking"
	Counts             Check = "counts"
	Omissions          Check = "omissions"
	Weights            Check = "weights"
	Similarity         Check = "similarity"
	Agreement          Check = "agreement"
	SchemaFork         Check = "schema_fork"
	SchemaRefusal      Check = "schema_refusal"
	Recovery           Check = "recovery"
)

// Timing checks can also fail because the machine did not run a node in time.
const (
	Deadline          Check = "deadline"
	FalseMissing      Check = "false_missing"
	FalseStale        Check = "false_stale"
	CatchUp           Check = "catch_up"
	WriteAvailability Check = "write_availability"
	ReadYourWrites    Check = "read_your_writes"
	ConvergenceTime   Check = "convergence_time"
	SchemaRefusalTime Check = "schema_refusal_time"
	SchemaVisibility  Check = "schema_visibility"
	OutdatedProfile   Check = "outdated_profile"
)

// SafetyChecks and TimingChecks together list every Check.
var (
	SafetyChecks = []Check{Durability, Freshness, LagBound, ExactlyOnce, RefusedOps, RefusalCause, Atomicity, WriteOrder, Deletion,
		Expiry, Retention, CollectionDeletion, MissingHits, AnswerFormat, Ranking, Counts, Omissions, Weights, Similarity, Agreement, SchemaFork, SchemaRefusal, Recovery}
	TimingChecks = []Check{Deadline, FalseMissing, FalseStale, CatchUp, WriteAvailability, ReadYourWrites, ConvergenceTime,
		SchemaRefusalTime, SchemaVisibility, OutdatedProfile}
)

const (
	maxExamples             = 8
	maxExamplesPerCondition = 2
)

// Result is the outcome of one Check.
type Result struct {
	CaseCount      int
	ViolationCount int
	Examples       []string

	countByCondition map[int]int
}

// Statistics describes what a history exercised.
type Statistics struct {
	AcknowledgedAttempts, RefusedAttempts, UnknownAttempts, RepeatedAttempts int
	EventualAttempts                                                         int // Part of AcknowledgedAttempts.
	Reads, ReadsWithMissing, ReadsWithStale                                  int
	SchemaChanges, SchemaRefusals                                            int
	// Of the queries that searched a top tier, it proved all shards for TopTierProofs, and some for TopTierPartialProofs.
	TopTierSearches, TopTierProofs, TopTierPartialProofs int
	// LateAnswers counts all answers past the deadline plus 10 ms. LateInPauses counts those that were on time without
	// the recorder's own pauses, and LateAtFaultyRouters those from a router that may have been paused or starting.
	LateAnswers, LateInPauses, LateAtFaultyRouters int
	MaxOverrun                                     time.Duration // Past the deadline, at a running router.
	Pauses                                         int
	MaxPause, MaxConvergence, Steal                time.Duration
	// LateUnknownOps describes the ops that had an unknown outcome and overrode a write sent seconds afterwards.
	// The promises allow that.
	LateUnknownOps []string
}

// Report is the outcome of checking a history.
type Report struct {
	Results map[Check]*Result
	Statistics
}

// FindViolated returns those of checks that have a violation.
func (r *Report) FindViolated(checks []Check) (violated []Check) {
	for _, check := range checks {
		if r.Results[check].ViolationCount > 0 {
			violated = append(violated, check)
		}
	}
	return violated
}

// String renders the statistics, a table of the checks, and examples of each violation.
func (r *Report) String() string {
	var text, examples strings.Builder
	r.Statistics.print(&text)
	table := tabwriter.NewWriter(&text, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "\nCHECK\tKIND\tCASES\tVIOLATIONS")
	printRows := func(kind string, checks []Check) {
		for _, check := range checks {
			result := r.Results[check]
			fmt.Fprintf(table, "%s\t%s\t%d\t%d\n", check, kind, result.CaseCount, result.ViolationCount)
			for _, example := range result.Examples {
				fmt.Fprintf(&examples, "VIOLATION %s: %s\n", check, example)
			}
		}
	}
	printRows("safety", SafetyChecks)
	printRows("timing", TimingChecks)
	table.Flush()
	return text.String() + examples.String()
}

func (s *Statistics) print(output io.Writer) {
	fmt.Fprintf(output, "op attempts: %d acknowledged (%d as eventual), %d refused, %d unknown; %d were resends\n",
		s.AcknowledgedAttempts, s.EventualAttempts, s.RefusedAttempts, s.UnknownAttempts, s.RepeatedAttempts)
	fmt.Fprintf(output, "reads: %d; %d named missing shards, %d named stale shards\n", s.Reads, s.ReadsWithMissing, s.ReadsWithStale)
	fmt.Fprintf(output, "top tier: %d queries searched it; it proved %d whole answers, and some shards of %d\n", s.TopTierSearches, s.TopTierProofs, s.TopTierPartialProofs)
	fmt.Fprintf(output, "schema changes: %d accepted, %d refused for lack of a leader\n", s.SchemaChanges, s.SchemaRefusals)
	fmt.Fprintf(output, "late answers: %d; %d from routers under a fault, %d explained by pauses of the verifier; largest overrun %s\n",
		s.LateAnswers, s.LateAtFaultyRouters, s.LateInPauses, formatTime(s.MaxOverrun))
	fmt.Fprintf(output, "pauses of the verifier: %d, longest %s; processor time taken by the hypervisor: %s\n", s.Pauses, formatTime(s.MaxPause), formatTime(s.Steal))
	fmt.Fprintf(output, "slowest convergence: %s\n", formatTime(s.MaxConvergence))
	fmt.Fprintf(output, "ops with an unknown outcome and no expiry that overrode a later write (allowed): %d\n", len(s.LateUnknownOps))
	for _, description := range s.LateUnknownOps[:min(len(s.LateUnknownOps), maxExamplesPerCondition)] {
		fmt.Fprintln(output, " ", description)
	}
}

func formatTime(duration time.Duration) string { return fmt.Sprintf("%.3fs", duration.Seconds()) }
