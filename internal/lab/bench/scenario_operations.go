package bench

import (
	"context"
	"errors"
	"net/http"
	"time"

	"github.com/feeddb/feeddb/api"
	"github.com/feeddb/feeddb/internal/base/concurrency"
	"github.com/feeddb/feeddb/internal/cluster/shardmap"
)

const operationPollInterval = 200 * time.Millisecond

// newOperationScenario runs a planned operation, which no client may notice.
func newOperationScenario(name, summary string, operate func(*session, context.Context) error) scenario {
	return newScenario(name, summary, func(s *session, rate float64) []phase {
		operation := newPhase("operation", rate, 0, checkGoodShare, checkLateAnswers, checkBlankFeeds, checkWriteRecovery)
		operation.action = func(ctx context.Context, run *phaseRun) error {
			ctx, cancel := context.WithTimeout(ctx, offlineTimeout)
			defer cancel()
			return errors.Join(operate(s, ctx), s.waitUntilReady(ctx, run))
		}
		return []phase{s.newWarmup(rate), operation, s.newHealedPhase(rate)}
	})
}

func (s *session) restartStorageInTurn(ctx context.Context) error {
	for _, node := range s.cluster.listNodes(roleStorage) {
		var check api.StopCheck
		if err := s.callUntil(ctx, http.MethodGet, "/v1/nodes/"+node.ID+"/safe-to-stop", &check, func() bool { return check.Safe }); err != nil {
			return err
		}
		if err := errors.Join(s.cluster.local.ShutDown(node.ID), s.cluster.local.Restart(node.ID)); err != nil {
			return err
		}
	}
	return nil
}

func (s *session) addAndDrainNode(ctx context.Context) error {
	node, err := s.cluster.local.AddNode(failedRegion, shardmap.RoleStorage)
	if err != nil {
		return err
	}
	for _, action := range []string{"add", "drain"} {
		var change api.MembershipChange
		if err := s.callUntil(ctx, http.MethodPost, "/v1/nodes/"+node.ID+"/"+action, &change, func() bool { return true }); err != nil {
			return err
		}
		var list api.NodeList
		if err := s.callUntil(ctx, http.MethodGet, "/v1/nodes", &list, func() bool { return list.Settled && list.MapEpoch >= change.MapEpoch }); err != nil {
			return err
		}
	}
	return s.cluster.local.ShutDown(node.ID)
}

// callUntil repeats a request until it succeeds and isDone accepts its result.
func (s *session) callUntil(ctx context.Context, method, path string, result any, isDone func() bool) error {
	for {
		err := s.cluster.client.Call(ctx, method, path, nil, result)
		if err == nil && isDone() {
			return nil
		}
		if !concurrency.Sleep(ctx, operationPollInterval) {
			return errors.Join(err, ctx.Err())
		}
	}
}
